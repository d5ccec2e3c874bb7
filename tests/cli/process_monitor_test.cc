#include "cli/rollout/process_monitor.h"

#include <fmt/format.h>

#include "cli/cli_fixture.h"

namespace zinnia::cli::process_monitor_test {
namespace {

class ProcessMonitorTest : public testing::Test {
 protected:
  ProcessMonitorTest() {
    server.add_reply("GET /v1/events?cursor=&limit=1&wait_s=0.000", R"({"next_cursor":"1"})");
    // As after a rebuild of the store.
    server.add_reply("GET /v1/events?cursor=1&limit=10000&wait_s=0.000",
                     R"({"next_cursor":"1","incomplete":true})");
  }

  void add_status(const std::string& incarnation, double uptime_s) {
    server.add_reply("GET /v1/status",
                     fmt::format(R"({{"controller":"c1","quorum":true,"incarnation":"{}",)"
                                 R"("uptime_s":{}}})",
                                 incarnation, uptime_s));
  }
  bool poll_restart(const ProcessMonitor::RestartCounts& former) {
    monitor.poll_endpoints();
    EXPECT_THAT(monitor.get_serving_controllers(), testing::ElementsAre("c1"));
    return monitor.has_controller_restarted("c1", former);
  }

  MockApiServer server;
  ProcessMonitor monitor{{.endpoints = {server.get_endpoint()}}};
};

TEST_F(ProcessMonitorTest, NeitherAFirstAnswerNorLostEventsAreARestart) {
  const ProcessMonitor::RestartCounts former = monitor.get_restart_counts();
  add_status("first", 1000);
  add_status("first", 1000);
  add_status("second", 0);
  EXPECT_FALSE(poll_restart(former));
  EXPECT_FALSE(poll_restart(former));
  EXPECT_TRUE(poll_restart(former));
}

TEST_F(ProcessMonitorTest, AFirstAnswerOfANewProcessIsARestart) {
  const ProcessMonitor::RestartCounts former = monitor.get_restart_counts();
  add_status("first", 0);
  EXPECT_TRUE(poll_restart(former));
}

class SiteRecoveryCommandTest : public CliTest {};

TEST_F(SiteRecoveryCommandTest, ListsTheRecoveredVSwitchesBeforeARefusal) {
  server_.add_reply("POST /v1/sites/core/recover", R"({"vswitches":["acme/edge"]})");
  server_.add_reply("POST /v1/sites/core/recover", R"({"error":"slice globex is outdated"})", 409);
  EXPECT_NE(run_cli("recover --site core --accept-state-loss"), ExitCode{});
  EXPECT_THAT(output_, testing::HasSubstr("acme/edge recovers"));
  EXPECT_THAT(error_output_, testing::HasSubstr("slice globex is outdated"));
}

}  // namespace
}  // namespace zinnia::cli::process_monitor_test
