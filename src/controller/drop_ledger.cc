#include "controller/drop_ledger.h"

#include <algorithm>

namespace zinnia {
namespace {

template <typename Source, typename Destination>
void add_counters(const Source& counters, Destination& totals) {
  for (const auto& counter : counters) {
    totals[counter.first] += counter.second;
  }
}

}  // namespace

void DropLedger::record_message(const SwitchProcess& sender, const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    slices_[status.slice_id()].try_emplace(sender);
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    slices_[status.slice_id()].try_emplace(sender);
  }
  record_counters(sender, message.load());
}

void DropLedger::record_counters(const SwitchProcess& sender, const proto::LoadReport& report) {
  absl::flat_hash_map<SliceId, Drops> drops_by_slice;
  for (const proto::EndpointStatistics& endpoint : report.endpoints()) {
    add_counters(endpoint.drops(), drops_by_slice[endpoint.slice_id()]);
  }
  for (const auto& [slice_id, drops] : drops_by_slice) {
    Drops& recorded = slices_[slice_id][sender];
    for (const auto& [reason, count] : drops) {
      // A periodic report may have been taken before a query reply that it follows.
      recorded[reason] = std::max(recorded[reason], count);
    }
  }
}

std::vector<SwitchProcess> DropLedger::get_holders(SliceId slice_id) const {
  std::vector<SwitchProcess> holders;
  if (const auto slice = slices_.find(slice_id); slice != slices_.end()) {
    for (const auto& [process, drops] : slice->second) {
      holders.push_back(process);
    }
  }
  return holders;
}

void DropLedger::add_totals(SliceId slice_id,
                            google::protobuf::Map<std::string, uint64_t>& totals) const {
  if (const auto slice = slices_.find(slice_id); slice != slices_.end()) {
    for (const auto& [process, drops] : slice->second) {
      add_counters(drops, totals);
    }
  }
}

void DropLedger::remove_slices_if(const std::function<bool(SliceId)>& predicate) {
  absl::erase_if(slices_, [&](const auto& slice) { return predicate(slice.first); });
}

}  // namespace zinnia
