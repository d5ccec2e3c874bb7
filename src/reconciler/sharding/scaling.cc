#include "reconciler/sharding/scaling.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/sharding/resharding_start.h"
#include "reconciler/slices/shard_maps.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/settings.h"
#include "reconciler/state/slice_reports.h"
#include "spec/request_text.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {
namespace {

using VSwitchEntry = proto::SliceRecord::VSwitch;

// Shares of the usable capacity of a switch. A shard above the first causes a split, which leaves
// the mean at most at the second. A merge leaves it at most at the third.
constexpr double kSplitShare = 0.85;
constexpr double kShareAfterSplit = 0.6;
constexpr double kShareAfterMerge = 0.5;
// The first two for the forecast load.
constexpr double kForecastSplitShare = 1;
constexpr double kForecastShareAfterSplit = kSplitShare;
// If the packets have become more expensive since a shard was busy, a merge can leave this mean.
constexpr double kWorstShareAfterMerge = 1.2;

constexpr Duration kLoadCheckInterval = 500ms;
// The load reports show the effect of a resharding after this time. Each failure doubles it.
constexpr double kCooldownS = 4;
constexpr uint32_t kMaxCooldownDoublings = 6;
constexpr size_t kMaxConcurrentMerges = 8;
constexpr const char* kMergeReason = "consolidates idle shards";

const proto::ShardingSpec& get_sharding(const proto::SliceRecord& slice,
                                        const VSwitchEntry& entry) {
  return std::ranges::find(slice.spec().vswitches(), entry.config().name(),
                           &proto::VSwitchSpec::name)
      ->sharding();
}

const proto::Hello& get_primary_identity(const ClusterState& state, EndpointId id) {
  return state.get_identity(
      get_primary(state.store.find_vswitch(id)->placement().current()).switch_name());
}

// Of the switch that has the primary of shard `id`.
double compute_share(const ClusterState& state, EndpointId id, const Resources& demand) {
  planner::Load capacity = convert_capacity(get_capacity(get_primary_identity(state, id)));
  const planner::Load limits = get_utilization_limits(get_settings(state.store));
  for (const planner::Resource resource : planner::kResources) {
    capacity[resource] *= limits[resource];
  }
  return planner::compute_utilization(convert_usage(demand), capacity);
}

Resources apply_growth(Resources demand, double growth_factor) {
  demand.packets_per_s =
      static_cast<uint64_t>(static_cast<double>(demand.packets_per_s) * growth_factor);
  demand.cpu *= growth_factor;
  return demand;
}

double compute_shard_share(const ClusterState& state, double growth_factor, EndpointId id) {
  const Resources demand = state.get_demand(state.store.find_vswitch(id)->placement());
  return compute_share(state, id, apply_growth(demand, growth_factor));
}

// It depends on the sum alone, so one flow that fills a shard causes no further split.
uint32_t compute_shard_count(const ClusterState& state, const VSwitchEntry& entry,
                             const proto::ShardingSpec& sharding, const Resources& total,
                             double max_share) {
  double share = 0;
  for (const EndpointId id : list_shard_ids(entry)) {
    share = std::max(share, compute_share(state, id, total));
  }
  return static_cast<uint32_t>(std::clamp<double>(std::ceil(share / max_share),
                                                  sharding.min_shards(), sharding.max_shards()));
}

// Each shard has fixed costs, so the sum of their CPU loads is only an upper bound of the merged
// load.
uint32_t compute_merged_shard_count(const ClusterState& state, const VSwitchEntry& entry,
                                    const proto::ShardingSpec& sharding) {
  const Resources total = sum_demand(state, entry);
  Resources expected = total;
  for (const EndpointId id : list_shard_ids(entry)) {
    if (const double* cost_s = state.observations.find_busy_packet_cost(id)) {
      expected.cpu = std::min(expected.cpu, *cost_s * static_cast<double>(total.packets_per_s));
    }
  }
  return std::max(compute_shard_count(state, entry, sharding, expected, kShareAfterMerge),
                  compute_shard_count(state, entry, sharding, total, kWorstShareAfterMerge));
}

bool scales_with_load(const proto::ShardingSpec& sharding) {
  return sharding.min_shards() < sharding.max_shards() &&
         (sharding.automatic() || !sharding.has_automatic());
}

// Two primaries on one switch share its thread.
uint32_t count_usable_switches(const ClusterState& state, const std::string& site) {
  return std::ranges::count_if(
      state.store.get_indexes().switches_by_site.get_values(site), [&](const std::string& name) {
        return !is_cordoned(state.store, state.get_identity(name)) &&
               state.get_liveness(state.make_member(name)) == Liveness::kAlive;
      });
}

struct Decision {
  uint32_t shard_count = 0;
  std::string reason;
};

std::optional<Decision> decide_shard_count(const ClusterState& state, const VSwitchEntry& entry,
                                           const proto::ShardingSpec& sharding,
                                           const RateTrends& trends) {
  const uint32_t count = entry.shards().members_size();
  if (count < sharding.min_shards()) {
    return Decision{sharding.min_shards(), fmt::format("min_shards is {}", sharding.min_shards())};
  }
  if (count > std::max(sharding.max_shards(), 1U)) {
    return sharding.max_shards() == 0
               ? Decision{1, "`sharding` was removed"}
               : Decision{sharding.max_shards(),
                          fmt::format("max_shards is {}", sharding.max_shards())};
  }
  if (!scales_with_load(sharding)) {
    return std::nullopt;
  }
  const double growth_factor = trends.at(entry.id()).compute_growth_factor();
  const auto get_share = std::bind_front(compute_shard_share, std::cref(state), growth_factor);
  const EndpointId busiest_id = std::ranges::max(list_shard_ids(entry), {}, get_share);
  const double present_share = compute_shard_share(state, 1, busiest_id);
  if (present_share < kSplitShare && get_share(busiest_id) < kForecastSplitShare) {
    return std::nullopt;
  }
  const proto::Hello& host = get_primary_identity(state, busiest_id);
  const Resources total = sum_demand(state, entry);
  const uint32_t next_count = std::min(
      std::max(compute_shard_count(state, entry, sharding, total, kShareAfterSplit),
               compute_shard_count(state, entry, sharding, apply_growth(total, growth_factor),
                                   kForecastShareAfterSplit)),
      std::min<uint32_t>(count_usable_switches(state, host.site()),
                         entry.shards().bucket_owners().size()));
  if (next_count <= count) {
    return std::nullopt;
  }
  return Decision{next_count,
                  fmt::format("shard {} uses {:.0f}% of the usable capacity of switch {}{}",
                              get_member_index(entry.shards(), busiest_id), 100 * present_share,
                              host.name(), present_share < kSplitShare ? ", and is rising" : "")};
}

bool is_in_cooldown(const Step& step, const VSwitchEntry& entry, uint32_t failure_count) {
  const uint32_t doublings = std::min(failure_count, kMaxCooldownDoublings);
  // The clock may have been set back.
  return entry.resharded_at_s() != 0 &&
         std::abs(step.unix_time_s - entry.resharded_at_s()) < kCooldownS * (1U << doublings);
}

void start_automatic_operation(Step& step, const proto::SliceRecord& slice, int index,
                               const Decision& decision) {
  const VSwitchEntry& entry = slice.vswitches(index);
  proto::OperationRequest request;
  request.set_idempotency_key(fmt::format("automatic-resharding-{}", step.next_id));
  proto::ReshardRequest& reshard =
      std::cmp_less(decision.shard_count, entry.shards().members_size()) ? *request.mutable_merge()
                                                                         : *request.mutable_split();
  reshard.set_slice(slice.spec().name());
  reshard.set_vswitch(entry.config().name());
  reshard.set_shards(decision.shard_count);
  proto::OperationRecord& operation = add_operation_record(step, request);
  const auto move = start_resharding(step, slice, index, decision.shard_count, operation.view());
  if (move.ok()) {
    (*move)->mutable_view()->set_reason(decision.reason);
    operation.add_move_ids((*move)->view().id());
    return;
  }
  // The failed operation tells the operator why.
  step.writes.clear();
  step.events.clear();
  if (!absl::IsAborted(move.status())) {
    proto::OperationView& view = *add_operation_record(step, request).mutable_view();
    view.set_state(proto::OperationView::STATE_FAILED);
    view.set_detail(
        fmt::format("{}, but {}", decision.reason, std::string(move.status().message())));
    record_resharding_end(step, slice, index, false);
  }
}

struct DueMerge {
  const proto::SliceRecord* slice;
  int index;
  uint32_t shard_count;
};

// A merge lowers the fixed costs, which may allow another. An operation merges a vswitch again
// while that commits and leaves fewer shards than before.
std::vector<DueMerge> list_due_merges(const Step& step, const proto::OperationRecord& operation) {
  const ClusterState& state = step.state;
  if (!operation.view().request().has_consolidate() || operation.cancel_requested()) {
    return {};
  }
  // By vswitch, the shard count that another merge must stay below.
  std::map<EndpointId, uint32_t> count_limits;
  for (const uint64_t id : state.store.list_move_ids(operation)) {
    const proto::MoveRecord& move = *state.store.find_move(id);
    const uint32_t count = move.view().state() == proto::MoveView::STATE_COMMITTED
                               ? move.view().resharding().shard_count()
                               : 0;
    uint32_t& limit = count_limits.try_emplace(move.vswitch_id(), count).first->second;
    limit = std::min(limit, count);
  }
  const auto is_in_scope = [&](const std::string& site) {
    const std::string& scope = get_site_scope(operation.view().request());
    return (scope.empty() || scope == site) &&
           std::ranges::count(operation.excluded_sites(), site) == 0;
  };
  std::vector<DueMerge> merges;
  for (const proto::StoreRecord* record : state.store.list_records(kSlicePrefix)) {
    const proto::SliceRecord& slice = record->slice();
    for (int index = 0; index < slice.vswitches_size(); ++index) {
      const VSwitchEntry& entry = slice.vswitches(index);
      const proto::ShardingSpec& sharding = slice.spec().vswitches(index).sharding();
      if (!scales_with_load(sharding) ||
          !is_in_scope(get_primary_identity(state, entry.id()).site())) {
        continue;
      }
      const uint32_t count = compute_merged_shard_count(state, entry, sharding);
      const uint32_t* limit = find_value(count_limits, entry.id());
      if (std::cmp_less(count, entry.shards().members_size()) &&
          (limit == nullptr || count < *limit) &&
          check_resharding(step, slice, entry, count).ok()) {
        merges.push_back({&slice, index, count});
      }
    }
  }
  return merges;
}

}  // namespace

