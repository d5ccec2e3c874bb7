#pragma once

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing {

using ::testing::AllOf;
using ::testing::Not;
using ::testing::StartsWith;

// Adds sites to "east", which has s1 to s5, gw1 and gw2.
class SitesTest : public FleetTest {
 protected:
  using FleetTest::FleetTest;

  // Starts switches SITE1, SITE2 and so on, and gateway gw-SITE.
  void start_site(const std::string& site, int switch_count = 3, uint64_t flow_capacity = 0) {
    for (int number = 1; number <= switch_count; ++number) {
      start_switch(site + std::to_string(number), site, flow_capacity);
    }
    start_switch("gw-" + site, site);
    for (auto& [name, fake] : switches) {
      fake.accepts_attachments = true;
    }
    run_for(200ms);
  }
  void set_rtt(const std::string& from, const std::string& to, double rtt_ms) {
    expect_success(fmt::format("configure {{ site_rtts {{ from: '{}' to: '{}' rtt_ms: {} }} }}",
                               from, to, rtt_ms));
  }
  OperationView expect_success(const std::string& text) {
    OperationView view = run_operation(text);
    EXPECT_EQ(view.state(), OperationView::STATE_SUCCEEDED) << view.DebugString();
    return view;
  }
  // The planner places the vswitches, and both attachments have `gateways`.
  static proto::SliceSpec make_movable_spec(const std::vector<std::string>& gateways,
                                            const std::string& site = "", int vswitch_count = 1,
                                            const std::string& name = "acme") {
    proto::SliceSpec spec = make_spec(vswitch_count, name);
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.clear_initial_switch();
      vswitch.clear_initial_backups();
      vswitch.set_site(site);
    }
    for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
      attachment.set_gateway(gateways.size() == 1 ? gateways.front() : "");
      if (gateways.size() > 1) {
        attachment.mutable_gateways()->Assign(gateways.begin(), gateways.end());
      }
    }
    return spec;
  }
  std::vector<std::string> read_gateways(const std::string& slice = "acme") {
    const proto::SliceView view = *get_core().get_slice(slice);
    return {view.attachments(0).gateway(), view.attachments(1).gateway()};
  }
  std::vector<std::string> list_problems() {
    const proto::ClusterStatus status = get_core().get_cluster_status();
    return {status.problems().begin(), status.problems().end()};
  }
};

}  // namespace zinnia::testing
