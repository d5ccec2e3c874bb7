#include "controller/drop_registry.h"

#include <algorithm>

namespace zinnia {

void DropRegistry::record_message(const SwitchProcess& sender,
                                  const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    slices_[status.slice_id()].try_emplace(sender);
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    slices_[status.slice_id()].try_emplace(sender);
  }
  record_counters(sender, message.load());
  for (const proto::EndpointStatistics& endpoint : message.final_statistics()) {
    record_drops(sender, endpoint);
  }
}

void DropRegistry::record_counters(const SwitchProcess& sender, const proto::LoadReport& report) {
  for (const proto::EndpointStatistics& endpoint : report.endpoints()) {
    record_drops(sender, endpoint);
  }
}

void DropRegistry::record_drops(const SwitchProcess& sender,
                                const proto::EndpointStatistics& endpoint) {
  Drops& drops = slices_[endpoint.slice_id()][sender];
  for (const auto& counter : endpoint.drops()) {
    uint64_t& recorded = drops[{endpoint.endpoint_id(), counter.first}];
    // A periodic report may have been taken before a query reply that it follows.
    recorded = std::max(recorded, counter.second);
  }
}

std::vector<SwitchProcess> DropRegistry::get_holders(SliceId slice_id) const {
  std::vector<SwitchProcess> holders;
  if (const auto slice = slices_.find(slice_id); slice != slices_.end()) {
    for (const auto& [process, drops] : slice->second) {
      holders.push_back(process);
    }
  }
  return holders;
}

void DropRegistry::add_totals(SliceId slice_id,
                              google::protobuf::Map<std::string, uint64_t>& totals) const {
  if (const auto slice = slices_.find(slice_id); slice != slices_.end()) {
    for (const auto& [process, drops] : slice->second) {
      for (const auto& [key, count] : drops) {
        totals[key.second] += count;
      }
    }
  }
}

void DropRegistry::remove_slices_if(const std::function<bool(SliceId)>& predicate) {
  absl::erase_if(slices_, [&](const auto& slice) { return predicate(slice.first); });
}

}  // namespace zinnia
