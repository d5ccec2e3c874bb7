#include "reconciler/state/slice_commitments.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/reserved_rates.h"
#include "reconciler/state/committed_packets.h"
#include "reconciler/state/step.h"
#include "spec/contract.h"

namespace zinnia::reconciler {
namespace {

Locations list_member_locations(const ClusterState& state, const proto::ReplicaSet& set) {
  if (set.members().empty()) {
    return {};
  }
  // The backup with the lowest ID wins an election between equal logs.
  MemberList backups = list_backups(set);
  std::ranges::sort(backups, {}, &proto::Member::replica_id);
  std::vector<std::string> names{get_primary(set).switch_name()};
  for (const proto::Member* backup : backups) {
    names.push_back(backup->switch_name());
  }
  return list_locations(state, names);
}

SliceCommitments::Endpoint read_attachment(const ClusterState& state,
                                           const proto::AttachmentUpdate& update,
                                           const proto::AttachmentSpec& spec) {
  std::vector<std::string> names{update.spec().gateway()};
  for (const proto::Member& member : update.members()) {
    if (member.switch_name() != names.front()) {
      names.push_back(member.switch_name());
    }
  }
  return {.id = update.attachment_id(),
          .name = spec.name(),
          .is_attachment = true,
          .packets_per_s = sum_committed_packets(update),
          .max_delay_ms = spec.contract().max_delay_ms(),
          .present = list_locations(state, names),
          .planned = update.has_move()
                         ? list_locations(state, {&update.move().target().switch_name(), 1})
                         : Locations()};
}

void add_stream(CommittedRates& rates, const Location& from, const Location& to,
                uint64_t bits_per_s) {
  if (from.site != to.site && !from.site.empty() && !to.site.empty() && bits_per_s != 0) {
    rates[{from.site, to.site}] += bits_per_s;
  }
}

// Only one of several alternatives applies at a time, so each resource needs their maximum.
void raise_rates(CommittedRates& rates, const CommittedRates& alternative) {
  for (const auto& [key, rate] : alternative) {
    rates[key] = std::max(rates[key], rate);
  }
}

void add_rates(CommittedRates& rates, const CommittedRates& added) {
  for (const auto& [key, rate] : added) {
    rates[key] += rate;
  }
}

CommittedRates sum_endpoint_rates(const SliceCommitments::Endpoint& endpoint,
                                  const Locations& locations) {
  CommittedRates rates;
  if (endpoint.packets_per_s != 0) {
    rates[{locations.front().switch_name, ""}] = endpoint.packets_per_s;
  }
  for (size_t index = 1; !endpoint.is_attachment && index < locations.size(); ++index) {
    add_stream(rates, locations.front(), locations[index],
               compute_reserved_log_bits_per_s(endpoint.packets_per_s));
  }
  return rates;
}

// The shortest one-way delay from the endpoint at index `origin` to each endpoint. A packet waits
// at each vswitch for the round trip to its nearest backup.
std::vector<double> compute_delays_ms(const SliceCommitments& slice, size_t origin,
                                      const SliceCommitments::RttLookup& get_rtt_ms) {
  const auto get_distance_ms = [&](const Location& first, const Location& second) {
    return first.site == second.site || first.site.empty() || second.site.empty()
               ? 0
               : get_rtt_ms(first.site, second.site);
  };
  std::vector<double> delays_ms(slice.endpoints.size(), planner::kInfinity);
  delays_ms[origin] = 0;
  const auto relax_link = [&](size_t from, size_t to) {
    const Locations& source = slice.endpoints[from].get_final_locations();
    double commit_ms =
        slice.endpoints[from].is_attachment || source.size() == 1 ? 0 : planner::kInfinity;
    for (const Location& backup : std::span(source).subspan(1)) {
      commit_ms = std::min(commit_ms, get_distance_ms(source.front(), backup));
    }
    const double delay_ms =
        delays_ms[from] + commit_ms +
        get_distance_ms(source.front(), slice.endpoints[to].get_final_locations().front()) / 2;
    return delay_ms < std::exchange(delays_ms[to], std::min(delays_ms[to], delay_ms));
  };
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const SliceCommitments::Link& link : slice.links) {
      has_changed |= relax_link(link.first, link.second);
      has_changed |= relax_link(link.second, link.first);
    }
  }
  return delays_ms;
}

}  // namespace

Locations list_locations(const ClusterState& state, std::span<const std::string> switch_names) {
  Locations locations;
  for (const std::string& name : switch_names) {
    locations.push_back({name, state.get_identity(name).site()});
  }
  return locations;
}

