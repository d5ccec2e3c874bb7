// An update that ends a link loses no packet that a gateway has accepted.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation::link_closure_test {
namespace {

void set_topology(bool has_standbys, proto::SliceSpec& spec) {
  set_mesh_topology(spec, {});
  for (int index = 0; has_standbys && index < spec.attachments_size(); ++index) {
    proto::AttachmentSpec& attachment = *spec.mutable_attachments(index);
    attachment.add_gateways(attachment.gateway());
    attachment.add_gateways(attachment.gateway() == "gw0" ? "gw1" : "gw0");
    attachment.clear_gateway();
  }
}

// A router between three attachments, with its backups in another site.
class MeshUpdate : public ::testing::Test {
 protected:
  explicit MeshUpdate(Duration wan_delay, uint64_t seed = ScenarioOptions().seed,
                      bool has_standbys = false)
      : scenario(
            {.seed = seed,
             .chain = {.bits_per_s = 4'000'000'000},
             .edit_spec = std::bind_front(set_topology, has_standbys),
             .host_sites = {0, 1, 1, 0},
             .profile = {
                 .datagram_size = 8972, .wan_delay = wan_delay, .wan_bytes_per_s = 8'000'000}}) {}

  void submit_spec(bool allows_packet_loss = false) {
    apply_defaults(spec);
    scenario.cluster.slices[0].submitted_specs[scenario.cluster.allocate_id()] = {
        spec.SerializeAsString()};
    status.reset();
    scenario.cluster.controllers[0]->submit_request(
        ApplySliceRequest{.spec = spec, .allows_packet_loss = allows_packet_loss},
        [this](const ApiResponse& response) { status = response.status; });
  }

  absl::Status apply_spec(bool allows_packet_loss = false) {
    submit_spec(allows_packet_loss);
    scenario.run_until([&] { return status.has_value(); }, 10s);
    return status.value_or(absl::DeadlineExceededError("the request has no response"));
  }

  void swap_ports() {
    spec.mutable_links(0)->mutable_to()->swap(*spec.mutable_links(2)->mutable_to());
  }

  void expect_flow_delivered(size_t source, size_t destination, size_t min_count) {
    const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(source, destination);
    EXPECT_GE(flow.sent_count, min_count);
    EXPECT_EQ(flow.delivered_count, flow.sent_count) << source << " to " << destination;
  }

  Scenario scenario;
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  std::optional<absl::Status> status;
};

// The router has committed packets of attachment 0, which attachment 1 has yet
// to read.
class LinkClosure : public MeshUpdate {
 protected:
  static constexpr size_t kPacketCount = 900;

  LinkClosure() : MeshUpdate(50ms) {
    // The first packets of a link cause a checkpoint, and are logged literally.
    scenario.mesh_tenants[0].probe_flows(true);
    scenario.run_for(1s);
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 50s);
    // The burst ends before its first commit, so the port has no queue that would cause literals.
    scenario.mesh_tenants[0].start_flow(0, 1, 9000, 100us, kPacketCount * 100us);
    scenario.run_for(2s);
  }

  void expect_no_loss_in_failover() {
    scenario.run_for(100ms);
    scenario.crash_processes(scenario.list_hosts({0}));
    scenario.run_for(60s);
    expect_flow_delivered(0, 1, kPacketCount);
  }
};

TEST_F(LinkClosure, PrecedesAChangeOfTheGateway) {
  spec.mutable_attachments(0)->set_gateway(scenario.get_gateway(1).name);
  ASSERT_EQ(apply_spec(), absl::OkStatus());
  expect_no_loss_in_failover();
}

// The packets exceed what the link to the backups carries.
TEST_F(LinkClosure, DoesNotApplyToTheNewGateway) {
  spec.mutable_attachments(2)->set_gateway(scenario.get_gateway(0).name);
  scenario.run_for(50s);
  ASSERT_EQ(apply_spec(), absl::OkStatus());
  scenario.cluster.slices[0].gateways[2] = &scenario.get_gateway(0);
  scenario.run_for(500ms);
  scenario.mesh_tenants[0].send_packet(2, 1, 9000);
  scenario.run_for(500ms);
  scenario.mesh_tenants[0].start_flow(2, 1, 9000, 300us, 1s);
  scenario.run_for(1500ms);
  const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(2, 1);
  EXPECT_GT(flow.sent_count, 3000);
  EXPECT_EQ(flow.delivered_count, flow.sent_count);
}

TEST_F(LinkClosure, PrecedesAChangeOfALinksEnd) {
  swap_ports();
  ASSERT_EQ(apply_spec(), absl::OkStatus());
  expect_no_loss_in_failover();
}

TEST_F(LinkClosure, ContinuesAfterItsRequestHasTimedOut) {
  scenario.environment.profile.wan_bytes_per_s = 1'500'000;
  swap_ports();
  EXPECT_THAT(apply_spec().ToString(), ::testing::HasSubstr("is still copying"));
  for (int attempt_count = 1; !apply_spec().ok(); ++attempt_count) {
    ASSERT_LT(attempt_count, 4);
  }
  expect_no_loss_in_failover();
}

TEST_F(LinkClosure, ContinuesAtTheSuccessorOfACrashedPrimary) {
  // The controllers lose the primary before its backups do, as when its process is killed.
  scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 10s);
  scenario.run_for(5s);
  spec.mutable_attachments(0)->set_gateway(scenario.get_gateway(1).name);
  scenario.environment.schedule_action(
      300ms, [this] { scenario.crash_processes(scenario.list_hosts({0})); });
  ASSERT_EQ(apply_spec(), absl::OkStatus());
  scenario.run_for(60s);
  expect_flow_delivered(0, 1, kPacketCount);
}

