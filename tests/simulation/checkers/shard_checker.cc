#include "simulation/checkers/shard_checker.h"

#include "failover/replica.h"
#include "function/sharding/shard.h"
#include "packet/frame_builder.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

constexpr uint64_t kTicksPerCheck = 100;

}  // namespace

void ShardChecker::handle_tick() {
  if (++tick_count_ % kTicksPerCheck == 0) {
    check_final_state();
  }
}

void ShardChecker::check_final_state() {
  for (const Slice& slice : cluster_.slices) {
    // A shard that has lost its state may continue from a log that precedes a transfer.
    if (cluster_.environment.profile.has_transfers && damaged_slices_.contains(slice.index)) {
      continue;
    }
    for (const proto::VSwitchView& shard : slice.view.vswitches()) {
      if (!is_shard_name(shard.name()) || shard.primary().empty()) {
        continue;
      }
      SimulatedSwitch& host = cluster_.get_switch(shard.primary());
      const Replica* replica = host.find_replica(shard.id());
      if (replica == nullptr || !replica->get_snapshots().is_complete() ||
          replica->get_log().get_state().get_metadata().find_shards() == nullptr) {
        continue;
      }
      check_flows(*replica, shard.name());
      if (host.read_statistics(slice.view.id(), shard.id()).drops().contains("wrong_shard")) {
        cluster_.environment.report_violation("P3.wrong_shard", "{}/{} got another shard's packet",
                                              slice.spec.name(), shard.name());
      }
    }
  }
}

void ShardChecker::check_flows(const Replica& replica, const std::string& shard_name) {
  const Pipeline& pipeline = replica.get_log().get_state().get_pipeline();
  google::protobuf::RepeatedPtrField<proto::Flow> flows;
  uint64_t cursor = 0;
  do {
    cursor = pipeline.read_flows(cursor, 4096, Time{}, flows);
  } while (cursor != 0);
  cluster_.environment.counters["shard_entries_checked"] += flows.size();
  const Bytes transferred_buckets =
      view_string(replica.get_log().get_state().get_metadata().find_shards()->transfer().buckets());
  for (const proto::Flow& flow : flows) {
    // These are the hosts of `wan`. The key of a mesh does not depend on the side.
    const Side side = flow.source().starts_with("192.0.2.") ? Side::kOutside : Side::kInside;
    const ByteVector frame =
        build_frame({.source = flow.source(), .destination = flow.destination()});
    const Shard& shard = *pipeline.get_shard();
    const Bucket bucket = shard.get_steering().get_bucket(frame, side);
    if (!shard.owns_bucket(bucket) && std::ranges::count(transferred_buckets, bucket) == 0) {
      cluster_.environment.report_violation("P3.foreign_entry", "{} holds another shard's flow: {}",
                                            shard_name, flow.ShortDebugString());
    }
  }
}

}  // namespace zinnia::simulation
