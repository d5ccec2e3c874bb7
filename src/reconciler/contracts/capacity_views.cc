#include "reconciler/contracts/capacity_views.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/contracts/capacity_ledger.h"

namespace zinnia::reconciler {
namespace {

using Limit = CapacityLedger::Limit;

constexpr size_t kMaxListedSlices = 10;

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

std::map<CapacityKey, std::vector<std::string>> list_slices_by_resource(
    const CapacityLedger& ledger) {
  std::map<CapacityKey, std::vector<std::string>> names;
  for (const auto& [key, total] : ledger.get_totals()) {
    names[key];
  }
  for (const auto& [name, slice] : ledger.get_slices()) {
    for (const auto& [key, rate] : slice.sum_rates()) {
      names[key].push_back(name);
    }
  }
  return names;
}

bool is_at_risk(const CapacityLedger& ledger, const CapacityKey& key) {
  return ledger.get_total(key) > ledger.get_limit(key, Limit::kGuaranteed);
}

}  // namespace

proto::CapacityList build_capacity_list(const ClusterState& state) {
  const CapacityLedger ledger(state);
  FailureChanges changes;
  for (const auto& [name, slice] : ledger.get_slices()) {
    add_failure_changes(state, slice, changes);
  }
  std::map<CapacityKey, std::vector<std::string>> slice_names = list_slices_by_resource(ledger);
  for (const auto& [key, by_domain] : changes) {
    slice_names[key];
  }
  proto::CapacityList list;
  for (const auto& [key, names] : slice_names) {
    proto::CapacityView& view = *list.add_resources();
    view.set_kind(std::string(ledger.get_kind(key)));
    view.set_name(format_capacity_key(key));
    view.set_capacity(ledger.get_capacity(key));
    view.set_reservable(ledger.get_limit(key, Limit::kReservable));
    view.set_committed(ledger.get_total(key));
    view.set_is_at_risk(is_at_risk(ledger, key));
    view.mutable_slices()->Assign(names.begin(), names.end());
    int64_t largest_change = 0;
    for (const auto& [domain, change] : changes[key]) {
      if (change > largest_change) {
        largest_change = change;
        view.set_largest_failure(domain);
      }
    }
    view.set_committed_after_failure(view.committed() + largest_change);
  }
  std::ranges::sort(*list.mutable_resources(), {}, [](const proto::CapacityView& view) {
    return std::tie(view.kind(), view.name());
  });
  return list;
}

std::vector<std::string> list_contract_problems(const ClusterState& state) {
  if (state.store.get_indexes().contract_slice_names.empty()) {
    return {};
  }
  const CapacityLedger ledger(state);
  std::vector<std::string> problems;
  for (const auto& [key, names] : list_slices_by_resource(ledger)) {
    if (is_at_risk(ledger, key)) {
      problems.push_back(fmt::format(
          "ContractAtRisk: {}; slices: {}{}",
          ledger.describe_shortage(key, ledger.get_total(key), Limit::kGuaranteed),
          fmt::join(std::span(names).first(std::min(names.size(), kMaxListedSlices)), ", "),
          names.size() > kMaxListedSlices ? ", and others" : ""));
    }
  }
  for (const auto& [name, slice] : ledger.get_slices()) {
    const absl::Status status = slice.check_delays([&](const auto& first, const auto& second) {
      // A controller that has just started knows no RTT.
      const double rtt_ms = state.load_history.get_site_rtt_ms(state.store, first, second);
      return rtt_ms != planner::kInfinity ? rtt_ms : 0;
    });
    if (!status.ok()) {
      problems.push_back(
          fmt::format("ContractAtRisk: in slice {}, {}", name, std::string(status.message())));
    }
  }
  return problems;
}

}  // namespace zinnia::reconciler