void sample_packet_rates(const Step& step, const proto::SliceRecord& slice, RateTrends& trends) {
  RateTrends former_trends = std::exchange(trends, {});
  for (int index = 0; index < slice.vswitches_size(); ++index) {
    const VSwitchEntry& entry = slice.vswitches(index);
    if (scales_with_load(slice.spec().vswitches(index).sharding())) {
      RateTrend& trend = trends[entry.id()] = std::move(former_trends[entry.id()]);
      trend.add_sample(step.now, static_cast<double>(sum_demand(step.state, entry).packets_per_s));
    }
  }
}

void scale_vswitches(Step& step, const proto::SliceRecord& slice, const RateTrends& trends) {
  for (int index = 0; index < slice.vswitches_size(); ++index) {
    const VSwitchEntry& entry = slice.vswitches(index);
    const proto::ShardingSpec& sharding = slice.spec().vswitches(index).sharding();
    const std::optional<Decision> decision =
        decide_shard_count(step.state, entry, sharding, trends);
    if (decision || scales_with_load(sharding)) {
      step.schedule_retry(kLoadCheckInterval);
    }
    if (decision && !step.state.has_partial_view &&
        !is_in_cooldown(step, entry, entry.failed_resharding_count()) &&
        check_slice_confirmed(step.state, slice).ok()) {
      start_automatic_operation(step, slice, index, *decision);
      return;
    }
  }
}

