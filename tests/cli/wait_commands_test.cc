#include "cli/cli_fixture.h"

namespace zinnia::cli::wait_commands_test {
namespace {

using testing::EndsWith;

TEST_F(CliTest, WaitTimeoutNamesTheUnmetConditions) {
  server_.add_reply("GET /v1/slices", R"({"slices":[{"name":"a","health":"HEALTH_PROTECTED"},
      {"name":"b","health":"HEALTH_DEGRADED"}]})");
  server_.add_reply("GET /v1/switches", R"({"switches":[{"name":"s1","machine":"m1"},
      {"name":"s2","machine":"m2","connected":true}]})");
  server_.add_reply("GET /v1/status", R"({"quorum":true,"controllers":[{"name":"c2"}]})");
  for (const auto& [arguments, expected_error] : std::map<std::string, std::string>{
           {"slices", "slice/b is degraded"},
           {"switches", "switch/s1 is not connected"},
           {"switches s2 s3", "switch/s3 is not registered"},
           {"switches --site west", "no switch of site west is registered"},
           {"controllers --all", "controller/c2 is not reachable"}}) {
    EXPECT_EQ(run_cli("wait " + arguments + " --timeout 1ms"), kExitTimeout);
    EXPECT_THAT(error_output_, EndsWith("timed out after 1ms: " + expected_error + "\n"));
  }
  EXPECT_EQ(run_cli("wait switches --machine m2"), kExitSuccess);
  EXPECT_EQ(run_cli("wait controllers"), kExitSuccess);
}

// OPS-940: the status of an external store omits a stopped controller.
TEST_F(CliTest, WaitForAllControllersOfAnExternalStoreNeedsEveryEndpoint) {
  server_.add_reply("GET /v1/status", R"({"controller":"c2","quorum":true,"has_external_store":true,
      "controllers":[{"name":"c2","reachable":true}]})");
  server_.add_reply("GET /v1/events?cursor=&limit=1&wait_s=0.000", "{}");
  EXPECT_EQ(run_cli("wait controllers --all --timeout 1ms"), kExitSuccess) << error_output_;
  const MockApiServer stopped_server;
  std::ostringstream output;
  Console console(output, output, false);
  EXPECT_EQ(run_program({"--insecure", "--endpoints",
                         server_.get_endpoint() + "," + stopped_server.get_endpoint(), "wait",
                         "controllers", "--all", "--timeout", "1ms"},
                        "1.2.3", console),
            kExitTimeout);
  EXPECT_THAT(output.str(), EndsWith("answers at " + stopped_server.get_endpoint() + "\n"));
}

TEST_F(CliTest, WaitForAnOperationOutlastsAnOutageAndReportsTheResult) {
  server_.add_reply("GET /v1/operations/1", R"({"error":"no quorum"})", 503);
  server_.add_reply("GET /v1/operations/1", R"({"id":"1","state":"STATE_RUNNING"})");
  server_.add_reply("GET /v1/operations/1", R"({"id":"1","state":"STATE_SUCCEEDED"})");
  server_.add_reply("GET /v1/operations/2", R"({"id":"2","state":"STATE_FAILED"})");
  server_.add_reply("GET /v1/operations/3", R"({"error":"no such operation"})", 404);
  EXPECT_EQ(run_cli("wait operation 1"), kExitSuccess);
  EXPECT_EQ(output_, "operation 1 succeeded\n");
  EXPECT_EQ(run_cli("wait operation 2"), kExitFailure);
  EXPECT_EQ(run_cli("wait operation 3"), kExitNotFound);
  EXPECT_EQ(output_, "");
}

}  // namespace
}  // namespace zinnia::cli::wait_commands_test
