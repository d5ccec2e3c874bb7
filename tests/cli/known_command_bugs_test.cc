// Expected failures for open bugs of `rollout`, `export` and `mappings`.

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "cli/cli_fixture.h"
#include "cli/rollout/machine_job.h"
#include "cli/slice_files.h"
#include "config/json_message.h"

namespace zinnia::cli {
namespace {

class RolloutBugsTest : public CliTest {
 protected:
  RolloutBugsTest() {
    for (const char* route : {"POST /v1/operations", "GET /v1/operations/1"}) {
      server_.add_reply(route, R"({"id":"1","state":"STATE_SUCCEEDED"})");
    }
    server_.add_reply("GET /v1/status", R"({"controller":"c1","quorum":true,
        "controllers":[{"name":"c1","reachable":true,"version":"0.2.1"}]})");
    server_.add_reply("GET /v1/events?cursor=&limit=1&wait_s=0.000", "{}");
    server_.add_reply("GET /v1/slices", "{}");
    server_.add_reply("GET /v1/switches", R"({"switches":[
        {"name":"s1","machine":"m1","site":"east","connected":true,"version":"0.3.0"}]})");
  }

  // Runs `job` until it ends or reaches the phase whose description is `last_phase`.
  static absl::Status run_job(MachineJob& job, const std::string& last_phase = "") {
    absl::Status status = job.run_step();
    while (absl::IsUnavailable(status) && status.message() != last_phase) {
      std::this_thread::sleep_for(1ms);
      status = job.run_step();
    }
    return status;
  }
  // Counts the requests whose body, without white space, contains `text`.
  int count_requests(const std::string& text) const {
    int count = 0;
    for (size_t index = 0; index < server_.get_routes().size(); ++index) {
      std::string body = server_.get_request_body(index);
      std::erase_if(body, [](char character) { return character == ' ' || character == '\n'; });
      count += absl::StrContains(body, text) ? 1 : 0;
    }
    return count;
  }

  RolloutOptions options_;
  ApiClient client_{{.endpoints = {server_.get_endpoint()}}};
  std::ostringstream notes_;
  Console console_{notes_, notes_, false};
  RolloutContext context_{options_, client_, console_};
};

// OPS-510: the uncordon of a machine lifts a switch's earlier cordon until the next request.
TEST_F(RolloutBugsTest, KnownBugARolloutLiftsAnEarlierCordon) {
  options_.command = "true";
  MachineJob job(context_, {.name = "m1", .switches = {"s1", "s2"}}, {"s1"});
  ASSERT_EQ(run_job(job), absl::OkStatus());
  ASSERT_GT(count_requests(R"("uncordon":)"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_requests(R"("cordon":{"name":"s1")"), 0) << "OPS-510",
                          "OPS-510");
}

// OPS-510: a machine whose switches were all cordoned keeps the machine cordon of its drain.
TEST_F(RolloutBugsTest, KnownBugARolloutLeavesItsCordonOfAMachine) {
  options_.command = "true";
  MachineJob job(context_, {.name = "m1", .switches = {"s1"}}, {"s1"});
  ASSERT_EQ(run_job(job), absl::OkStatus());
  const int cordon_count = count_requests(R"("of":{"machine":"m1")");
  const int uncordon_count = count_requests(R"("uncordon":{"machine":"m1")");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(uncordon_count, cordon_count) << "OPS-510", "OPS-510");
}

// OPS-512: with --gateways-in-place, the absence of a drain counts as a restart.
TEST_F(RolloutBugsTest, KnownBugAnInPlaceRolloutDoesNotWaitForTheRestart) {
  options_.command = "true";
  options_.restarts_gateways_in_place = true;
  proto::SwitchView& view = *context_.switches.add_switches();
  view.set_name("gw1");
  view.set_connected(true);
  MachineJob job(context_, {.name = "m1", .gateways = {"gw1"}}, {});
  const std::string phase = "waiting for its processes";
  ASSERT_EQ(run_job(job, phase), absl::UnavailableError(phase));
  const std::string message(job.run_step().message());
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(message, testing::HasSubstr("gw1 has not restarted")) << "OPS-512", "OPS-512");
}

