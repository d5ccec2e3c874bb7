// An update that ends a link leaves the outputs of its input recoverable.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation {
namespace {

// A router with distant backups has committed packets of attachment 0, which attachment 1 has yet
// to read.
class LinkClosure : public ::testing::Test {
 protected:
  static constexpr size_t kPacketCount = 900;

  LinkClosure() {
    // The first packets of a link cause a checkpoint, and are logged literally.
    scenario.mesh_tenants[0].probe_flows(true);
    scenario.run_for(1s);
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 50s);
    // The burst ends before its first commit, so the port has no queue that would cause literals.
    scenario.mesh_tenants[0].start_flow(0, 1, 9000, 100us, kPacketCount * 100us);
    scenario.run_for(2s);
  }

  absl::Status apply_spec() {
    apply_defaults(spec);
    scenario.cluster.slices[0].submitted_specs[scenario.cluster.allocate_id()] = {
        spec.SerializeAsString()};
    status.reset();
    scenario.cluster.controllers[0]->submit_request(
        ApplySliceRequest{spec}, [this](const ApiResponse& response) { status = response.status; });
    scenario.run_until([&] { return status.has_value(); }, 10s);
    return status.value_or(absl::DeadlineExceededError("the request has no response"));
  }

  void swap_ports() {
    spec.mutable_links(0)->mutable_to()->swap(*spec.mutable_links(2)->mutable_to());
  }

  void expect_no_loss_in_failover() {
    scenario.run_for(100ms);
    scenario.crash_processes(scenario.list_hosts({0}));
    scenario.run_for(60s);
    const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(0, 1);
    EXPECT_GE(flow.sent_count, kPacketCount);
    EXPECT_EQ(flow.delivered_count, flow.sent_count);
  }

  Scenario scenario{
      {.chain = {.bits_per_s = 4'000'000'000},
       .edit_spec = [](proto::SliceSpec& mesh) { set_mesh_topology(mesh, {}); },
       .host_sites = {0, 1, 1, 0},
       .profile = {.datagram_size = 8972, .wan_delay = 50ms, .wan_bytes_per_s = 8'000'000}}};
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  std::optional<absl::Status> status;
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

}  // namespace
}  // namespace zinnia::simulation
