// The lab tells a stalled backlog from a loss.
#include <thread>

#include "system/cluster_test_base.h"

namespace zinnia::lab::stalled_backlog_test {
namespace {

using StalledBacklogTest = ClusterTest;

TEST_F(StalledBacklogTest, PacketsThatWaitLongerThanTheDeliveryTimeoutAreNotLost) {
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  ASSERT_OK(wait_for_deliveries(100));
  lab->get_cluster().pause_node("gw2");
  ASSERT_OK(lab->wait_until([&] {
    const traffic::Progress progress = workload->get_progress();
    return progress.sent > progress.delivered + 100 ? absl::OkStatus()
                                                    : absl::UnavailableError("no backlog");
  }));
  const std::jthread resumer([&] {
    // One timeout for the packets, and one for the probes.
    std::this_thread::sleep_for(2 * lab->get_scenario().delivery_timeout + 2s);
    lab->get_cluster().resume_node("gw2");
  });
  expect_clean_traffic(1);
}

}  // namespace
}  // namespace zinnia::lab::stalled_backlog_test
