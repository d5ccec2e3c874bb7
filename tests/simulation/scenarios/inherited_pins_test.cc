// After a change of its term, a primary pins only the input that its edits need.

#include "base/failover_timeouts.h"
#include "failover/replica.h"
#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::inherited_pins_test {
namespace {

// Attachment 3 of the first router is idle, and the only one on gateway 1. Backups are remote.
ScenarioOptions create_options(size_t router_count) {
  return {
      .chain = {.bits_per_s = 400'000'000},
      .edit_spec =
          [=](proto::SliceSpec& spec) { set_mesh_topology(spec, {router_count, {0, 0, 0, 1}}); },
      .host_sites = {0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1}};
}

// Sends `packet_count` packets at once on two flows. The overloaded routers then log edits.
void send_bursts(Scenario& scenario, int packet_count) {
  scenario.mesh_tenants[0].start_flow(0, 2, 9000, 1us, packet_count * 1us);
  scenario.mesh_tenants[0].start_flow(1, 0, 9000, 1us, packet_count * 1us);
}

// Returns `wait_time` after the host with `expected_host_index` has started a later term.
void pause_primary(Scenario& scenario, Duration wait_time, size_t expected_host_index) {
  scenario.start_fault(create_pause(scenario.get_host(0)), 100ms);
  const auto has_started_term = [&] {
    const auto view = scenario.get_vswitch_view();
    return view.term() > 1 && view.primary() == scenario.get_host(expected_host_index).name;
  };
  EXPECT_TRUE(scenario.run_until(has_started_term, 700ms));
  scenario.run_for(wait_time);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(expected_host_index).name);
  EXPECT_GT(scenario.get_vswitch_view().term(), 1);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_DEGRADED);
}

// The local backup is elected. The remote one would need seconds for the literals of the backlog.
TEST(InheritedPins, RingIsProtectedOnceItsBacklogIsDelivered) {
  ScenarioOptions options = create_options(3);
  options.host_sites[1] = 0;
  Scenario scenario(options);
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(0)), 1s);
  for (int index = 0; index < 5; ++index) {
    send_bursts(scenario, 100);
    scenario.run_for(100ms);
  }
  scenario.run_for(100ms);
  scenario.environment.profile.wan_bytes_per_s = 1'000'000;
  pause_primary(scenario, 250ms, 1);
  scenario.run_for(1s);
  ASSERT_EQ(scenario.mesh_tenants[0].get_pending_byte_count(), 0);
  EXPECT_EQ(scenario.get_vswitch_view().detail(), "");
  scenario.expect_no_violation();
}

TEST(InheritedPins, KeepTheInputForASuccessor) {
  Scenario scenario(create_options(1));
  send_bursts(scenario, 40);
  scenario.run_for(20ms);
  scenario.environment.profile.wan_bytes_per_s = 1'000'000;
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(0)), 2s);
  scenario.mesh_tenants[0].start_flow(0, 2, 9000, 200us, 40ms);
  scenario.run_for(100ms);
  // The elected backup does not reach gateway 1, and returns the role before it has the outputs.
  scenario.cut_paths(scenario.list_hosts({1, 2}), {scenario.cluster.switches[1].get()}, 700ms);
  pause_primary(scenario, kFreeingTimeout + 20ms, 0);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

// The successor's backup is distant, so its outputs are still unsettled when it replaces the
// provisional pins. Each output has the size of its input.
TEST(InheritedPins, KeepTheInputOfEveryUnsettledOutput) {
  Scenario scenario({.chain = {.vswitch_count = 2, .bits_per_s = 400'000'000},
                     .host_sites = {0, 0, 0, 0, 0, 0, 1},
                     .profile = {.wan_delay = 20ms}});
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 2s);
  scenario.tenants[0].tenant.send_packets(0, 2000, 1400);
  scenario.run_for(40ms);
  const Replica& sender = *scenario.get_host(0).find_replica(scenario.get_vswitch_view(0).id());
  const EndpointId id = scenario.get_vswitch_view(1).id();
  // A repair's learner would unsettle the outputs that the backup already has.
  scenario.isolate_controllers(1100ms);
  scenario.crash_processes(scenario.list_hosts({4}));
  Duration unsettled_duration{};
  for (Duration time{}; time < 1s; time += 1ms) {
    scenario.run_for(1ms);
    for (const size_t host_index : {5, 6}) {
      if (const PrimaryTerm* term = scenario.get_host(host_index).find_replica(id)->get_term()) {
        const Primary& primary = term->get_primary();
        const uint64_t retained_size =
            primary.get_ports()[0]->get_receiver().get_cursor() -
            sender.get_log().get_state().get_links()[1].outputs->get_begin();
        // The count includes the few probes of the opposite direction.
        ASSERT_GE(retained_size + 1024, primary.count_unsettled_bytes())
            << "after " << time / 1ms << " ms";
        unsettled_duration += primary.count_unsettled_bytes() != 0 ? 1ms : 0ms;
      }
    }
  }
  EXPECT_GE(unsettled_duration, 2 * kFreeingTimeout);
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::inherited_pins_test
