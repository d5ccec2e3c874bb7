// Splits and merges under traffic.

#include <fmt/format.h>

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation::bucket_transfer_test {
namespace {

using proto::TransferState;

void add_nat(proto::VSwitchSpec& vswitch) {
  vswitch.mutable_functions()->DeleteSubrange(3, vswitch.functions_size() - 3);
  add_function(vswitch,
               "nat { pool: '203.0.113.0/28' separate_vlans: true timeouts { udp_s: 86400 } }");
  add_static_mappings(*vswitch.mutable_functions(3)->mutable_nat());
}

// The last vswitch has a NAT, and may be split.
ScenarioOptions create_options(size_t vswitch_count = 1) {
  const auto edit_spec = [](proto::SliceSpec& spec) {
    add_nat(*spec.mutable_vswitches()->rbegin());
    allow_resharding(*spec.mutable_vswitches()->rbegin());
  };
  return {.chain = {.vswitch_count = vswitch_count},
          .edit_spec = edit_spec,
          .host_sites = std::vector<size_t>(8),
          .profile = {.has_parallel_routes = true}};
}

void request_shards(Scenario& scenario, uint32_t shard_count) {
  const std::string& name = scenario.cluster.slices[0].spec.vswitches().rbegin()->name();
  scenario.submit_move(build_resharding(scenario.get_slice_view(), name, shard_count));
}

bool change_shards(Scenario& scenario, uint32_t shard_count) {
  request_shards(scenario, shard_count);
  return scenario.wait_for_move();
}

// Returns the first switch whose log has `stage` in the shard `shard_index`, or null after 2 s.
SimulatedSwitch* wait_for_stage(Scenario& scenario, uint32_t shard_index,
                                TransferState::Stage stage) {
  for (const Time deadline = scenario.environment.get_time() + 2s;
       scenario.environment.get_time() < deadline; scenario.run_for(10us)) {
    for (const proto::VSwitchView& shard : scenario.get_slice_view().vswitches()) {
      SimulatedSwitch& host = scenario.cluster.get_switch(shard.primary());
      const Replica* replica = host.find_replica(shard.id());
      if (replica != nullptr && shard.name().ends_with(fmt::format(":{}", shard_index)) &&
          replica->get_log().get_state().get_metadata().transfer.stage() >= stage) {
        return &host;
      }
    }
  }
  return nullptr;
}

class BucketTransferSize : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(FlowCounts, BucketTransferSize, ::testing::Values(100, 30'000));

TEST_P(BucketTransferSize, DelaysNoPacketForMoreThanAFewRoundTrips) {
  ScenarioOptions options = create_options(2);
  options.profile.max_flow_count = GetParam();
  Scenario scenario(options);
  scenario.start_traffic(20us, kMinFrameSize);
  ASSERT_TRUE(scenario.run_until(
      [&] { return scenario.tenants[0].tenant.get_flows().size() >= GetParam(); }, 5s));
  for (const uint32_t shard_count : {2, 4, 1}) {
    EXPECT_TRUE(change_shards(scenario, shard_count));
  }
  scenario.expect_no_loss(3ms);
}

TEST(BucketTransfer, SplitsAVSwitchThatWasCreatedWithoutSharding) {
  ScenarioOptions options = create_options(2);
  // The tenant then expects order only within each flow.
  options.edit_spec = [](proto::SliceSpec& spec) {
    allow_resharding(*spec.mutable_vswitches(0));
    add_nat(*spec.mutable_vswitches(1));
  };
  Scenario scenario(options);
  scenario.start_traffic(100us);
  Slice& slice = scenario.cluster.slices[0];
  const auto apply_spec = [&] {
    proto::SliceSpec spec = slice.spec;
    apply_defaults(spec);
    slice.submitted_specs[1] = {spec.SerializeAsString()};
    scenario.cluster.controllers[0]->submit_request(
        ApplySliceRequest{spec},
        [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
    scenario.run_for(100ms);
  };
  for (int round = 0; round < 2; ++round) {
    allow_resharding(*slice.spec.mutable_vswitches(1));
    apply_spec();
    EXPECT_TRUE(change_shards(scenario, 3));
    EXPECT_TRUE(change_shards(scenario, 1));
    slice.spec.mutable_vswitches(1)->clear_sharding();
    apply_spec();
    scenario.request_move({static_cast<size_t>(round)}, 1);
    EXPECT_TRUE(scenario.wait_for_move());
  }
  scenario.expect_no_loss(3ms);
}

// One end, and its stage in a split or a merge between the shards 0 and 1.
struct FaultPoint {
  bool is_source;
  TransferState::Stage stage;
};

using StartFault = std::function<void(Scenario&, SimulatedSwitch& primary)>;

// Starts the fault in each stage of a split and of a merge, before and after that stage commits.
void run_stage_sweep(const StartFault& start_fault, Duration max_delay, bool must_commit = true) {
  constexpr auto kPoints = std::to_array<FaultPoint>({{true, TransferState::STAGE_COPYING},
                                                      {false, TransferState::STAGE_READY},
                                                      {true, TransferState::STAGE_CUT_OVER},
                                                      {false, TransferState::STAGE_CUT_OVER},
                                                      {true, TransferState::STAGE_FORWARDING},
                                                      {false, TransferState::STAGE_FINISHED},
                                                      {true, TransferState::STAGE_FINISHED}});
  for (size_t index = 0; index < 4 * kPoints.size() && !::testing::Test::HasFailure(); ++index) {
    const auto [is_source, stage] = kPoints[index / 4];
    const bool is_merge = index % 2 == 1;
    const Duration offset = index % 4 < 2 ? 0us : 150us;
    SCOPED_TRACE(fmt::format("merge {}, source {}, {} us after {}", is_merge, is_source,
                             offset / 1us, TransferState::Stage_Name(stage)));
    Scenario scenario(create_options(2));
    ASSERT_TRUE(!is_merge || change_shards(scenario, 2));
    scenario.run_for(50ms);
    scenario.start_traffic(50us);
    const uint64_t former_count = scenario.get_counter("transfers.committed");
    request_shards(scenario, is_merge ? 1 : 2);
    SimulatedSwitch* primary = wait_for_stage(scenario, is_source == is_merge ? 1 : 0, stage);
    ASSERT_NE(primary, nullptr);
    scenario.run_for(offset);
    start_fault(scenario, *primary);
    scenario.run_for(50ms);
    scenario.start_traffic(2ms);
    scenario.run_for(1s);
    scenario.expect_no_loss(max_delay);
    if (must_commit || stage >= TransferState::STAGE_CUT_OVER) {
      EXPECT_EQ(scenario.get_counter("transfers.committed"), former_count + 1);
      EXPECT_EQ(scenario.get_slice_view().vswitches_size(), is_merge ? 2 : 3);
    }
  }
}

TEST(BucketTransferStage, CrashWithoutControllers) {
  run_stage_sweep(
      [](Scenario& scenario, SimulatedSwitch& primary) {
        scenario.crash_processes({&primary}, 900ms);
        scenario.isolate_controllers(900ms);
      },
      250ms);
}

TEST(BucketTransferStage, Isolation) {
  run_stage_sweep([](Scenario& scenario,
                     SimulatedSwitch& primary) { scenario.isolate_processes({&primary}, 800ms); },
                  250ms);
}

TEST(BucketTransferStage, Pause) {
  run_stage_sweep(
      [](Scenario& scenario, SimulatedSwitch& primary) {
        scenario.start_fault(create_pause(primary), 800ms);
      },
      250ms);
}

TEST(BucketTransferStage, CrashOfTheNeighbor) {
  run_stage_sweep(
      [](Scenario& scenario, SimulatedSwitch&) {
        scenario.crash_processes(scenario.list_hosts({0}), 900ms);
      },
      250ms);
}

TEST(BucketTransferStage, Cancellation) {
  run_stage_sweep([](Scenario& scenario, SimulatedSwitch&) { scenario.cancel_move(); }, 3ms,
                  /*must_commit=*/false);
}

TEST(BucketTransfer, FinishesAScanThatTakesLongerThanTheSourceStaysOnOneSwitch) {
  ScenarioOptions options = create_options();
  options.profile.max_flow_count = 20'000;
  Scenario scenario(options);
  scenario.start_traffic(20us, kMinFrameSize);
  scenario.run_for(1s);
  scenario.start_traffic(500us);
  proto::OperationRequest request = build_resharding(scenario.get_slice_view(), "v0", 2);
  request.set_copy_bytes_per_s(1'000'000);
  scenario.submit_move(request);
  size_t move_count = 0;
  for (; move_count < 50 && scenario.get_counter("reshardings.splits") == 0; ++move_count) {
    scenario.request_move({move_count % 8});
    scenario.run_for(100ms);
  }
  EXPECT_GT(move_count, 5);
  EXPECT_LT(move_count, 50);
  scenario.expect_no_loss(3ms);
}

// The packets of a merge's target wait while it applies what has accumulated in its link.
TEST(BucketTransfer, QueuesFewEntriesForABusyTarget) {
  ScenarioOptions options = create_options();
  options.profile.max_flow_count = 20'000;
  Scenario scenario(options);
  scenario.start_traffic(20us, kMinFrameSize);
  scenario.run_for(1s);
  scenario.stop_traffic();
  ASSERT_TRUE(change_shards(scenario, 2));
  request_shards(scenario, 1);
  SimulatedSwitch* source = wait_for_stage(scenario, 1, TransferState::STAGE_COPYING);
  ASSERT_NE(source, nullptr);
  SimulatedSwitch& target = scenario.cluster.get_switch(scenario.get_vswitch_view(0).primary());
  ASSERT_NE(source, &target);
  scenario.start_fault(create_pause(target), 5ms);
  scenario.run_for(4ms);
  uint64_t queued_byte_count = 0;
  for (const auto& link :
       source->find_replica(scenario.get_vswitch_view(1).id())->get_log().get_state().get_links()) {
    queued_byte_count += link.outputs->get_end() - link.outputs->get_begin();
  }
  EXPECT_THAT(queued_byte_count,
              ::testing::AllOf(::testing::Gt(64 << 10), ::testing::Lt(256 << 10)));
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(3ms);
}

TEST(BucketTransfer, CountsNoFlowTwiceTowardTheLimit) {
  ScenarioOptions options = create_options();
  options.profile.max_flow_count = 9400;
  options.edit_spec = [edit_spec = options.edit_spec](proto::SliceSpec& spec) {
    edit_spec(spec);
    spec.mutable_limits()->set_flows(10000);
  };
  Scenario scenario(options);
  scenario.start_traffic(200us, kMinFrameSize);
  const Tenant& tenant = scenario.tenants[0].tenant;
  ASSERT_TRUE(scenario.run_until([&] { return tenant.get_flows().size() >= 8000; }, 10s));
  for (const uint32_t shard_count : {2, 1, 2, 1}) {
    EXPECT_TRUE(change_shards(scenario, shard_count));
  }
  EXPECT_LT(tenant.get_flows().size(), options.profile.max_flow_count);
  scenario.expect_no_loss(3ms);
}

TEST(BucketTransfer, ForwardsForAGatewayThatNoControllerReaches) {
  Scenario scenario(create_options());
  scenario.start_traffic(100us);
  request_shards(scenario, 2);
  ASSERT_NE(wait_for_stage(scenario, 0, TransferState::STAGE_COPYING), nullptr);
  scenario.cut_paths({&scenario.get_gateway(0)}, scenario.cluster.list_controllers(), 1s);
  scenario.run_for(900ms);
  EXPECT_EQ(scenario.get_counter("transfers.committed"), 1);
  EXPECT_EQ(scenario.get_counter("reshardings.splits"), 0);
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(3ms);
}

TEST(BucketTransfer, FinishesBehindAReceiverWithALastingBacklog) {
  Scenario scenario(create_options());
  scenario.start_fault(create_slow_reader(scenario.get_gateway(1)), 6s);
  // 1.25 times what the tenant reads.
  scenario.start_traffic(1200us, 1500);
  scenario.run_for(2s);
  request_shards(scenario, 2);
  EXPECT_TRUE(
      scenario.run_until([&] { return scenario.get_counter("reshardings.splits") == 1; }, 3s));
  scenario.expect_no_loss(2s);
}

TEST(BucketTransfer, ABlockedReceiverDelaysTheCutOverAndNotTheOtherDirection) {
  Scenario scenario(create_options());
  scenario.start_traffic(1ms, kMinFrameSize);
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 3s);
  request_shards(scenario, 2);
  const DeliveryChecker& delivery = scenario.tenants[0].delivery;
  EXPECT_FALSE(scenario.run_until(
      [&] {
        return delivery.find_stall_start(1).value_or(kNever) <
               scenario.environment.get_time() - 30ms;
      },
      2900ms));
  EXPECT_EQ(scenario.get_counter("transfers.committed"), 0);
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_loss(4s);
}

// MOV-1770. The target has no traffic and no controller, so only the source can tell it.
TEST(BucketTransfer, TheTargetLearnsOfARestartedGatewayBeforeTheCutOver) {
  Scenario scenario(create_options());
  scenario.start_traffic(1ms, kMinFrameSize);
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(0)), 1500ms);
  request_shards(scenario, 2);
  ASSERT_NE(wait_for_stage(scenario, 0, TransferState::STAGE_READY), nullptr);
  scenario.run_for(300ms);
  scenario.cut_paths({&scenario.cluster.get_switch(scenario.get_vswitch_view(1).primary())},
                     scenario.cluster.list_controllers(), 5s);
  scenario.crash_processes({&scenario.get_gateway(1)}, 50ms);
  scenario.run_for(1s);
  ASSERT_NE(wait_for_stage(scenario, 0, TransferState::STAGE_CUT_OVER), nullptr);
  scenario.run_for(4s);
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_violation();
}

// Each host of `lan` sends to the static mapping of each host.
class HairpinTenant : public Observer {
 public:
  static constexpr uint32_t kFlowCount = Tenant::kHostCount * Tenant::kHostCount;

  explicit HairpinTenant(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void send_packets(Duration duration) {
    const Slice& slice = cluster_.slices[0];
    for (; duration > 0ms; duration -= 100us) {
      ByteVector records;
      for (uint32_t flow = 0; flow < kFlowCount; ++flow) {
        append_frame_record({0x0a000001 + flow % Tenant::kHostCount, 0xcb007101, 7000,
                             static_cast<uint16_t>(100 + flow / Tenant::kHostCount)},
                            {0, 0, sent_count++}, kMinFrameSize, records);
      }
      slice.gateways[0]->send_ingress(slice.get_attachment_id(0), records);
      cluster_.environment.run_for(100us);
    }
  }

  uint32_t sent_count = 0;
  uint32_t ordered_count = 0;

 private:
  void handle_egress(EndpointId, Bytes frame) override {
    const uint32_t sequence = read_tag(frame).sequence;
    ordered_count += sequence / kFlowCount == received_counts_[sequence % kFlowCount]++ ? 1 : 0;
  }

  Cluster& cluster_;
  std::array<uint32_t, kFlowCount> received_counts_{};
};

// The scenario's checkers know no hairpinned packets, so only the tenant's count decides.
TEST(BucketTransfer, KeepsHairpinnedPacketsInOrder) {
  ScenarioOptions options = create_options();
  options.edit_spec = [edit_spec = options.edit_spec](proto::SliceSpec& spec) {
    edit_spec(spec);
    spec.mutable_vswitches(0)->mutable_functions()->DeleteSubrange(0, 3);
  };
  options.chain.bits_per_s = 1'000'000'000;
  options.profile.jitter = 500us;
  Scenario scenario(options);
  scenario.run_for(50ms);
  HairpinTenant tenant(scenario.cluster);
  for (const int shard_count : {2, 3, 1}) {
    const uint64_t former_count =
        scenario.get_counter("reshardings.splits") + scenario.get_counter("reshardings.merges");
    request_shards(scenario, shard_count);
    for (int count = 0; count < 200 && scenario.get_counter("reshardings.splits") +
                                               scenario.get_counter("reshardings.merges") ==
                                           former_count;
         ++count) {
      tenant.send_packets(10ms);
    }
    EXPECT_EQ(scenario.get_slice_view().vswitches_size(), shard_count);
  }
  scenario.run_for(100ms);
  EXPECT_EQ(tenant.ordered_count, tenant.sent_count);
}

}  // namespace
}  // namespace zinnia::simulation::bucket_transfer_test
