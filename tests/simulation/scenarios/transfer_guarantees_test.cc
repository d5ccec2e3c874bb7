// A bucket transfer has the proofs and the queue reserve of a move, and ends.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::transfer_guarantees_test {
namespace {

using ::testing::HasSubstr;

// The first vswitch may be split.
ScenarioOptions create_options(size_t vswitch_count = 1) {
  return {.chain = {.vswitch_count = vswitch_count},
          .edit_spec = [](proto::SliceSpec& spec) { allow_resharding(*spec.mutable_vswitches(0)); },
          .host_sites = std::vector<size_t>(8),
          .profile = {.has_parallel_routes = true}};
}

bool change_shards(Scenario& scenario, uint32_t shard_count) {
  scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", shard_count));
  return scenario.wait_for_move();
}

std::string join_move_details(Scenario& scenario) {
  scenario.run_for(100ms);
  std::string details;
  const auto list = scenario.cluster.controllers[0]->get_reconciler().list_moves();
  for (const proto::MoveView& move : list.moves()) {
    details += move.detail();
  }
  return details;
}

TEST(BucketPathCheck, AbortsASplitWhoseTargetDoesNotReachAGateway) {
  Scenario scenario(create_options());
  scenario.start_traffic(5ms);
  scenario.cut_paths({&scenario.get_gateway(1)}, scenario.list_hosts({1, 2, 3, 4, 5, 6, 7}), 12s);
  ASSERT_FALSE(change_shards(scenario, 2));
  EXPECT_THAT(join_move_details(scenario), HasSubstr("to gw1 to carry full-size datagrams"));
  scenario.expect_no_loss(3ms);
}

// Shard 0 is behind a link of 20 Mbit/s, and shard 1 is next to the gateways.
class MergeBehindANarrowLink : public ::testing::Test {
 protected:
  static ScenarioOptions create_narrow_options() {
    ScenarioOptions options = create_options();
    options.chain.bits_per_s = 100'000'000;
    // Its functions divide the few hosts of the tenant about evenly between the shards.
    options.seed = 2;
    options.host_sites = {0, 0, 0, 1, 1, 1};
    options.profile.wan_delay = 10ms;
    options.profile.wan_bytes_per_s = 2'500'000;
    options.profile.max_flow_count = 200;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(change_shards(scenario, 2));
    scenario.run_for(100ms);
    scenario.request_move({3, 4, 5});
    ASSERT_TRUE(scenario.wait_for_move());
  }

  // Sends `packet_count` packets of 1,400 bytes every 10 ms, for 14 s.
  void start_batches(size_t packet_count) {
    for (Duration delay{}; delay < 14s; delay += 10ms) {
      scenario.environment.schedule_action(delay, [this, packet_count] {
        scenario.tenants[0].tenant.send_packets(0, packet_count, 1400);
      });
    }
    scenario.run_for(1500ms);
  }

  Scenario scenario{create_narrow_options()};
};

TEST_F(MergeBehindANarrowLink, AbortsIfTheSumExceedsIt) {
  start_batches(25);
  ASSERT_FALSE(change_shards(scenario, 1));
  EXPECT_THAT(join_move_details(scenario), HasSubstr("carries about "));
  scenario.run_for(3s);
  scenario.expect_no_loss(1s);
}

TEST_F(MergeBehindANarrowLink, CommitsIfTheSumFits) {
  start_batches(8);
  EXPECT_TRUE(change_shards(scenario, 1));
  scenario.run_for(13s);
  scenario.expect_no_loss(1s);
}

// The simulator's processes take no time, so a cut stands for a source that falls behind.
TEST(TransferReserve, TheIngressQueueHasItsReserveDuringTheCopy) {
  ScenarioOptions options = create_options();
  options.profile.max_flow_count = 5000;
  Scenario scenario(options);
  scenario.start_traffic(50us, kMinFrameSize);
  scenario.run_for(500ms);
  scenario.start_traffic(200us, 1400);
  proto::OperationRequest request = build_resharding(scenario.get_slice_view(), "v0", 2);
  request.set_copy_bytes_per_s(50'000);
  scenario.submit_move(request);
  scenario.run_for(2s);
  // 6.3 MB arrive at a queue of 4 MiB.
  scenario.cut_paths({&scenario.get_gateway(0)}, scenario.list_hosts({0, 1, 2, 3, 4, 5, 6, 7}),
                     900ms, PathDirection::kOutbound);
  scenario.run_for(1500ms);
  ASSERT_EQ(scenario.get_counter("transfers.committed"), 0);
  scenario.stop_traffic();
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(2s);
}

TEST(TransferEnd, AMergeEndsWhileItsOutputsWaitBehindTheNextVSwitch) {
  Scenario scenario(create_options(2));
  ASSERT_TRUE(change_shards(scenario, 2));
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 5s);
  scenario.tenants[0].tenant.send_packets(0, 300, 1400);
  scenario.run_for(100ms);
  scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", 1));
  EXPECT_TRUE(
      scenario.run_until([&] { return scenario.get_counter("reshardings.merges") == 1; }, 2s));
  scenario.expect_no_loss(6s);
}

}  // namespace
}  // namespace zinnia::simulation::transfer_guarantees_test
