#pragma once

#include "reconciler/shards_fixture.h"
#include "reconciler/slices/bucket_plan.h"

namespace zinnia::testing {

class ReshardingTest : public ShardsTest {
 protected:
  static proto::SliceSpec make_elastic_spec(uint32_t min_count = 1, uint32_t max_count = 4) {
    proto::SliceSpec spec = make_sharded_spec({min_count, 0});
    spec.mutable_vswitches(0)->mutable_sharding()->set_max_shards(max_count);
    return spec;
  }
  proto::EndpointGroup read_map() const { return read_slice().vswitches(0).shards(); }
  // As gw1 steers.
  std::vector<uint32_t> list_bucket_counts() {
    const auto& map = switches["gw1"].forwarding.at(read_slice().vswitches(0).id()).group();
    std::vector<uint32_t> counts;
    for (const proto::EndpointGroup::Member& member : map.members()) {
      counts.push_back(reconciler::count_buckets(map.bucket_owners(), member.index()));
    }
    return counts;
  }
  // The vswitches and shards of which any switch has a replica.
  size_t count_running_vswitches() const {
    std::set<uint64_t> ids;
    for (const auto& [name, fake] : switches) {
      for (const auto& [id, status] : fake.statuses) {
        ids.insert(id);
      }
    }
    return ids.size();
  }
  uint64_t start_resharding(const std::string& kind, uint32_t shard_count) {
    return start_operation(
        parse_request(fmt::format("{} {{ slice: 'acme' shards: {} }}", kind, shard_count)));
  }
  void run_resharding(const std::string& kind, uint32_t shard_count) {
    const OperationView operation = wait_for_operation(start_resharding(kind, shard_count));
    EXPECT_EQ(operation.state(), OperationView::STATE_SUCCEEDED) << operation.detail();
    run_for(200ms);
  }
  [[nodiscard]] bool wait_for_transfer_phase(proto::BucketTransfer::Phase phase) {
    return run_until(
        [&] { return read_map().has_transfer() && read_map().transfer().phase() == phase; });
  }
  void set_switch_flags(bool FakeSwitch::* flag, bool value) {
    for (auto& [name, fake] : switches) {
      fake.*flag = value;
    }
  }
};

}  // namespace zinnia::testing
