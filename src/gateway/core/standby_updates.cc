#include "gateway/core/standby_updates.h"

#include "base/gateway_timeouts.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

// An entry takes up to 9 bytes of kMaxUnsplitMessageSize.
constexpr size_t kMaxEntriesPerUpdate = 64;

}  // namespace

void StandbyUpdates::set_spec_digest(uint64_t digest) {
  spec_change_count_ += std::exchange(spec_digest_, digest).value_or(digest) != digest ? 1 : 0;
}

void StandbyUpdates::send_updates(Time now) {
  const uint32_t change_count =
      spec_change_count_ + host_.get_learned_state_version(attachment_id_);
  const Duration interval =
      change_count != sent_change_count_ ? kLeaseRenewalInterval : kLocationCheckInterval;
  if (change_count == 0 || now < send_time_ + interval) {
    return;
  }
  sent_change_count_ = change_count;
  send_time_ = now;
  proto::SavedAttachment learned;
  host_.save_learned_state(attachment_id_, learned);
  auto entry = learned.path_mtus().begin();
  const auto end = learned.path_mtus().end();
  do {
    proto::GatewayMessage message;
    auto& path_mtus = *message.mutable_standby_update()->mutable_path_mtus();
    for (; entry != end && path_mtus.size() < kMaxEntriesPerUpdate; ++entry) {
      path_mtus.insert(*entry);
    }
    for (const Address gateway : slice_.forwarding.list_members(attachment_id_)) {
      send_gateway_message(slice_, attachment_id_, {attachment_id_, gateway}, message);
    }
  } while (entry != end);
}

void StandbyUpdates::handle_update(const proto::GatewayMessage::StandbyUpdate& update) {
  for (const auto& [index, mtu] : update.path_mtus()) {
    received_path_mtus_[index] = mtu;
  }
}

void StandbyUpdates::restore_path_mtus() {
  proto::SavedAttachment learned;
  learned.mutable_path_mtus()->insert(received_path_mtus_.begin(), received_path_mtus_.end());
  received_path_mtus_.clear();
  host_.restore_learned_state(attachment_id_, learned);
}

}  // namespace zinnia
