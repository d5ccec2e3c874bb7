#include <fmt/core.h>

#include "cli/cli_fixture.h"
#include "config/json_message.h"
#include "zinnia/api.pb.h"

namespace zinnia::cli::operation_commands_test {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::EndsWith;
using testing::HasSubstr;
using testing::SizeIs;
using testing::StartsWith;

constexpr char kStart[] = "POST /v1/operations";
constexpr char kPoll[] = "GET /v1/operations/7";
constexpr char kCancel[] = "POST /v1/operations/7/cancel";

std::string make_operation(const std::string& state, const std::string& move_state,
                           int entries_copied = 0, const std::string& detail = "") {
  return fmt::format(R"({{"id":7,"state":"STATE_{}","moves":[{{"id":8,"slice":"acme",
      "vswitch":"edge","source":"s1","target":"s2","state":"STATE_{}","entries_copied":{},
      "entries_total":4000,"started_at_s":100,"finished_at_s":101.25,"detail":"{}"}}]}})",
                     state, move_state, entries_copied, detail);
}

TEST_F(CliTest, MoveShowsProgressAndSurvivesAControllerOutage) {
  server_.add_reply(kStart, make_operation("RUNNING", "QUEUED"), 202);
  server_.add_reply(kPoll, make_operation("RUNNING", "COPYING", 2000));
  server_.add_reply(kPoll, R"({"error":"no quorum"})", 503);
  server_.add_reply(kPoll, make_operation("SUCCEEDED", "COMMITTED", 4000));
  ASSERT_EQ(run_cli("move --backups s3,s4 acme/edge --to s2 --copy-bytes-per-s 1e6"), kExitSuccess)
      << error_output_;
  EXPECT_THAT(error_output_,
              AllOf(HasSubstr("[##########..........] 2.0k/4.0k entries  acme/edge: s1 -> s2 copy"),
                    HasSubstr("no quorum")));
  EXPECT_EQ(output_,
            "acme/edge: s1 -> s2 committed in 1.25s, 4000 entries copied\noperation 7 succeeded\n");
  proto::OperationRequest request;
  ASSERT_TRUE(parse_json_message(server_.get_request_body(0), request).ok());
  EXPECT_EQ(request.move().ShortDebugString(),
            R"(slice: "acme" vswitch: "edge" to: "s2" backups: "s3" backups: "s4")");
  EXPECT_EQ(request.copy_bytes_per_s(), 1'000'000);
}

TEST_F(CliTest, MoveErasesItsProgressLineOnATerminal) {
  server_.add_reply(kStart, make_operation("RUNNING", "QUEUED"));
  server_.add_reply(kPoll, make_operation("RUNNING", "COPYING", 9000));
  server_.add_reply(kPoll, make_operation("SUCCEEDED", "COMMITTED"));
  ASSERT_EQ(run_cli("move acme --to s2 -o json", true), kExitSuccess);
  EXPECT_THAT(error_output_, AllOf(HasSubstr("[####################]"), EndsWith("\r\x1b[K")));
  proto::OperationView operation;
  ASSERT_TRUE(parse_json_message(output_, operation).ok());
  EXPECT_EQ(operation.state(), proto::OperationView::STATE_SUCCEEDED);
}

std::string make_drain(const std::string& state, const std::string& blockers = "") {
  return fmt::format(R"({{"id":7,"state":"STATE_{}","request":{{"drain":{{}}}},"blockers":[{}]}})",
                     state, blockers);
}

TEST_F(CliTest, RepeatedDrainFailsIfItsSwitchIsNoLongerSafeToStop) {
  server_.add_reply(kStart, make_drain("SUCCEEDED", R"("switch s1 is back in service")"));
  EXPECT_NE(run_cli("drain s1 --idempotency-key job"), kExitSuccess);
}

// OPS-853
TEST_F(CliTest, ReleaseAcceptsTheNameOfUnknownSlices) {
  server_.add_reply("POST /v1/slices/_unknown/release", R"({"released_count": 1})");
  EXPECT_EQ(run_cli("release _unknown"), kExitSuccess) << error_output_;
  EXPECT_EQ(output_, "slice/_unknown released 1 reservation\n");
  EXPECT_NE(run_cli("release _other"), kExitSuccess);
  EXPECT_THAT(error_output_, ::testing::HasSubstr("invalid name"));
}