// OPS-511: a drain's allow_unverified is sent to controllers of 0.2.1, which refuse the field.
TEST_F(RolloutBugsTest, KnownBugAllowUnverifiedIsSentToAnEarlierController) {
  server_.add_reply("GET /v1/operations?limit=4294967295", "{}");
  ASSERT_EQ(run_cli("rollout --exec true --machine m1 --allow-unverified --dry-run"), kExitSuccess)
      << error_output_;
  ASSERT_GT(count_requests(R"("drain":)"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_requests("allow_unverified"), 0) << "OPS-511", "OPS-511");
}

// OPS-514: --machine refuses the name of a failed and deleted machine, although it is excluded.
TEST_F(RolloutBugsTest, KnownBugADeletedMachinePreventsResuming) {
  server_.add_reply("GET /v1/operations?limit=4294967295", R"({"operations":[
      {"request":{"idempotency_key":"rollout/plan/run/1/failed/m2"}}]})");
  const std::string command = "rollout --exec true --dry-run --exclude m2 --machine ";
  ASSERT_EQ(run_cli(command + "m1"), kExitSuccess) << error_output_;
  const ExitCode code = run_cli(command + "m1,m2");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, kExitSuccess) << "OPS-514: " << error_output_, "OPS-514");
}

// OPS-527: the export of a large slice exceeds the size limit of a slice file.
TEST_F(CliTest, KnownBugTheExportOfALargeSliceIsRefused) {
  std::string file = "name: large\nx-acl: &acl\n";
  for (int index = 0; index < 3000; ++index) {
    file += fmt::format(
        "  - {{name: ticket-{}, action: allow, from: inside, protocol: tcp, "
        "source: 10.{}.{}.0/24, destination_ports: {}}}\n",
        index, index / 256, index % 256, 1024 + index);
  }
  std::string vswitches = "vswitches:\n";
  std::string links = "links:\n  - {from: lan, to: v0.inside}\n";
  for (int index = 0; index < 8; ++index) {
    vswitches += fmt::format("  - {{name: v{}, functions: [firewall: {{rules: *acl}}]}}\n", index);
    links += fmt::format("  - {{from: v{}.outside, to: {}}}\n", index,
                         index == 7 ? "wan" : fmt::format("v{}.inside", index + 1));
  }
  write_file("input.yaml", file + vswitches + links + R"(attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./lan"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./wan"}}
)");
  const auto documents = read_slice_files({"input.yaml"});
  ASSERT_EQ(documents.status(), absl::OkStatus());
  proto::SliceView view;
  *view.mutable_spec() = documents->front().spec;
  server_.add_reply("GET /v1/slices/large", format_json_message(view, JsonLayout::kRequest));
  ASSERT_EQ(run_cli("export large --output-directory slices"), kExitSuccess) << error_output_;
  const ExitCode code = run_cli("validate -f slices");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, kExitSuccess) << "OPS-527: " << error_output_, "OPS-527");
}

// OPS-529: `mappings --follow` does not report the overwritten records of a shard that is new.
TEST_F(CliTest, KnownBugAFollowerDoesNotReportTheMissedRecordsOfANewShard) {
  const auto format_route = [](const std::string& suffix, int cursor) {
    return fmt::format("GET /v1/slices/acme/mappings?vswitch=edge{}&function=&limit=1000&cursor={}",
                       suffix, cursor);
  };
  const std::string empty_page = R"({"log_id":1,"oldest_sequence":1,"end_sequence":1})";
  server_.add_reply(format_route("", 0), empty_page);
  server_.add_reply(format_route("", 1), R"({"error":"each shard has its own log"})", 409);
  server_.add_reply("GET /v1/slices/acme", R"({"vswitches":[{"name":"edge",
      "shards":[{"name":"edge:0","id":"1"},{"name":"edge:1","id":"2"}]}]})");
  server_.add_reply("GET /v1/slices/acme", R"({"error":"no such slice"})", 404);
  server_.add_reply(format_route("%3A0", 1), empty_page);
  for (const int cursor : {0, 1}) {
    server_.add_reply(
        format_route("%3A1", cursor),
        R"({"log_id":2,"oldest_sequence":7,"end_sequence":8,"records":[{"sequence":7}]})");
  }
  ASSERT_NE(run_cli("mappings acme/edge --follow"), kExitSuccess);
  ASSERT_THAT(output_, testing::StartsWith("edge:1 7 "));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(error_output_, testing::HasSubstr("Records 1 to 6 were overwritten"))
          << "OPS-529",
      "OPS-529");
}

}  // namespace
}  // namespace zinnia::cli