std::string describe_pending_sharding(const StoreCache& store, const proto::SliceRecord& slice,
                                      const VSwitchEntry& entry) {
  const proto::ShardingSpec& sharding = get_sharding(slice, entry);
  const proto::MoveRecord* move = store.find_move(slice.resharding_move_id());
  std::vector<uint32_t> counts{static_cast<uint32_t>(entry.shards().members_size())};
  if (move != nullptr && move->vswitch_id() == entry.id()) {
    const auto& resharding = move->view().resharding();
    counts = {resharding.former_shard_count(), resharding.shard_count()};
  }
  const auto count = std::ranges::find_if(counts, [&](uint32_t candidate) {
    return candidate < sharding.min_shards() || candidate > sharding.max_shards();
  });
  if (count == counts.end()) {
    return "";
  }
  return fmt::format(
      "waiting for {}; see `zinnia get operations`",
      *count < sharding.min_shards()
          ? "a split into " + format_shard_count(sharding.min_shards())
          : "a merge into " + format_shard_count(std::max(sharding.max_shards(), 1U)));
}

std::vector<proto::MoveView> list_planned_merges(const Step& step,
                                                 const proto::OperationRecord& operation) {
  std::vector<proto::MoveView> views;
  for (const auto& [slice, index, shard_count] : list_due_merges(step, operation)) {
    views.push_back(plan_resharding(step.state, *slice, slice->vswitches(index), shard_count));
    views.back().set_reason(kMergeReason);
  }
  return views;
}

