#include "node/full_report.h"

#include "node/endpoint_queries.h"

namespace zinnia {

bool FullReport::read_endpoints(size_t max_count) {
  const auto& records = endpoints_.get_counter_records();
  auto record = records.lower_bound(next_id_);
  for (; record != records.end() && max_count > 0; ++record, --max_count) {
    read_endpoint(record->first);
  }
  next_id_ = record != records.end() ? record->first : UINT64_MAX;
  return record == records.end();
}

void FullReport::follow_changes(const proto::SwitchMessage& changes) {
  for (const proto::VSwitchStatus& status : changes.vswitches()) {
    read_endpoint(status.vswitch_id());
  }
  for (const proto::AttachmentStatus& status : changes.attachments()) {
    read_endpoint(status.attachment_id());
  }
}

void FullReport::read_endpoint(EndpointId id) {
  if (const auto former = entries_.extract(id)) {
    read_keys(former.mapped().slice_id);
  }
  const auto record = endpoints_.get_counter_records().find(id);
  if (record == endpoints_.get_counter_records().end()) {
    return;
  }
  Entry& entry = entries_[id];
  entry.slice_id = record->second.slice_id;
  read_keys(entry.slice_id);
  if (const HostedVSwitch* vswitch = endpoints_.find_vswitch(id)) {
    entry.vswitch = std::make_unique<proto::VSwitchStatus>(vswitch->get_status());
    entry.placement = std::make_unique<proto::Placement>(vswitch->get_placement());
  } else if (const Attachment* attachment = endpoints_.find_attachment(id)) {
    entry.attachment = std::make_unique<proto::AttachmentStatus>(attachment->build_status());
  }
  proto::LoadReport load;
  add_endpoint_statistics(endpoints_, 0, id, 1, load);
  entry.config_bytes = load.memory_bytes();
  if (!load.endpoints().empty()) {
    entry.statistics.reset(load.mutable_endpoints()->ReleaseLast());
  }
}

void FullReport::read_keys(SliceId slice_id) {
  if (HostedSlice* slice = endpoints_.find_slice(slice_id)) {
    (*message_.mutable_slice_keys())[slice_id] = slice->get_context().cipher.get_keys();
  } else {
    message_.mutable_slice_keys()->erase(slice_id);
  }
}

proto::SwitchMessage FullReport::take_message() {
  const auto move_into = [](auto& element, auto* field) {
    if (element != nullptr) {
      field->UnsafeArenaAddAllocated(element.release());
    }
  };
  proto::LoadReport& load = *message_.mutable_load();
  for (auto& [id, entry] : entries_) {
    move_into(entry.vswitch, message_.mutable_vswitches());
    move_into(entry.placement, message_.mutable_hello()->mutable_placements());
    move_into(entry.attachment, message_.mutable_attachments());
    move_into(entry.statistics, load.mutable_endpoints());
    load.set_memory_bytes(load.memory_bytes() + entry.config_bytes);
  }
  return std::move(message_);
}

}  // namespace zinnia
