// What replicas do while their set has no majority, and after its recovery.

#include <gmock/gmock.h>

#include <numeric>

#include "node/test_fabric.h"

namespace zinnia::lost_majority_test {
namespace {

constexpr char kMeterConfig[] = R"(functions { id: 1 name: "meter" meter {} })";
constexpr char kDropConfig[] = R"(functions { id: 2 name: "firewall" firewall {} })";

void send_packets(TestFabric& fabric) {
  fabric.packets_per_interval = 1;
  fabric.run_for(1ms);
  fabric.packets_per_interval = 0;
  fabric.run_for(5ms);
}

void apply_config(TestFabric& fabric, const char* text) {
  fabric.set_config(text);
  fabric.publish_placement();
  fabric.run_for(1s);
}

// Nodes 2 and 3 commit outputs that nobody receives. The survivor drops those packets, so its next
// outputs have the same offsets.
TEST(LostMajority, ReplicasOfADiscardedTermSupplyNoOutputs) {
  TestFabric fabric;
  send_packets(fabric);
  std::set<std::pair<size_t, size_t>> cut_paths{{1, 2}, {2, 1}, {1, 3}, {3, 1}};
  fabric.filter = [&](size_t from, size_t to, Bytes) { return !cut_paths.contains({from, to}); };
  send_packets(fabric);
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  ASSERT_TRUE(fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count; }));
  cut_paths.insert({{2, 0}, {3, 0}});
  send_packets(fabric);

  for (const size_t node : {2, 3}) {
    fabric.placement.add_unfenced_replica_ids(fabric.get_status(node).replica_id());
  }
  ASSERT_TRUE(fabric.name_survivor(1));
  apply_config(fabric, kDropConfig);
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  ASSERT_TRUE(fabric.copy_state({1, 4, 5}));
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  fabric.is_paused[2] = fabric.is_paused[3] = false;
  fabric.run_for(1s);
  apply_config(fabric, kMeterConfig);

  // The successor takes whichever arrives first: a replica's outputs, or the gateway's input.
  fabric.extra_latencies[0] = 2ms;
  fabric.delivered.clear();
  const uint32_t first_number = fabric.sent_count;
  cut_paths.emplace(1, 0);
  send_packets(fabric);
  fabric.is_paused[1] = true;
  fabric.run_for(3s);
  std::vector<uint32_t> expected_numbers(fabric.sent_count - first_number);
  std::iota(expected_numbers.begin(), expected_numbers.end(), first_number);
  EXPECT_EQ(fabric.delivered, expected_numbers);
}

// Each uncommitted configuration would keep its compiled form in memory.
TEST(LostMajority, PrimaryLogsOneUpdateUntilItCommitsAgain) {
  TestFabric fabric;
  send_packets(fabric);
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  apply_config(fabric, kMeterConfig);
  const uint64_t position = fabric.build_current_status(1).log_position();
  for (int update_count = 0; update_count < 5; ++update_count) {
    apply_config(fabric, kMeterConfig);
  }
  EXPECT_EQ(fabric.build_current_status(1).log_position(), position);
  fabric.is_paused[2] = fabric.is_paused[3] = false;
  EXPECT_TRUE(fabric.run_until([&] {
    return fabric.get_status(1).config_version() == fabric.published_config->spec.version();
  }));
}

}  // namespace
}  // namespace zinnia::lost_majority_test
