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
  proto::AttachmentStatus status;
  status.set_attachment_id(update.attachment_id());
  status.set_slice_id(update.slice_id());
  status.set_slice_name(update.slice_name());
  status.set_version(update.version());
  *status.mutable_spec() = update.spec();
  record_status(status);
}

bool ServedAddresses::record_status(const proto::AttachmentStatus& status) {
  std::string address = format_address_key(status.spec());
  const auto present = present_.find(status.attachment_id());
  const bool is_new = present == present_.end() || present->second.address != address;
  if (is_new) {
    record_removal(status.attachment_id());
  }
  if (const auto serial = serials_by_address_.extract(address)) {
    former_.erase(serial.mapped());
  }
  Entry& entry = present_[status.attachment_id()];
  entry.address = std::move(address);
  entry.status.set_attachment_id(status.attachment_id());
  entry.status.set_slice_id(status.slice_id());
  entry.status.set_slice_name(status.slice_name());
  entry.status.set_version(status.version());
  *entry.status.mutable_spec() = status.spec();
  return is_new;
}

bool ServedAddresses::record_removal(EndpointId id) {
  auto node = present_.extract(id);
  if (node.empty()) {
    return false;
  }
  // Serials start at 1.
  former_.erase(std::exchange(serials_by_address_[node.mapped().address], last_serial_ + 1));
  former_[++last_serial_] = std::move(node.mapped());
  if (former_.size() > max_former_count_) {
    has_overflowed_ = true;
    serials_by_address_.erase(former_.begin()->second.address);
    former_.erase(former_.begin());
  }
  return true;
}

google::protobuf::RepeatedPtrField<proto::AttachmentStatus> ServedAddresses::list_attachments()
    const {
  google::protobuf::RepeatedPtrField<proto::AttachmentStatus> statuses;
  for (const auto& [serial, entry] : former_) {
    *statuses.Add() = entry.status;
  }
  for (const auto& [id, entry] : present_) {
    *statuses.Add() = entry.status;
  }
  return statuses;
}

void ServedAddresses::add_former_attachments(proto::SwitchMessage& message) const {
  for (const auto& [serial, entry] : former_) {
    *message.add_former_attachments() = entry.status;
  }
}

}  // namespace zinnia
