// The checkers can fail, and excuse no more than the promises do.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::checker_test {
namespace {

using ::testing::Contains;
using ::testing::Key;

// Delivers a packet from `lan` that the cluster did not deliver.
void forge_delivery(Scenario& scenario, size_t sequence, size_t receiving_slice_index = 0) {
  ByteVector record;
  append_frame_record({}, {.sequence = static_cast<uint32_t>(sequence)},
                      scenario.tenants[0].tenant.get_packets(0)[sequence].size, record);
  scenario.cluster.notify_observers(
      &Observer::handle_egress, scenario.cluster.slices[receiving_slice_index].get_attachment_id(1),
      Bytes(record).subspan(kRecordHeaderSize));
}

void forge_gap(Scenario& scenario) {
  Tenant& tenant = scenario.tenants[0].tenant;
  tenant.send_packets(0, 2);
  forge_delivery(scenario, tenant.get_packets(0).size() - 1);
}

TEST(Checkers, ReportADuplicateWithAnotherTranslation) {
  Scenario scenario;
  forge_delivery(scenario, 0);
  EXPECT_THAT(scenario.environment.get_violations(),
              ::testing::ElementsAre(Key("P1.translation_change"), Key("P2.duplication")));
}

TEST(Checkers, ReportAPacketInAnotherSlice) {
  Scenario scenario({.slice_count = 2});
  forge_delivery(scenario, 0, 1);
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P4.cross_tenant")));
}

TEST(Checkers, ExcuseNoLossAfterOneCrashAndOnePause) {
  Scenario scenario;
  // Host 5 holds no replica.
  scenario.crash_processes(scenario.list_hosts({0, 5}));
  scenario.start_fault(create_pause(scenario.get_host(1)), 1s);
  forge_gap(scenario);
  scenario.cluster.notify_observers(&Observer::handle_state_loss, scenario.cluster.slices[0], 0);
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P2.packet_loss")));
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P1.state_lost")));
}

TEST(Checkers, EndAGatewaysFaultWindowAtTheNextDelivery) {
  Scenario scenario;
  scenario.crash_processes({&scenario.get_gateway(1)}, 100ms);
  scenario.start_traffic(10ms);
  scenario.run_for(5s);
  EXPECT_THAT(scenario.environment.get_violations(), ::testing::IsEmpty());
  EXPECT_GT(scenario.get_counter("packets.lost_in_fault_window"), 0);
  forge_gap(scenario);
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P2.packet_loss")));
}

TEST(Checkers, EndAGatewaysFaultWindowAtTheNextDeliveryThroughARouter) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {}); }});
  MeshTenant& tenant = scenario.mesh_tenants[0];
  scenario.crash_processes({tenant.get_slice().gateways[1]}, 100ms);
  tenant.start_flow(0, 1, kMinFrameSize, 10ms, 5s);
  scenario.run_for(6s);
  EXPECT_THAT(scenario.environment.get_violations(), ::testing::IsEmpty());
  tenant.send_packet(0, 1, kMinFrameSize);
  tenant.send_packet(0, 1, kMinFrameSize);
  ByteVector record;
  append_frame_record({}, {.sequence = tenant.get_flow(0, 1).sent_count - 1}, kMinFrameSize,
                      record);
  scenario.cluster.notify_observers(&Observer::handle_egress,
                                    tenant.get_slice().get_attachment_id(1),
                                    Bytes(record).subspan(kRecordHeaderSize));
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P2.packet_loss")));
}

TEST(Checkers, ExcuseNoLossFromTheBacklogOfASurvivingGateway) {
  Scenario scenario({.chain = {.mobility = Mobility::kStream}});
  for (const size_t side : {0, 1}) {
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(side)), 1s);
  }
  scenario.start_traffic(200us, 1400);
  scenario.run_for(400ms);
  scenario.stop_traffic();
  scenario.crash_processes({&scenario.get_gateway(1)});
  scenario.run_for(400ms);
  EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 1);
  forge_delivery(scenario, scenario.tenants[0].tenant.get_packets(0).size() - 1);
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P2.packet_loss")));
}

// gw0 reaches the vswitch only through a relay in site 2.
TEST(Checkers, ExcuseTheLossAtATakeoverOfPacketsThatTookADetour) {
  Scenario scenario({.chain = {.mobility = Mobility::kStream},
                     .host_sites = {0, 0, 0, 2},
                     .gateway_sites = {1, 0},
                     .controller_site = 2});
  scenario.start_traffic(500us);
  scenario.run_for(2s);
  scenario.cut_paths({&scenario.get_gateway(0)}, scenario.list_hosts({0, 1, 2}), 3s);
  scenario.run_for(1s);
  ASSERT_EQ(scenario.get_counter("gateway_takeovers"), 0);
  scenario.crash_processes({&scenario.get_gateway(1)}, 3s);
  scenario.run_for(1500ms);
  EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 1);
  scenario.expect_no_violation();
}

