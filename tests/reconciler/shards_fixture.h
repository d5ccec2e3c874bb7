#pragma once

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing {

class ShardsTest : public FleetTest {
 protected:
  // Zero omits `sharding`.
  static proto::SliceSpec make_sharded_spec(const std::vector<uint32_t>& shard_counts = {4}) {
    proto::SliceSpec spec = make_spec(static_cast<int>(shard_counts.size()));
    for (int index = 0; index < spec.vswitches_size(); ++index) {
      if (shard_counts[index] != 0) {
        proto::ShardingSpec& sharding = *spec.mutable_vswitches(index)->mutable_sharding();
        sharding.set_min_shards(shard_counts[index]);
        sharding.set_max_shards(shard_counts[index]);
      }
    }
    return spec;
  }
  std::string apply_spec(const proto::SliceSpec& spec) {
    const absl::Status status = send_request(ApplySliceRequest{spec}).status;
    run_for(1s);
    return std::string(status.message());
  }
  proto::VSwitchView read_vswitch() { return get_core().get_slice("acme")->vswitches(0); }
  proto::VSwitchView read_shard(int index) { return read_vswitch().shards(index); }
  std::set<std::string> list_primaries() {
    std::set<std::string> names;
    for (const proto::VSwitchView view = read_vswitch(); const auto& shard : view.shards()) {
      names.insert(shard.primary());
    }
    return names;
  }
  void restore_store(const FakeStore& backup) {
    store = backup;
    store.generation = 1'800'000'000;
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
  }
};

}  // namespace zinnia::testing
