#include "reconciler/moves/copy_budget.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

using ResourceKind = CopyResource::Kind;

// A move that copies nothing takes this long for its transactions and reports, and this many round
// trips to its learners.
constexpr double kMoveOverheadS = 0.1;
constexpr double kRoundTripsPerMove = 30;
// One snapshot may use this share of the lowest limit on its way.
constexpr double kMaxCopyShare = 0.25;
// What a packet thread scans or inserts beside its packets, and what the controllers finish.
constexpr double kExpectedCopyBytesPerS = 150e6;
constexpr double kExpectedMovesPerS = 500;

double get_copy_limit(const proto::PlannerSettings& settings, ResourceKind kind) {
  return static_cast<double>(kind == ResourceKind::kSwitch    ? settings.switch_copy_bytes_per_s()
                             : kind == ResourceKind::kMachine ? settings.machine_copy_bytes_per_s()
                                                              : settings.link_copy_bytes_per_s());
}

std::vector<CopyResource> list_copy_resources(const proto::Hello& source,
                                              const proto::Hello& target) {
  std::vector<CopyResource> resources{{ResourceKind::kSwitch, source.name()},
                                      {ResourceKind::kSwitch, target.name()}};
  if (source.machine() != target.machine()) {
    resources.push_back({ResourceKind::kMachine, source.machine()});
    resources.push_back({ResourceKind::kMachine, target.machine()});
  }
  if (source.site() != target.site()) {
    resources.push_back({ResourceKind::kLink, source.site() + "/" + target.site()});
  }
  return resources;
}

}  // namespace

MoveCost compute_move_cost(const ClusterState& state, const proto::PlannerSettings& settings,
                           const proto::Placement& placement, const Learners& learners,
                           uint64_t requested_bytes_per_s) {
  const uint64_t state_bytes = learners.empty() ? 0 : state.get_demand(placement).memory_bytes;
  const std::string& site =
      state.get_identity(get_primary(placement.current()).switch_name()).site();
  MoveCost cost{.byte_count = state_bytes * learners.size()};
  double limit = get_copy_limit(settings, ResourceKind::kSwitch);
  for (const proto::Learner& learner : learners) {
    const proto::Hello& target = state.get_identity(learner.member().switch_name());
    for (CopyResource& resource :
         list_copy_resources(state.get_identity(learner.snapshot_source().switch_name()), target)) {
      limit = std::min(limit, get_copy_limit(settings, resource.kind));
      cost.bytes_by_resource[std::move(resource)] += static_cast<double>(state_bytes);
    }
    if (const double rtt_ms = state.load_history.get_site_rtt_ms(state.store, site, target.site());
        rtt_ms != planner::kInfinity) {
      cost.rtt_s = std::max(cost.rtt_s, rtt_ms / 1000);
    }
  }
  cost.copy_bytes_per_s = static_cast<uint64_t>(kMaxCopyShare * limit);
  if (requested_bytes_per_s != 0) {
    cost.copy_bytes_per_s = std::min(cost.copy_bytes_per_s, requested_bytes_per_s);
  }
  cost.min_duration_s =
      kMoveOverheadS + kRoundTripsPerMove * cost.rtt_s +
      static_cast<double>(state_bytes) / static_cast<double>(cost.copy_bytes_per_s);
  return cost;
}

MoveCost predict_move_cost(const ClusterState& state, const proto::PlannerSettings& settings,
                           const proto::VSwitchRecord& vswitch,
                           std::span<const std::string> switch_names,
                           uint64_t requested_bytes_per_s) {
  google::protobuf::RepeatedPtrField<proto::Member> members;
  for (const std::string& name : switch_names) {
    members.Add(state.make_member(name));
  }
  return compute_move_cost(state, settings, vswitch.placement(),
                           plan_learners(state, vswitch, members), requested_bytes_per_s);
}

double estimate_duration_s(const proto::PlannerSettings& settings,
                           std::span<const MoveCost> costs) {
  std::map<CopyResource, double> totals;
  double longest_s = 0;
  double sum_s = 0;
  double overhead_s = 0;
  for (const MoveCost& cost : costs) {
    longest_s = std::max(longest_s, cost.min_duration_s);
    sum_s += cost.min_duration_s;
    overhead_s = std::max(overhead_s, kMoveOverheadS + kRoundTripsPerMove * cost.rtt_s);
    for (const auto& [resource, bytes] : cost.bytes_by_resource) {
      totals[resource] += bytes;
    }
  }
  double busiest_s = static_cast<double>(costs.size()) / kExpectedMovesPerS;
  for (const auto& [resource, bytes] : totals) {
    const double limit = get_copy_limit(settings, resource.kind);
    busiest_s = std::max(busiest_s, bytes / (resource.kind == ResourceKind::kSwitch
                                                 ? std::min(limit, kExpectedCopyBytesPerS)
                                                 : limit));
  }
  return std::max({longest_s, overhead_s + busiest_s, sum_s / settings.max_concurrent_moves()});
}

bool CopyBudget::admit_move(const MoveCost& cost) {
  bool is_admitted = true;
  for (const auto& [resource, bytes] : cost.bytes_by_resource) {
    double& reserved = reserved_bytes_per_s_[resource];
    if (reserved > 0 &&
        reserved + bytes / cost.min_duration_s > get_copy_limit(settings_, resource.kind)) {
      reserved = planner::kInfinity;
      is_admitted = false;
    }
  }
  return is_admitted;
}

void CopyBudget::reserve_bandwidth(const MoveCost& cost) {
  for (const auto& [resource, bytes] : cost.bytes_by_resource) {
    reserved_bytes_per_s_[resource] += bytes / cost.min_duration_s;
  }
}

void CopyBudget::reserve_bandwidth(const ClusterState& state, const proto::Placement& placement) {
  if (placement.phase() == proto::Placement::PHASE_COPYING) {
    reserve_bandwidth(compute_move_cost(state, settings_, placement, placement.learners(),
                                        placement.copy_bytes_per_s()));
  }
}

}  // namespace zinnia::reconciler
