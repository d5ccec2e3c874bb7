#include "controller/load_registry.h"

#include <algorithm>

#include "reconciler/interface.h"
#include "reconciler/state/records.h"

namespace zinnia {
namespace {

using Statistics = proto::EndpointStatistics;

// A report lists its endpoints in the order of their IDs.
const Statistics* find_endpoint(const proto::LoadReport& report, EndpointId id) {
  const auto found = std::ranges::lower_bound(report.endpoints(), id, {}, &Statistics::endpoint_id);
  return found != report.endpoints().end() && found->endpoint_id() == id ? &*found : nullptr;
}

uint64_t get_increase(uint64_t former, uint64_t current) {
  return current - std::min(former, current);
}

void add_increases(const Statistics& former, const Statistics& current, Statistics& totals) {
  totals.set_slice_id(current.slice_id());
  totals.set_packets_in(totals.packets_in() +
                        get_increase(former.packets_in(), current.packets_in()));
  totals.set_bytes_in(totals.bytes_in() + get_increase(former.bytes_in(), current.bytes_in()));
  totals.set_packets_out(totals.packets_out() +
                         get_increase(former.packets_out(), current.packets_out()));
  totals.set_bytes_out(totals.bytes_out() + get_increase(former.bytes_out(), current.bytes_out()));
  totals.set_retransmitted_bytes(
      totals.retransmitted_bytes() +
      get_increase(former.retransmitted_bytes(), current.retransmitted_bytes()));
  totals.set_skipped_gaps(totals.skipped_gaps() +
                          get_increase(former.skipped_gaps(), current.skipped_gaps()));
  totals.set_skipped_bytes(totals.skipped_bytes() +
                           get_increase(former.skipped_bytes(), current.skipped_bytes()));
  for (const auto& drop : current.drops()) {
    const auto found = former.drops().find(drop.first);
    (*totals.mutable_drops())[drop.first] +=
        get_increase(found == former.drops().end() ? 0 : found->second, drop.second);
  }
}

}  // namespace

const Statistics& LoadRegistry::LastReport::get_counters(EndpointId id) const {
  if (const auto entry = final_statistics.find(id); entry != final_statistics.end()) {
    return entry->second;
  }
  const Statistics* reported = find_endpoint(*report, id);
  return reported != nullptr ? *reported : Statistics::default_instance();
}

void LoadRegistry::add_snapshot_entries(std::span<const StateEvent> entries) {
  for (const StateEvent& entry : entries) {
    if (!has_snapshot_ && entry.record && entry.record->has_switch_record()) {
      known_incarnations_.insert(entry.record->switch_record().identity().incarnation());
    }
  }
}

void LoadRegistry::record_report(const SwitchProcess& sender, const proto::LoadReport& report) {
  LastReport& last = reports_by_switch_[sender.name];
  if (known_incarnations_.insert(sender.incarnation).second &&
      (has_snapshot_ || last.report != nullptr)) {
    last = {sender.incarnation, std::make_shared<proto::LoadReport>()};
  }
  if (last.report != nullptr && last.incarnation == sender.incarnation) {
    if (report.time_ns() < last.report->time_ns()) {
      return;  // It was delayed on an earlier connection.
    }
    for (const Statistics& current : report.endpoints()) {
      add_increases(last.get_counters(current.endpoint_id()), current,
                    totals_[current.endpoint_id()]);
    }
  }
  last = {sender.incarnation, std::make_shared<proto::LoadReport>(report)};
}

void LoadRegistry::record_final_statistics(const SwitchProcess& sender,
                                           const proto::SwitchMessage& message) {
  for (const Statistics& current : message.final_statistics()) {
    LastReport& last = reports_by_switch_[sender.name];
    if (last.report == nullptr || last.incarnation != sender.incarnation) {
      return;
    }
    const Statistics former = last.get_counters(current.endpoint_id());
    add_increases(former, current, totals_[current.endpoint_id()]);
    // The maximum of both, because `current` may have been delayed on an earlier connection.
    add_increases(former, current, last.final_statistics[current.endpoint_id()] = former);
  }
}

void LoadRegistry::remove_slices_if(const std::function<bool(SliceId)>& predicate) {
  absl::erase_if(totals_, [&](const auto& entry) { return predicate(entry.second.slice_id()); });
}

const Statistics* LoadRegistry::find_statistics(const std::string& switch_name,
                                                EndpointId id) const {
  const auto last = reports_by_switch_.find(switch_name);
  return last == reports_by_switch_.end() ? nullptr : find_endpoint(*last->second.report, id);
}

const Statistics* LoadRegistry::find_totals(EndpointId id) const {
  const auto totals = totals_.find(id);
  return totals == totals_.end() ? nullptr : &totals->second;
}

}  // namespace zinnia
