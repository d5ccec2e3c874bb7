#include "node/served_addresses.h"

#include <fmt/format.h>

namespace zinnia {
namespace {

std::string format_address_key(const proto::AttachmentSpec& spec) {
  const proto::VxlanAttachment& vxlan = spec.vxlan();
  return fmt::format("{}|{}|{} {} {}", spec.stream().listen(), spec.tap().name(), vxlan.vni(),
                     vxlan.remote(), vxlan.listen());
}

}  // namespace

void ServedAddresses::record_update(const proto::AttachmentUpdate& update) {
  std::string address = format_address_key(update.spec());
  if (const auto entry = present_.find(update.attachment_id());
      entry != present_.end() && entry->second.address != address) {
    record_removal(update.attachment_id());
  }
  if (const auto serial = serials_by_address_.extract(address)) {
    former_.erase(serial.mapped());
  }
  Entry& entry = present_[update.attachment_id()];
  entry.address = std::move(address);
  entry.status.set_attachment_id(update.attachment_id());
  entry.status.set_slice_id(update.slice_id());
  entry.status.set_slice_name(update.slice_name());
  entry.status.set_version(update.version());
  *entry.status.mutable_spec() = update.spec();
}

void ServedAddresses::record_removal(EndpointId id) {
  auto node = present_.extract(id);
  if (node.empty()) {
    return;
  }
  // Serials start at 1.
  former_.erase(std::exchange(serials_by_address_[node.mapped().address], last_serial_ + 1));
  former_[++last_serial_] = std::move(node.mapped());
  if (former_.size() > kMaxFormerCount) {
    serials_by_address_.erase(former_.begin()->second.address);
    former_.erase(former_.begin());
  }
}

void ServedAddresses::add_former_attachments(proto::SwitchMessage& message) const {
  for (const auto& [serial, entry] : former_) {
    *message.add_former_attachments() = entry.status;
  }
}

}  // namespace zinnia