TEST(Checkers, ReportAnAttachmentMoveThatCommitsAtItsSource) {
  Scenario scenario({.chain = {.mobility = Mobility::kStream}});
  scenario.request_move({3});
  ASSERT_TRUE(scenario.run_until([&] { return scenario.cluster.views.is_consecutive(); }, 1s));
  proto::MoveView move;
  move.set_slice("slice0");
  move.set_vswitch("lan");
  move.set_is_attachment(true);
  move.set_target("gw1");
  move.set_state(proto::MoveView::STATE_COMMITTED);
  scenario.cluster.notify_observers(&Observer::handle_move_change, proto::MoveView(), move);
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("P5.move_outcome")));
}

// Returns whether a committed move of `vswitch_name` to a switch outside its set is a violation.
bool is_forged_move_reported(const std::string& vswitch_name) {
  Scenario scenario;
  scenario.request_move({3});
  EXPECT_TRUE(scenario.run_until([&] { return scenario.cluster.views.is_consecutive(); }, 1s));
  proto::MoveView move;
  move.set_slice("slice0");
  move.set_vswitch(vswitch_name);
  move.set_target(scenario.get_host(5).name);
  move.set_state(proto::MoveView::STATE_COMMITTED);
  scenario.cluster.notify_observers(&Observer::handle_move_change, proto::MoveView(), move);
  scenario.run_for(100ms);
  return scenario.environment.get_violations().contains("P5.move_outcome");
}

TEST(Checkers, ReportAMoveThatCommitsWithoutItsTarget) {
  EXPECT_TRUE(is_forged_move_reported("v0"));
  // Its name before an update removed `sharding`.
  EXPECT_TRUE(is_forged_move_reported("v0:0"));
}

TEST(Checkers, ReportAMoveWhoseVSwitchIsMissingWithoutAMerge) {
  EXPECT_TRUE(is_forged_move_reported("v0:1"));
  EXPECT_TRUE(is_forged_move_reported("v1"));
}

TEST(Checkers, CountASecondLossOnlyBeforeProtectionReturns) {
  for (const bool has_controllers : {false, true}) {
    Scenario scenario;
    if (!has_controllers) {
      scenario.isolate_controllers(20s);
    }
    scenario.crash_processes(scenario.list_hosts({1}), 10ms);
    scenario.run_for(has_controllers ? 4s : 10s);
    scenario.crash_processes(scenario.list_hosts({0}));
    EXPECT_EQ(scenario.tenants[0].protection.has_double_fault(), !has_controllers);
  }
}

TEST(Checkers, CountTheLossOfAMovesSourceOnlyUntilTheMoveCommits) {
  for (const bool is_target_cut_off : {false, true}) {
    Scenario scenario({.chain = {.backup_count = 1}, .host_sites = {0, 0, 1, 0}});
    scenario.environment.profile.wan_delay = 30ms;
    const uint64_t epoch = scenario.get_vswitch_view().epoch();
    scenario.request_move({2, 1});
    while (scenario.get_vswitch_view().epoch() == epoch && scenario.environment.get_time() < 60s) {
      scenario.run_for(100us);
    }
    if (is_target_cut_off) {
      scenario.start_fault(create_pause(scenario.get_host(2)), 1s);
    }
    scenario.run_for(250ms);
    scenario.crash_processes(scenario.list_hosts({1}));
    scenario.crash_processes(scenario.list_hosts({0}));
    EXPECT_EQ(scenario.tenants[0].protection.has_double_fault(0), is_target_cut_off);
  }
}

TEST(Checkers, ReportAStallThatNoInjectedFaultExplains) {
  Scenario scenario;
  scenario.start_traffic(10ms);
  scenario.isolate_controllers(10s);
  scenario.environment.profile.loss_probability = 1;
  scenario.run_for(5s);
  EXPECT_THAT(scenario.environment.get_violations(), Contains(Key("liveness")));
}

TEST(Checkers, ExcuseAnOverflowOnlyOfAQueueOfTheStatedSize) {
  for (const uint64_t rate_factor : {1, 2}) {
    Scenario scenario;
    // Only the checker sees this change of the contract.
    proto::SliceLimits& limits = *scenario.cluster.slices[0].spec.mutable_limits();
    limits.set_bits_per_s(limits.bits_per_s() * rate_factor);
    scenario.cut_paths({&scenario.get_gateway(0)}, scenario.list_hosts({0, 1, 2, 3, 4, 5}), 1s);
    scenario.start_traffic(200us, 1400);
    scenario.run_for(900ms);
    EXPECT_GT(scenario.get_counter("packets.ingress_overflow"), 0);
    EXPECT_EQ(scenario.environment.get_violations().contains("P2.early_overflow"), rate_factor > 1);
  }
}

}  // namespace
}  // namespace zinnia::simulation::checker_test