void SliceCommitments::plan_move(EndpointId id, Locations locations) {
  if (const auto endpoint = std::ranges::find(endpoints, id, &Endpoint::id);
      endpoint != endpoints.end()) {
    endpoint->planned = std::move(locations);
  }
}

CommittedRates SliceCommitments::sum_rates() const {
  CommittedRates rates;
  for (const Endpoint& endpoint : endpoints) {
    CommittedRates highest = sum_endpoint_rates(endpoint, endpoint.present);
    raise_rates(highest, sum_endpoint_rates(endpoint, endpoint.get_final_locations()));
    add_rates(rates, highest);
  }
  for (const Link& link : links) {
    const uint64_t bits_per_s = compute_reserved_link_bits_per_s(link.bits_per_s);
    const Endpoint& first = endpoints[link.first];
    const Endpoint& second = endpoints[link.second];
    CommittedRates highest;
    for (const Locations* from : {&first.present, &first.get_final_locations()}) {
      for (const Locations* to : {&second.present, &second.get_final_locations()}) {
        CommittedRates alternative;
        add_stream(alternative, from->front(), to->front(), bits_per_s);
        add_stream(alternative, to->front(), from->front(), bits_per_s);
        raise_rates(highest, alternative);
      }
    }
    add_rates(rates, highest);
  }
  return rates;
}

absl::Status SliceCommitments::check_delays(const RttLookup& get_rtt_ms) const {
  for (size_t origin = 0; origin < endpoints.size(); ++origin) {
    const Endpoint& bounded = endpoints[origin];
    if (bounded.max_delay_ms == 0) {
      continue;
    }
    const std::vector<double> delays_ms = compute_delays_ms(*this, origin, get_rtt_ms);
    // Unlinked parts of a slice are at an infinite distance even without any RTT.
    const std::vector<double> minimum_delays_ms =
        compute_delays_ms(*this, origin, [](const auto&, const auto&) { return 0.0; });
    for (size_t index = 0; index < endpoints.size(); ++index) {
      if (!endpoints[index].is_attachment || minimum_delays_ms[index] != 0 ||
          delays_ms[index] <= bounded.max_delay_ms) {
        continue;
      }
      return absl::FailedPreconditionError(fmt::format(
          "the delay between attachments {} and {} is {}, and contract.max_delay_ms is {}",
          bounded.name, endpoints[index].name,
          delays_ms[index] == planner::kInfinity
              ? "unknown, because an RTT between sites is neither measured nor in `site_rtts`"
              : fmt::format("{:.1f} ms", delays_ms[index]),
          bounded.max_delay_ms));
    }
  }
  return absl::OkStatus();
}

SliceCommitments read_slice_commitments(const ClusterState& state, const std::string& slice_name,
                                        const Step* step) {
  const auto find_record = [&](const std::string& key) {
    return step != nullptr ? step->find_written_record(key) : state.store.find_record(key);
  };
  SliceCommitments result{.name = slice_name};
  const RecordPointer record = find_record(make_key(kSlicePrefix, slice_name));
  if (record == nullptr || !has_contract(record->slice().spec())) {
    return result;
  }
  const proto::SliceRecord& slice = record->slice();
  for (int index = 0; index < slice.attachment_ids_size(); ++index) {
    if (const auto found = find_record(make_key(kAttachmentPrefix, slice.attachment_ids(index)))) {
      result.endpoints.push_back(
          read_attachment(state, found->attachment().update(), slice.spec().attachments(index)));
    }
  }
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    const RecordPointer found = find_record(make_key(kVSwitchPrefix, entry.id()));
    if (found == nullptr) {
      continue;
    }
    // Each link has a vswitch at the end that is read last.
    for (const proto::Port& port : entry.config().ports()) {
      const auto peer =
          std::ranges::find(result.endpoints, port.peer_id(), &SliceCommitments::Endpoint::id);
      if (peer != result.endpoints.end()) {
        result.links.push_back({static_cast<size_t>(peer - result.endpoints.begin()),
                                result.endpoints.size(), port.commitment().bits_per_s()});
      }
    }
    const proto::Placement& placement = found->vswitch().placement();
    result.endpoints.push_back({.id = entry.id(),
                                .name = entry.config().name(),
                                .packets_per_s = sum_committed_packets(entry.config()),
                                .present = list_member_locations(state, placement.current()),
                                .planned = list_member_locations(state, placement.pending())});
  }
  return result;
}

}  // namespace zinnia::reconciler
