#include "reconciler/contracts/capacity_views.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/state/record_scan.h"

namespace zinnia::reconciler {
namespace {

using Limit = CapacityLedger::Limit;

constexpr ptrdiff_t kMaxListedSlices = 10;

std::string get_failure_domain(const ClusterState& state, const Location& location) {
  const proto::Hello& identity = state.get_identity(location.switch_name);
  return identity.rack().empty() ? "machine " + identity.machine()
                                 : fmt::format("rack {}/{}", identity.site(), identity.rack());
}

// The first backup or standby outside `domain` takes over, and the moves into it abort.
SliceCommitments predict_failover(const ClusterState& state, SliceCommitments slice,
                                  const std::string& domain) {
  const auto is_lost = [&](const Location& location) {
    return get_failure_domain(state, location) == domain;
  };
  for (SliceCommitments::Endpoint& endpoint : slice.endpoints) {
    if (!std::ranges::all_of(endpoint.present, is_lost)) {
      std::erase_if(endpoint.present, is_lost);
    }
    if (std::ranges::any_of(endpoint.planned, is_lost)) {
      endpoint.planned.clear();
    }
  }
  return slice;
}

// What the loss of each failure domain adds to each total.
using FailureChanges = std::map<CapacityKey, std::map<std::string, int64_t>>;

void add_failure_changes(const ClusterState& state, const SliceCommitments& slice,
                         FailureChanges& changes) {
  std::set<std::string> domains;
  for (const SliceCommitments::Endpoint& endpoint : slice.endpoints) {
    domains.insert(get_failure_domain(state, endpoint.present.front()));
  }
  const CommittedRates rates = slice.sum_rates();
  for (const std::string& domain : domains) {
    for (const auto& [key, rate] : predict_failover(state, slice, domain).sum_rates()) {
      changes[key][domain] += static_cast<int64_t>(rate);
    }
    for (const auto& [key, rate] : rates) {
      changes[key][domain] -= static_cast<int64_t>(rate);
    }
  }
}

bool is_at_risk(const CapacityLedger& ledger, const CapacityKey& key) {
  return ledger.get_resource(key).total > ledger.get_limit(key, Limit::kGuaranteed);
}

proto::CapacityView build_capacity_view(const CapacityLedger& ledger, const CapacityKey& key,
                                        const std::map<std::string, int64_t>& changes_by_domain) {
  const CapacityLedger::Resource& resource = ledger.get_resource(key);
  proto::CapacityView view;
  view.set_kind(std::string(ledger.get_kind(key)));
  view.set_name(format_capacity_key(key));
  view.set_capacity(resource.capacity);
  view.set_reservable(ledger.get_limit(key, Limit::kReservable));
  view.set_committed(resource.total);
  view.set_is_at_risk(is_at_risk(ledger, key));
  view.mutable_slices()->Assign(resource.slice_names.begin(), resource.slice_names.end());
  int64_t largest_change = 0;
  for (const auto& [domain, change] : changes_by_domain) {
    if (change > largest_change) {
      largest_change = change;
      view.set_largest_failure(domain);
    }
  }
  view.set_committed_after_failure(resource.total + largest_change);
  return view;
}

}  // namespace

ViewBuilder<proto::CapacityList> scan_capacity(const ClusterState& state) {
  return [&state, scan = RecordScan(kSlicePrefix),
          changes = FailureChanges()]() mutable -> std::optional<proto::CapacityList> {
    const CapacityLedger& ledger = state.get_ledger();
    if (!scan.visit_records(state.store, TurnBudget(state.store), [&](const RecordPointer& record) {
          if (const SliceCommitments* slice = ledger.find_slice(record->slice().spec().name())) {
            add_failure_changes(state, *slice, changes);
          }
        })) {
      return std::nullopt;
    }
    for (const auto& [key, resource] : ledger.get_resources()) {
      if (key.is_link() || resource.total != 0) {
        changes[key];
      }
    }
    proto::CapacityList list;
    for (const auto& [key, changes_by_domain] : changes) {
      *list.add_resources() = build_capacity_view(ledger, key, changes_by_domain);
    }
    std::sort(list.mutable_resources()->pointer_begin(), list.mutable_resources()->pointer_end(),
              [](const proto::CapacityView* first, const proto::CapacityView* second) {
                return std::tie(first->kind(), first->name()) <
                       std::tie(second->kind(), second->name());
              });
    return list;
  };
}

std::vector<std::string> list_capacity_problems(const ClusterState& state) {
  const CapacityLedger& ledger = state.get_ledger();
  std::vector<std::string> problems;
  for (const auto& [key, resource] : ledger.get_resources()) {
    if (is_at_risk(ledger, key)) {
      const std::set<std::string>& names = resource.slice_names;
      problems.push_back(fmt::format(
          "ContractAtRisk: {}; slices: {}{}",
          ledger.describe_shortage(key, resource.total, Limit::kGuaranteed),
          fmt::join(names.begin(), std::ranges::next(names.begin(), kMaxListedSlices, names.end()),
                    ", "),
          std::ssize(names) > kMaxListedSlices ? ", and others" : ""));
    }
  }
  return problems;
}

std::string describe_delay_problem(const ClusterState& state, const std::string& slice_name) {
  const SliceCommitments* slice = state.get_ledger().find_slice(slice_name);
  if (slice == nullptr) {
    return "";
  }
  const absl::Status status = slice->check_delays([&](const auto& first, const auto& second) {
    // A controller that has just started knows no RTT.
    const double rtt_ms = state.load_history.get_site_rtt_ms(state.store, first, second);
    return rtt_ms != planner::kInfinity ? rtt_ms : 0;
  });
  return status.ok() ? ""
                     : fmt::format("ContractAtRisk: in slice {}, {}", slice_name,
                                   std::string(status.message()));
}

}  // namespace zinnia::reconciler
