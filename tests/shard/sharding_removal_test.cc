// A vswitch that loses `sharding` keeps nothing of what its former siblings have reported.
#include "function/pipeline_fixture.h"

namespace zinnia::sharding_removal_test {
namespace {

class ShardingRemovalTest : public testing::Test {
 protected:
  // Shard 1 creates 60 flows. Shard 0 then gets `text` as an unsharded configuration.
  void remove_sharding(const std::string& text) {
    ASSERT_EQ(vswitch.configure(text), absl::OkStatus());
    for (int count = 0, host = 0; count < 60; ++host) {
      ByteVector frame = build_frame({.source = "10.0.0." + std::to_string(host)});
      if (vswitch.pipeline.select_shard(kInside, frame) == 1) {
        const MutableBytes view = frame;
        vswitch.pipeline.process_frames(kInside, {&view, 1}, vswitch.clock += 10ms);
        ++count;
      }
    }
    ASSERT_EQ(get_pipeline().apply_config(parse_message<proto::VSwitchConfig>(
                  "ports {name: 'outside'} ports {name: 'inside'} " + text)),
              absl::OkStatus());
  }

  // Offers one new flow per millisecond.
  size_t count_admitted_flows(uint16_t flow_count) {
    size_t admitted_count = 0;
    for (; flow_count > 0; --flow_count) {
      ByteVector frame = build_frame({.source_port = next_port++});
      const MutableBytes view = frame;
      admitted_count +=
          get_pipeline().process_frames(kInside, {&view, 1}, vswitch.clock += 1ms).size();
    }
    return admitted_count;
  }

  Pipeline& get_pipeline() { return vswitch.pipeline.get_shard(0); }

  TestVSwitch vswitch{2};
  uint16_t next_port = 1024;
};

TEST_F(ShardingRemovalTest, TheWholeFlowLimitIsAvailable) {
  remove_sharding("limits {flows: 100} functions {id: 1 meter {}}");
  EXPECT_EQ(count_admitted_flows(200), 100);
}

TEST_F(ShardingRemovalTest, TheWholeMemoryLimitIsAvailable) {
  // An entry has 56 bytes.
  remove_sharding("limits {memory_bytes: 5600} functions {id: 1 meter {}}");
  EXPECT_NEAR(count_admitted_flows(200), 100, 5);
}

TEST_F(ShardingRemovalTest, TheWholeRateOfNewFlowsIsAvailable) {
  remove_sharding("limits {new_flows_per_s: 100} functions {id: 1 meter {}}");
  count_admitted_flows(1000);
  EXPECT_NEAR(count_admitted_flows(1000), 100, 2);
}

}  // namespace
}  // namespace zinnia::sharding_removal_test