bool dispatch_merges(Step& step, const proto::OperationRecord& operation) {
  const size_t active_count =
      step.store.get_indexes().active_moves_by_operation.get_values(operation.view().id()).size();
  if (active_count >=
      std::min<size_t>(kMaxConcurrentMerges, get_settings(step.store).max_concurrent_moves())) {
    return true;
  }
  const std::vector<DueMerge> merges = list_due_merges(step, operation);
  if (merges.empty()) {
    return active_count != 0;
  }
  const auto merge = std::ranges::find_if(merges, [&](const DueMerge& due) {
    return !is_in_cooldown(step, due.slice->vswitches(due.index), 0);
  });
  if (merge == merges.end()) {
    return true;
  }
  // A cancellation that commits first must prevent the start.
  step.require_unchanged(get_operation_key(operation));
  const auto& [slice, index, shard_count] = *merge;
  if (const auto move = start_resharding(step, *slice, index, shard_count, operation.view());
      move.ok()) {
    (*move)->mutable_view()->set_reason(kMergeReason);
  }
  return true;
}

std::string describe_sharding_remedy(const ClusterState& state, const std::string& switch_name) {
  for (const EndpointId id : state.store.get_indexes().vswitches_by_incarnation.get_values(
           state.get_identity(switch_name).incarnation())) {
    if (get_primary_identity(state, id).name() != switch_name ||
        compute_shard_share(state, 1, id) <= 1) {
      continue;
    }
    const proto::VSwitchRecord& vswitch = *state.store.find_vswitch(id);
    const proto::SliceRecord& slice = state.store.get_slice_of(vswitch);
    const VSwitchEntry& entry = get_vswitch_entry(slice, id);
    const uint32_t max_count = get_sharding(slice, entry).max_shards();
    const char* remedy = std::cmp_less(entry.shards().members_size(), max_count)
                             ? "run `zinnia split`"
                             : "raise its `sharding.max_shards`";
    return fmt::format("; vswitch {} alone needs more than one switch, so {}",
                       state.store.get_full_name(vswitch),
                       max_count == 0 ? "set its `sharding`" : remedy);
  }
  return "";
}

}  // namespace zinnia::reconciler
