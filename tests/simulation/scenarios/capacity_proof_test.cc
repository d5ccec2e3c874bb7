// A move commits only if its new paths carry the slice's present traffic.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::capacity_proof_test {
namespace {

using ::testing::HasSubstr;

// 20 Mbit/s lead to the hosts from 3 on.
ScenarioOptions create_options() {
  return {.chain = {.bits_per_s = 100'000'000},
          .host_sites = {0, 0, 0, 1, 1, 1},
          .profile = {.wan_delay = 10ms, .wan_bytes_per_s = 2'500'000, .max_flow_count = 10}};
}

// 45 Mbit/s
void start_heavy_traffic(Scenario& scenario) {
  scenario.start_traffic(250us, 1400);
  scenario.run_for(1500ms);
}

// The same for 14 s, in batches whose log fits the narrow link.
void start_batched_traffic(Scenario& scenario) {
  for (Duration delay{}; delay < 14s; delay += 10ms) {
    scenario.environment.schedule_action(
        delay, [&] { scenario.tenants[0].tenant.send_packets(0, 40, 1400); });
  }
  scenario.run_for(1500ms);
}

// A move that commits anyway overflows the ingress queue before this returns.
std::string wait_for_abort(Scenario& scenario) {
  if (scenario.wait_for_move()) {
    scenario.run_for(12s);
    return "the move has committed";
  }
  scenario.run_for(100ms);
  std::string details;
  const auto list = scenario.cluster.controllers[0]->get_reconciler().list_moves();
  for (const proto::MoveView& move : list.moves()) {
    details += move.detail();
  }
  return details;
}

TEST(CapacityProof, AbortsAMoveBehindANarrowLink) {
  Scenario scenario(create_options());
  start_batched_traffic(scenario);
  scenario.request_move({3, 4, 5});
  EXPECT_THAT(wait_for_abort(scenario), HasSubstr("the path from gw0 to s5 carries about "));
  scenario.expect_no_loss(2ms);
}

TEST(CapacityProof, CommitsThatMoveOnceTheTrafficFits) {
  Scenario scenario(create_options());
  start_heavy_traffic(scenario);
  scenario.start_traffic(2ms, 1400);
  scenario.request_move({3, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(2s);
  scenario.expect_no_loss(500ms);
}

TEST(CapacityProof, CommitsAMoveWhoseFormerPathFillsTheSameLink) {
  ScenarioOptions options = create_options();
  options.gateway_sites = {1, 1};
  Scenario scenario(options);
  scenario.start_traffic(750us, 1400);
  scenario.run_for(1500ms);
  scenario.request_move({1, 0, 2});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(500ms);
}

// For 20 s, each gateway of each slice sends `batch_size` times 1.12 Mbit/s.
void schedule_two_way_traffic(Scenario& scenario, size_t batch_size) {
  for (Duration delay{}; delay < 20s; delay += 10ms) {
    scenario.environment.schedule_action(delay, [&scenario, batch_size] {
      for (CheckedTenant& checked : scenario.tenants) {
        checked.tenant.send_packets(0, batch_size, 1400);
        checked.tenant.send_packets(1, batch_size, 1400);
      }
    });
  }
}

void start_two_way_traffic(Scenario& scenario, size_t batch_size) {
  schedule_two_way_traffic(scenario, batch_size);
  scenario.run_for(1500ms);
}

TEST(CapacityProof, AbortsAMoveWhosePathsExceedTheirSharedLink) {
  Scenario scenario(create_options());
  start_two_way_traffic(scenario, 12);
  scenario.request_move({3, 4, 5});
  EXPECT_THAT(wait_for_abort(scenario), HasSubstr(" carries about "));
  scenario.expect_no_loss(2ms);
}

TEST(CapacityProof, CommitsAMoveWhosePathsFitTheirSharedLink) {
  Scenario scenario(create_options());
  start_two_way_traffic(scenario, 7);
  scenario.request_move({3, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(500ms);
}

// No two slices get the same primary, and so they share no path.
proto::OperationRequest make_move_request(Scenario& scenario, size_t slice_index) {
  proto::OperationRequest request;
  request.mutable_move()->set_slice(fmt::format("slice{}", slice_index));
  request.mutable_move()->set_to(scenario.get_host(3 + slice_index).name);
  request.mutable_move()->add_backups(scenario.get_host(3 + (slice_index + 1) % 3).name);
  request.mutable_move()->add_backups(scenario.get_host(3 + (slice_index + 2) % 3).name);
  return request;
}

class SlicesOnASharedLink : public ::testing::Test {
 protected:
  static ScenarioOptions create_two_slices() {
    ScenarioOptions options = create_options();
    options.slice_count = 2;
    return options;
  }

  void move_first_slice(size_t batch_size) {
    start_two_way_traffic(scenario, batch_size);
    scenario.submit_move(make_move_request(scenario, 0));
    ASSERT_TRUE(scenario.wait_for_move());
  }

  Scenario scenario{create_two_slices()};
};

// Either slice fits the link, and both together exceed it by half.
TEST_F(SlicesOnASharedLink, TheSecondMoveAbortsIfBothExceedIt) {
  move_first_slice(7);
  scenario.submit_move(make_move_request(scenario, 1));
  EXPECT_THAT(wait_for_abort(scenario), HasSubstr(" carries about "));
  scenario.expect_no_loss(500ms);
}

// The first slice's last load report before its move may show little of its traffic.
TEST(SlicesOnASharedLinkWithNewTraffic, TheSecondMoveAbortsIfBothExceedIt) {
  for (const Duration traffic_age : {600ms, 900ms, 1500ms}) {
    for (uint64_t seed = 1; seed <= 8; ++seed) {
      SCOPED_TRACE(fmt::format("traffic_age {} ms, seed {}", traffic_age / 1ms, seed));
      ScenarioOptions options = create_options();
      options.seed = seed;
      options.slice_count = 2;
      Scenario scenario(options);
      schedule_two_way_traffic(scenario, 7);
      scenario.run_for(traffic_age);
      scenario.submit_move(make_move_request(scenario, 0));
      ASSERT_TRUE(scenario.wait_for_move());
      scenario.submit_move(make_move_request(scenario, 1));
      EXPECT_FALSE(scenario.wait_for_move());
    }
  }
}

// MOV-70: the padding of all its paths crosses the link of the first slice.
TEST(SlicesOnASharedLinkWithANarrowPath, TheAbortingMoveDelaysPacketsByUnderHalfASecond) {
  for (const uint64_t seed : {6, 9}) {
    ScenarioOptions options = create_options();
    options.seed = seed;
    options.slice_count = 2;
    Scenario scenario(options);
    start_two_way_traffic(scenario, 7);
    scenario.submit_move(make_move_request(scenario, 0));
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.submit_move(make_move_request(scenario, 1));
    scenario.run_for(5s);
    EXPECT_LT(scenario.tenants[0].delivery.get_worst_delay() / 1ms, 500) << "seed " << seed;
  }
}

// The first slice nearly fills the link, so each loss that the padding causes leaves a backlog.
TEST(SlicesOnASharedLinkWithANarrowPath, KnownBugAFailingProofDelaysTheOtherSlice) {
  const auto measure_worst_delay = [](bool has_second_move) {
    ScenarioOptions options = create_options();
    options.slice_count = 2;
    Scenario scenario(options);
    start_two_way_traffic(scenario, 7);
    scenario.submit_move(make_move_request(scenario, 0));
    EXPECT_TRUE(scenario.wait_for_move());
    if (has_second_move) {
      scenario.submit_move(make_move_request(scenario, 1));
    }
    scenario.run_for(10s);
    return scenario.tenants[0].delivery.get_worst_delay();
  };
  const int64_t added_ms = (measure_worst_delay(true) - measure_worst_delay(false)) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(added_ms, 25) << "MOV-1762", "MOV-1762");
}

// Together they would use 90% of the link.
TEST_F(SlicesOnASharedLink, TheSecondMoveAbortsWithoutAMargin) {
  move_first_slice(4);
  scenario.submit_move(make_move_request(scenario, 1));
  EXPECT_THAT(wait_for_abort(scenario), HasSubstr(" carries about "));
}

TEST_F(SlicesOnASharedLink, ConcurrentMovesLoseNothingIfBothExceedIt) {
  start_two_way_traffic(scenario, 7);
  scenario.submit_move(make_move_request(scenario, 0));
  scenario.submit_move(make_move_request(scenario, 1));
  scenario.run_for(18s);
  scenario.expect_no_loss(500ms);
}

TEST_F(SlicesOnASharedLink, TheSecondMoveCommitsIfBothFit) {
  move_first_slice(3);
  scenario.submit_move(make_move_request(scenario, 1));
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(500ms);
}

TEST_F(SlicesOnASharedLink, AnUnverifiedMoveIgnoresTheOtherSlice) {
  move_first_slice(7);
  proto::OperationRequest request = make_move_request(scenario, 1);
  request.mutable_move()->set_allow_unverified(true);
  scenario.submit_move(request);
  EXPECT_TRUE(scenario.wait_for_move());
}

// A slice crosses the link from its vswitch's move until its attachments have followed.
ScenarioOptions create_site_drain_options() {
  ScenarioOptions options = create_options();
  options.slice_count = 3;
  options.chain.mobility = Mobility::kStream;
  options.chain.gateway_indexes = {0, 0};
  options.gateway_sites = {0, 1};
  return options;
}

// Returns the state in which the drain has ended, or STATE_RUNNING after `timeout`.
proto::OperationView::State drain_first_site(Scenario& scenario, Duration timeout) {
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_site("site0");
  request.mutable_drain()->add_to_sites("site1");
  scenario.submit_move(request);
  auto state = proto::OperationView::STATE_RUNNING;
  for (; timeout > 0s && state == proto::OperationView::STATE_RUNNING; timeout -= 500ms) {
    scenario.run_for(500ms);
    const auto list = scenario.cluster.controllers[0]->get_reconciler().list_operations();
    state = list.operations().at(0).state();
  }
  return state;
}

// Each slice uses 45% of the link, until 18.5 s after the request.
TEST(CapacityProof, ASiteDrainFinishesAlthoughItsMovesTogetherExceedTheLink) {
  Scenario scenario(create_site_drain_options());
  start_two_way_traffic(scenario, 4);
  EXPECT_EQ(drain_first_site(scenario, 18s), proto::OperationView::STATE_SUCCEEDED);
  scenario.expect_no_loss(2s);
}

// Its 11 plans take about 5.5 s each, and nearly twice that with serial moves.
TEST(CapacityProof, ASiteDrainWhoseMovesExceedTheLinkAloneFailsInTime) {
  ScenarioOptions options = create_site_drain_options();
  options.profile.wan_bytes_per_s = 200'000;
  Scenario scenario(options);
  for (Duration delay{}; delay < 80s; delay += 20s) {
    scenario.environment.schedule_action(delay, [&] { schedule_two_way_traffic(scenario, 1); });
  }
  scenario.run_for(1500ms);
  EXPECT_EQ(drain_first_site(scenario, 75s), proto::OperationView::STATE_FAILED);
  scenario.run_for(20s);
  scenario.expect_no_loss(2s);
}

TEST(CapacityProof, AbortsAMoveWhoseLogExceedsThePathToABackup) {
  ScenarioOptions options = create_options();
  options.profile.max_flow_count = 1000;
  options.profile.wan_bytes_per_s = 500'000;
  Scenario scenario(options);
  start_heavy_traffic(scenario);
  scenario.request_move({1, 2, 3});
  // Whether enough of the test traffic arrives depends on timing. A stated rate must be the link's.
  EXPECT_THAT(
      wait_for_abort(scenario),
      ::testing::AnyOf(
          HasSubstr("the path from s3 to s5 lost too much of its test traffic to measure a rate"),
          HasSubstr("the path from s3 to s5 carries about 4.0 Mbit/s,")));
  scenario.expect_no_loss(2ms);
}

TEST(CapacityProof, AbortsTheMoveOfAnAttachmentBehindANarrowLink) {
  ScenarioOptions options = create_options();
  options.chain.mobility = Mobility::kStream;
  options.chain.gateway_indexes = {0, 0};
  options.gateway_sites = {0, 1};
  for (const auto& [attachment, path] : {std::pair{"lan", "from gateway gw1 to the vswitch"},
                                         std::pair{"wan", "from the vswitch to gateway gw1"}}) {
    Scenario scenario(options);
    start_heavy_traffic(scenario);
    proto::OperationRequest request;
    request.mutable_move()->set_slice("slice0");
    request.mutable_move()->set_vswitch(attachment);
    request.mutable_move()->set_to("gw1");
    scenario.submit_move(request);
    EXPECT_THAT(wait_for_abort(scenario), HasSubstr(path));
    scenario.expect_no_loss(2ms);
    EXPECT_EQ(scenario.get_counter("datagrams_dropped_at_bottlenecks"), 0);
  }
}

TEST(CapacityProof, DoesNotDelayARepair) {
  ScenarioOptions options = create_options();
  options.host_sites.push_back(0);
  Scenario scenario(options);
  start_heavy_traffic(scenario);
  scenario.request_move({3, 4, 5});
  scenario.run_for(500ms);
  scenario.crash_processes(scenario.list_hosts({2}));
  scenario.run_for(600ms);
  EXPECT_THAT(scenario.get_vswitch_view().backups(),
              ::testing::Contains(scenario.get_host(6).name));
  EXPECT_FALSE(scenario.wait_for_move());
  scenario.expect_no_loss(50ms);
}

}  // namespace
}  // namespace zinnia::simulation::capacity_proof_test
