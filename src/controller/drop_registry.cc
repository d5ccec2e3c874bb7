#include "controller/drop_registry.h"

#include <algorithm>

#include "zinnia/store.pb.h"

namespace zinnia {

void DropRegistry::add_snapshot_entries(std::span<const StateEvent> entries) {
  for (const StateEvent& entry : entries) {
    if (entry.record && entry.record->has_slice()) {
      snapshot_slice_ids_.insert(entry.record->slice().id());
    }
  }
}

void DropRegistry::handle_changes(std::span<const StateEvent> changes) {
  const auto add_holder = [this](SliceId slice_id, EndpointId id, const SwitchProcess& process) {
    if (!process.incarnation.empty()) {
      slices_[slice_id][process].is_removed_by_endpoint.try_emplace(id, false);
    }
  };
  for (const StateEvent& change : changes) {
    if (!change.record) {
      continue;
    }
    const proto::Placement& placement = change.record->vswitch().placement();
    for (const proto::Member& member : placement.current().members()) {
      add_holder(placement.slice_id(), placement.vswitch_id(),
                 {member.switch_name(), member.incarnation()});
    }
    const proto::AttachmentUpdate& update = change.record->attachment().update();
    add_holder(update.slice_id(), update.attachment_id(),
               {update.spec().gateway(), update.incarnation()});
  }
}

void DropRegistry::record_message(const SwitchProcess& sender,
                                  const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    slices_[status.slice_id()][sender].is_removed_by_endpoint[status.vswitch_id()] =
        status.removed();
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    slices_[status.slice_id()][sender].is_removed_by_endpoint[status.attachment_id()] =
        status.removed();
  }
  record_counters(sender, message.load());
  for (const proto::EndpointStatistics& endpoint : message.final_statistics()) {
    record_endpoint(sender, endpoint);
  }
}

void DropRegistry::record_counters(const SwitchProcess& sender, const proto::LoadReport& report) {
  for (const proto::EndpointStatistics& endpoint : report.endpoints()) {
    record_endpoint(sender, endpoint);
  }
}

void DropRegistry::record_endpoint(const SwitchProcess& sender,
                                   const proto::EndpointStatistics& endpoint) {
  Holder& holder = slices_[endpoint.slice_id()][sender];
  // A periodic report may have been taken before a query reply that it follows.
  Counters& counters = holder.counters[{endpoint.endpoint_id(), endpoint.counter_generation()}];
  counters.packets_in = std::max(counters.packets_in, endpoint.packets_in());
  counters.bytes_in = std::max(counters.bytes_in, endpoint.bytes_in());
  counters.packets_out = std::max(counters.packets_out, endpoint.packets_out());
  counters.bytes_out = std::max(counters.bytes_out, endpoint.bytes_out());
  for (const auto& counter : endpoint.drops()) {
    uint64_t& recorded = counters.drops[counter.first];
    recorded = std::max(recorded, counter.second);
  }
}

std::vector<SwitchProcess> DropRegistry::get_holders(SliceId slice_id) const {
  std::vector<SwitchProcess> holders;
  if (const auto slice = slices_.find(slice_id); slice != slices_.end()) {
    for (const auto& [process, holder] : slice->second) {
      holders.push_back(process);
    }
  }
  return holders;
}

void DropRegistry::add_totals(SliceId slice_id,
                              google::protobuf::Map<std::string, uint64_t>& totals) const {
  if (const auto slice = slices_.find(slice_id); slice != slices_.end()) {
    for (const auto& [process, holder] : slice->second) {
      for (const auto& [key, counters] : holder.counters) {
        for (const auto& [reason, count] : counters.drops) {
          totals[reason] += count;
        }
      }
    }
  }
}

bool DropRegistry::are_totals_complete(SliceId slice_id, const ReportedEndpoints& reported) const {
  const auto slice = slices_.find(slice_id);
  return slice != slices_.end() && !snapshot_slice_ids_.contains(slice_id) &&
         std::ranges::all_of(slice->second, [&](const auto& entry) {
           return std::ranges::all_of(
               entry.second.is_removed_by_endpoint, [&](const auto& endpoint) {
                 return endpoint.second || reported.contains({entry.first, endpoint.first});
               });
         });
}

void DropRegistry::add_former_counters(SliceId slice_id, EndpointId id,
                                       const std::set<SwitchProcess>& excluded,
                                       proto::EndpointStatistics& totals) const {
  const auto slice = slices_.find(slice_id);
  if (slice == slices_.end()) {
    return;
  }
  for (const auto& [process, holder] : slice->second) {
    for (const auto& [key, counters] : holder.counters) {
      if (key.first != id || excluded.contains(process)) {
        continue;
      }
      totals.set_packets_in(totals.packets_in() + counters.packets_in);
      totals.set_bytes_in(totals.bytes_in() + counters.bytes_in);
      totals.set_packets_out(totals.packets_out() + counters.packets_out);
      totals.set_bytes_out(totals.bytes_out() + counters.bytes_out);
      for (const auto& [reason, count] : counters.drops) {
        (*totals.mutable_drops())[reason] += count;
      }
    }
  }
}

void DropRegistry::remove_slices_if(const std::function<bool(SliceId)>& predicate) {
  absl::erase_if(slices_, [&](const auto& slice) { return predicate(slice.first); });
}

}  // namespace zinnia
