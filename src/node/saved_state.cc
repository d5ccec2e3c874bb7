// The endpoints' part of a restart in place.
#include <fmt/format.h>

#include "node/endpoint_registry.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

constexpr std::array kSavedTotals{
    &EndpointCounters::packets_in,          &EndpointCounters::bytes_in,
    &EndpointCounters::packets_out,         &EndpointCounters::bytes_out,
    &EndpointCounters::retransmitted_bytes, &EndpointCounters::skipped_gaps,
    &EndpointCounters::skipped_bytes};

}  // namespace

bool EndpointRegistry::announce_restart(Time now) const {
  bool may_pause = true;
  for (const auto& [id, record] : records_) {
    if (Attachment* attachment = find_attachment(id)) {
      may_pause &= attachment->announce_restart(now);
    }
  }
  return may_pause;
}

absl::Status EndpointRegistry::save_state(proto::SavedGateway& saved) const {
  saved.mutable_versions()->insert(versions_.begin(), versions_.end());
  for (const auto& [id, record] : records_) {
    proto::SavedGateway::Counters& counters = *saved.add_counters();
    counters.set_endpoint_id(id);
    counters.set_slice_id(record.slice_id);
    counters.set_generation(record.generation);
    for (const auto total : kSavedTotals) {
      counters.add_totals(record.counters.*total);
    }
    for (int reason = 0; reason < proto::DropReason_ARRAYSIZE; ++reason) {
      counters.add_drops(record.counters.drops.get_count(static_cast<proto::DropReason>(reason)));
    }
    Attachment* attachment = find_attachment(id);
    if (attachment != nullptr && !attachment->save_state(*saved.add_attachments())) {
      return absl::FailedPreconditionError(fmt::format("attachment {} is moving", id));
    }
  }
  return absl::OkStatus();
}

void EndpointRegistry::restore_state(const proto::SavedGateway& saved, Time now) {
  for (const proto::SavedGateway::Counters& counters : saved.counters()) {
    CounterRecord& record = records_[counters.endpoint_id()];
    record.slice_id = counters.slice_id();
    record.generation = counters.generation();
    counter_generation_ = std::max(counter_generation_, record.generation + 1);
    former_ids_.push_back(counters.endpoint_id());
    for (int index = 0; index < std::min<int>(counters.totals_size(), kSavedTotals.size());
         ++index) {
      record.counters.*kSavedTotals[index] = counters.totals(index);
    }
    for (int reason = 0; reason < std::min(counters.drops_size(), proto::DropReason_ARRAYSIZE);
         ++reason) {
      record.counters.drops.count_drop(static_cast<proto::DropReason>(reason),
                                       counters.drops(reason));
    }
  }
  for (const proto::SavedAttachment& attachment : saved.attachments()) {
    apply_update(attachment.update());
    find_attachment(attachment.update().attachment_id())->restore_state(attachment, now);
  }
  // After the updates, because an ignored removal has a higher version than the saved update.
  for (const auto& [id, version] : saved.versions()) {
    versions_[id] = version;
  }
}

}  // namespace zinnia