TEST_F(CliTest, DrainWaitsForTheEndOfAnOutdatedReport) {
  server_.add_reply(kStart, make_drain("RUNNING"));
  server_.add_reply(kPoll, make_drain("SUCCEEDED", R"("switch s1 has not yet released a/b")"));
  server_.add_reply(kPoll, make_drain("SUCCEEDED"));
  EXPECT_EQ(run_cli("drain s1"), kExitSuccess);
  EXPECT_EQ(output_, "operation 7 succeeded\n");
}

TEST_F(CliTest, MoveFailsWithTheReasonOfAnAbort) {
  server_.add_reply(kStart, make_operation("RUNNING", "QUEUED"));
  server_.add_reply(kPoll, make_operation("FAILED", "ABORTED", 0, "s2 disconnected"));
  EXPECT_EQ(run_cli("move acme --to s2"), kExitFailure);
  EXPECT_THAT(output_, HasSubstr("aborted (s2 disconnected)"));
}

TEST_F(CliTest, MoveRefusalNamesTheBlocker) {
  server_.add_reply(kStart, R"({"error":"switch s2 is full"})", 409);
  EXPECT_EQ(run_cli("move acme --to s2"), kExitRefused);
  EXPECT_EQ(error_output_, "error: switch s2 is full\n");
}

TEST_F(CliTest, MoveTimeoutLeavesTheOperationRunning) {
  server_.add_reply(kStart, make_operation("RUNNING", "QUEUED"));
  server_.add_reply(kPoll, make_operation("RUNNING", "COPYING"));
  EXPECT_EQ(run_cli("move acme --to s2 --timeout 30ms"), kExitTimeout);
  EXPECT_THAT(error_output_, HasSubstr("timed out after 30ms; operation 7 continues"));
}

TEST_F(CliTest, MoveDoesNotPollWithNoWaitOrDryRun) {
  server_.add_reply(kStart, make_operation("RUNNING", "QUEUED"));
  server_.add_reply(kStart, make_operation("PLANNED", "QUEUED"));
  EXPECT_EQ(run_cli("move acme --to s2 --no-wait"), kExitSuccess);
  EXPECT_THAT(output_, EndsWith("operation 7 running\n"));
  EXPECT_EQ(run_cli("move acme --to s2 --dry-run"), kExitSuccess);
  EXPECT_EQ(output_, "acme/edge: s1 -> s2 would copy 4000 entries\ndry run: nothing was changed\n");
  EXPECT_THAT(server_.get_request_body(1), HasSubstr(R"("dry_run":true)"));
  EXPECT_THAT(server_.get_routes(), SizeIs(2));
}

TEST_F(CliTest, CancelAcceptsTheIdOfAnOperationsOnlyMove) {
  server_.add_reply("GET /v1/operations/8", R"({"error":"absent"})", 404);
  server_.add_reply("GET /v1/moves/8", R"({"id":8,"operation_id":7})");
  server_.add_reply(kPoll, make_operation("RUNNING", "COPYING"));
  server_.add_reply(kCancel, make_operation("RUNNING", "ABORTING"));
  server_.add_reply(kPoll, make_operation("CANCELLED", "CANCELLED"));
  EXPECT_EQ(run_cli("cancel 8"), kExitSuccess);
  EXPECT_THAT(output_, EndsWith("operation 7 cancelled\n"));
  EXPECT_THAT(server_.get_routes(), Contains(kCancel));
}

TEST_F(CliTest, CancelOfOneMoveDoesNotCancelItsSiblings) {
  server_.add_reply("GET /v1/operations/8", R"({"error":"absent"})", 404);
  server_.add_reply("GET /v1/moves/8", R"({"id":8,"operation_id":7})");
  server_.add_reply(kPoll, R"({"id":7,"moves":[{},{}]})");
  EXPECT_EQ(run_cli("cancel 8"), kExitRefused);
  EXPECT_THAT(server_.get_routes(), Each(StartsWith("GET")));
}

TEST_F(CliTest, CancelFailsIfTheMoveCommitsFirst) {
  server_.add_reply(kPoll, make_operation("RUNNING", "ARMED"));
  server_.add_reply(kCancel, make_operation("SUCCEEDED", "COMMITTED"));
  EXPECT_EQ(run_cli("cancel 7"), kExitRefused);
  EXPECT_THAT(error_output_, HasSubstr("committed before it could be cancelled"));
}

}  // namespace
}  // namespace zinnia::cli::operation_commands_test