TEST_F(LinkClosure, RefusesToDiscardThePacketsOfABlockedReader) {
  spec.mutable_attachments(1)->set_gateway(scenario.get_gateway(0).name);
  EXPECT_THAT(apply_spec().ToString(), ::testing::HasSubstr("--allow-packet-loss"));
  scenario.run_for(60s);
  expect_flow_delivered(0, 1, kPacketCount);
}

TEST_F(LinkClosure, DiscardsThemOnRequest) {
  spec.mutable_attachments(1)->set_gateway(scenario.get_gateway(0).name);
  EXPECT_EQ(apply_spec(/*allows_packet_loss=*/true), absl::OkStatus());
}

TEST_F(LinkClosure, WaitsForTheIngressThatACutPathDelays) {
  scenario.cut_paths({&scenario.get_gateway(0)}, scenario.list_hosts({0, 1, 2, 3}), 6s);
  scenario.mesh_tenants[0].start_flow(0, 1, 100, 1ms, 50ms);
  scenario.run_for(100ms);
  spec.mutable_attachments(0)->set_gateway(scenario.get_gateway(1).name);
  ASSERT_EQ(apply_spec(), absl::OkStatus());
  scenario.run_for(60s);
  expect_flow_delivered(0, 1, kPacketCount + 50);
}

// An update replaces the link of attachment 1, and a fault starts between its drain and its commit.
class DrainedLink : public MeshUpdate {
 protected:
  static constexpr size_t kPacketCount = 1000;

  explicit DrainedLink(bool has_standbys = false) : MeshUpdate(1ms, 1, has_standbys) {}

  // Ends the link of attachment 1.
  virtual void edit_spec() {
    auto& router = *spec.mutable_vswitches(0)->mutable_functions(2)->mutable_router();
    router.mutable_ports(1)->set_name("renamed");
    router.mutable_routes(1)->set_port("renamed");
    spec.mutable_links(1)->set_to("v0.renamed");
  }

  // Returns when the link is empty. The update's transaction then needs between 0.5 and 1.5 times
  // `store_delay` to reach the store.
  void drain_link(Duration store_delay = 300ms) {
    scenario.mesh_tenants[0].start_flow(0, 1, 100, 10ms, kPacketCount * 10ms);
    scenario.mesh_tenants[0].start_flow(1, 0, 100, 10ms, kPacketCount * 10ms);
    scenario.run_for(200ms);
    edit_spec();
    const int64_t revision = scenario.cluster.store.revision;
    submit_spec();
    // The request's barrier has the normal delay.
    ASSERT_TRUE(scenario.run_until([&] { return scenario.cluster.store.revision > revision; }, 1s));
    std::swap(scenario.environment.profile.store_delay, store_delay);
    const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(1, 0);
    ASSERT_TRUE(scenario.run_until([&] { return flow.pending_sizes.size() > 4; }, 5s));
    scenario.environment.profile.store_delay = store_delay;
    ASSERT_FALSE(status.has_value());
  }

  void apply_with_fault(const std::function<void()>& start_fault) {
    ASSERT_NO_FATAL_FAILURE(drain_link());
    start_fault();
    scenario.run_until([&] { return status.has_value(); }, 2s);
    ASSERT_EQ(status, absl::OkStatus());
  }

  void cut_from_controllers(const Processes& processes, Duration duration) {
    scenario.cut_paths(processes, scenario.cluster.list_controllers(), duration);
  }

  void expect_no_loss(uint64_t expected_generation) {
    scenario.run_for(20s);
    expect_flow_delivered(0, 1, kPacketCount);
    expect_flow_delivered(1, 0, kPacketCount);
    EXPECT_EQ(scenario.get_slice_view().generation(), expected_generation);
  }
};

TEST_F(DrainedLink, HoldsItsIngressForALateUpdate) {
  apply_with_fault([&] { cut_from_controllers({&scenario.get_gateway(1)}, 2s); });
  expect_no_loss(2);
}

TEST_F(DrainedLink, HoldsItsIngressForAnOverdueUpdate) {
  apply_with_fault([&] { cut_from_controllers({&scenario.get_gateway(1)}, 12s); });
  expect_no_loss(2);
}

TEST_F(DrainedLink, PausesItsVSwitchForAnOverdueUpdate) {
  apply_with_fault([&] { cut_from_controllers(scenario.list_hosts({0, 1, 2, 3}), 12s); });
  expect_no_loss(2);
}

