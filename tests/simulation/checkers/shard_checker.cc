#include "simulation/checkers/shard_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "failover/replica.h"
#include "function/sharding/shard.h"
#include "packet/frame_builder.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

constexpr uint64_t kTicksPerCheck = 100;

// After a loss of state, read_flows() omits the entries of other shards' buckets, which are the
// subject of this check. The scan therefore runs with the store's record of the loss cleared.
google::protobuf::RepeatedPtrField<proto::Flow> read_all_flows(const ReplicaState& state) {
  state.get_store().set_state_loss(Time{}, 0);
  google::protobuf::RepeatedPtrField<proto::Flow> flows;
  uint64_t cursor = 0;
  do {
    cursor = state.get_pipeline().read_flows(cursor, 4096, Time{}, flows);
  } while (cursor != 0);
  state.get_store().set_state_loss(state.get_metadata().state_loss_clock,
                                   state.get_metadata().state_loss_count);
  return flows;
}

std::string format_flow_key(const proto::Flow& flow) {
  return fmt::format("{} {}:{} {}:{}", flow.function(), flow.source(), flow.source_port(),
                     flow.destination(), flow.destination_port());
}

bool may_hold_flow(const ReplicaState& state, const std::string& shard_name,
                   const proto::Flow& flow) {
  const Shard* shard = state.get_pipeline().get_shard();
  const proto::EndpointGroup* shards = state.get_metadata().find_shards();
  // The API names shard 0 as soon as an update adds `sharding`, before its log has that update.
  if (shard == nullptr) {
    return shard_name.ends_with(":0");
  }
  // These are the hosts of `wan`. The key of a mesh does not depend on the side.
  const Side side = flow.source().starts_with("192.0.2.") ? Side::kOutside : Side::kInside;
  const ByteVector frame =
      build_frame({.source = flow.source(), .destination = flow.destination()});
  const Bucket bucket = shard->get_steering().get_bucket(frame, side);
  return shard->owns_bucket(bucket) ||
         (shards != nullptr &&
          std::ranges::count(view_string(shards->transfer().buckets()), bucket) != 0);
}

}  // namespace

void ShardChecker::handle_state_loss(const Slice& slice, int vswitch_index) {
  if (!slice.is_created()) {
    return;
  }
  const proto::VSwitchView& damaged = slice.view.vswitches(vswitch_index);
  recovered_flows_.try_emplace(damaged.id());
  const std::string name(strip_shard_index(damaged.name()));
  for (const proto::VSwitchView& shard : slice.view.vswitches()) {
    if (selects_shard(name, shard.name()) &&
        std::ranges::count(std::views::values(reshardings_), std::pair(slice.spec.name(), name)) !=
            0) {
      interrupted_shard_ids_.insert(shard.id());
    }
  }
}

void ShardChecker::handle_move_change(const proto::MoveView&, const proto::MoveView& after) {
  if (after.has_resharding() && !is_move_finished(after)) {
    reshardings_[after.id()] = {after.slice(), after.vswitch()};
  } else {
    reshardings_.erase(after.id());
  }
}

void ShardChecker::handle_tick() {
  if (++tick_count_ % kTicksPerCheck == 0) {
    check_final_state();
  }
}

void ShardChecker::check_final_state() {
  for (const Slice& slice : cluster_.slices) {
    for (const proto::VSwitchView& shard : slice.view.vswitches()) {
      if (!is_shard_name(shard.name()) || shard.primary().empty()) {
        continue;
      }
      SimulatedSwitch& host = cluster_.get_switch(shard.primary());
      const Replica* replica = host.find_replica(shard.id());
      if (replica == nullptr || !replica->get_snapshots().is_complete()) {
        continue;
      }
      check_flows(*replica, shard);
      if (!interrupted_shard_ids_.contains(shard.id()) &&
          host.read_statistics(slice.view.id(), shard.id()).drops().contains("wrong_shard")) {
        cluster_.environment.report_violation("P3.wrong_shard", "{}/{} got another shard's packet",
                                              slice.spec.name(), shard.name());
      }
    }
  }
}

void ShardChecker::check_flows(const Replica& replica, const proto::VSwitchView& view) {
  const ReplicaState& state = replica.get_log().get_state();
  const auto flows = read_all_flows(state);
  cluster_.environment.counters["shard_entries_checked"] += flows.size();
  const auto entry = recovered_flows_.find(view.id());
  RecoveredFlows* recovered = entry != recovered_flows_.end() ? &entry->second : nullptr;
  if (recovered != nullptr && recovered->generation < state.get_metadata().generation) {
    *recovered = {.generation = state.get_metadata().generation};
    for (const proto::Flow& flow : flows) {
      recovered->keys.insert(format_flow_key(flow));
    }
  }
  for (const proto::Flow& flow : flows) {
    if (may_hold_flow(state, view.name(), flow)) {
      continue;
    }
    if (recovered != nullptr && recovered->keys.contains(format_flow_key(flow))) {
      ++cluster_.environment.counters["shard_entries_of_outdated_logs"];
    } else {
      cluster_.environment.report_violation("P3.foreign_entry", "{} holds another shard's flow: {}",
                                            view.name(), flow.ShortDebugString());
    }
  }
}

}  // namespace zinnia::simulation
