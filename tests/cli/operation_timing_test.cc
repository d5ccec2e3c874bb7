#include "cli/cli_fixture.h"

namespace zinnia::cli::operation_timing_test {
namespace {

using testing::ContainsRegex;

TEST_F(CliTest, DescribeOperationShowsItsPhasesAndWhyTheLastMovesWereLast) {
  server_.add_reply("GET /v1/operations/7", R"({
    "id": "7", "state": "STATE_SUCCEEDED", "created_at_s": 10, "finished_at_s": 14.5,
    "timing": {
      "phases": [{"name": "copied", "half_s": 1.25, "p90_s": 2.25, "last_s": 3.25}],
      "last_moves": [{"id": "8", "name": "acme/edge", "committed_s": 4.25, "cause": "slow copy"}]
    }})");
  ASSERT_EQ(run_cli("describe operation 7"), kExitSuccess) << error_output_;
  EXPECT_THAT(output_, ContainsRegex("copied +1.25s +2.25s +3.25s"));
  EXPECT_THAT(output_, ContainsRegex("finished +- +- +4.5s"));
  EXPECT_THAT(output_, ContainsRegex("8 +acme/edge +4.25s +slow copy"));
}

}  // namespace
}  // namespace zinnia::cli::operation_timing_test