TEST_F(DrainedLink, PausesASuccessorThatNoControllerHasReached) {
  cut_from_controllers(scenario.list_hosts({1, 2, 3}), 12s);
  apply_with_fault([&] { cut_from_controllers(scenario.list_hosts({0}), 12s); });
  scenario.crash_processes(scenario.list_hosts({0}));
  expect_no_loss(2);
}

TEST_F(DrainedLink, ResumesAfterItsControllerHasCrashedWithoutAQuorum) {
  ASSERT_NO_FATAL_FAILURE(drain_link());
  for (const auto& controller : scenario.cluster.controllers) {
    scenario.start_fault(create_store_partition(*controller), 8s);
  }
  scenario.crash_processes({scenario.cluster.controllers[0].get()}, 60s);
  expect_no_loss(1);
}

// The transaction reaches the store after the ends have resumed.
TEST_F(DrainedLink, FencesALateTransactionBeforeItResumes) {
  ASSERT_NO_FATAL_FAILURE(drain_link(14s));
  scenario.crash_processes({scenario.cluster.controllers[0].get()}, 60s);
  expect_no_loss(1);
}

TEST_F(DrainedLink, ResumesWithinItsQueueAfterItsControllerHasCrashed) {
  ASSERT_NO_FATAL_FAILURE(drain_link(14s));
  scenario.crash_processes({scenario.cluster.controllers[0].get()}, 60s);
  const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(1, 0);
  const size_t delivered_count = flow.delivered_count;
  EXPECT_TRUE(scenario.run_until([&] { return flow.delivered_count > delivered_count; }, 1500ms));
  expect_no_loss(1);
}

// The successor applies the update before any acknowledgement of gateway 1 arrives.
TEST_F(DrainedLink, CountsNoDropAtASuccessor) {
  apply_with_fault([&] { cut_from_controllers(scenario.list_hosts({0}), 3s); });
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.run_for(500ms);
  for (const size_t index : {1, 2, 3}) {
    const proto::EndpointStatistics statistics = scenario.get_host(index).read_statistics(
        scenario.get_slice_view().id(), scenario.get_vswitch_view().id());
    EXPECT_THAT(statistics.drops(), ::testing::IsEmpty()) << "host " << index;
  }
  scenario.run_for(12s);
  expect_flow_delivered(0, 1, kPacketCount);
  expect_flow_delivered(1, 0, kPacketCount);
}

class DrainedLinkWithStandby : public DrainedLink {
 protected:
  DrainedLinkWithStandby() : DrainedLink(/*has_standbys=*/true) {}
};

// The standby gets neither the closure nor, until long after the vswitch, the update.
TEST_F(DrainedLinkWithStandby, LosesOnlyTheFramesOfACrashedGateway) {
  const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(1, 0);
  size_t held_count = 0;
  cut_from_controllers({&scenario.get_gateway(0)}, 6s);
  apply_with_fault([&] {
    held_count = flow.pending_sizes.size();
    cut_from_controllers(scenario.list_hosts({0, 1, 2, 3}), 2s);
    scenario.crash_processes({&scenario.get_gateway(1)}, 60s);
  });
  scenario.run_for(20s);
  EXPECT_GT(flow.delivered_count, 200);
  EXPECT_EQ(flow.delivered_count + held_count, flow.sent_count);
}

class DrainedLinkWithNewPeer : public DrainedLinkWithStandby {
  void edit_spec() override { insert_vswitch(spec, 1); }
};

// The new vswitch hears the standby, while the active gateway still addresses the former one.
TEST_F(DrainedLinkWithNewPeer, CausesNoTakeoverFromAGatewayWithAnOverdueUpdate) {
  apply_with_fault([&] { cut_from_controllers({&scenario.get_gateway(1)}, 12s); });
  expect_no_loss(2);
}

// The parameters are the seed, and whether the primary crashes after the update.
class LinkDrain : public MeshUpdate,
                  public ::testing::WithParamInterface<std::tuple<uint64_t, bool>> {
 protected:
  LinkDrain() : MeshUpdate(10ms, std::get<0>(GetParam())) {}
};

TEST_P(LinkDrain, DeliversTheBacklogOfTheFormerGateway) {
  scenario.start_fault(create_slow_reader(scenario.get_gateway(1)), 30s);
  scenario.mesh_tenants[0].start_flow(0, 1, 9000, 100us, 1500 * 100us);
  scenario.run_for(650ms);
  spec.mutable_attachments(0)->set_gateway(scenario.get_gateway(1).name);
  ASSERT_EQ(apply_spec(), absl::OkStatus());
  scenario.run_for(100ms);
  if (std::get<1>(GetParam())) {
    scenario.crash_processes(scenario.list_hosts({0}));
  }
  scenario.run_for(40s);
  expect_flow_delivered(0, 1, 1500);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkDrain,
                         ::testing::Combine(::testing::Range<uint64_t>(1, 11), ::testing::Bool()));

}  // namespace
}  // namespace zinnia::simulation::link_closure_test
