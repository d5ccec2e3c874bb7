#include "cli/cli_fixture.h"

namespace zinnia::cli::continuation_test {
namespace {

using testing::HasSubstr;

std::string get_mappings_route(int cursor) {
  return "GET /v1/slices/acme/mappings?vswitch=&function=&limit=1000&cursor=" +
         std::to_string(cursor);
}

constexpr char kSecondPage[] =
    R"({"log_id":7,"oldest_sequence":1,"end_sequence":3,"records":[{"sequence":2}]})";

TEST_F(CliTest, MappingsPrintsOneYamlDocumentPerPage) {
  server_.add_reply(
      get_mappings_route(0),
      R"({"log_id":7,"oldest_sequence":1,"end_sequence":3,"records":[{"sequence":1}]})");
  server_.add_reply(get_mappings_route(2), kSecondPage);
  ASSERT_EQ(run_cli("mappings acme -o yaml"), kExitSuccess);
  const std::vector<std::string> documents = absl::StrSplit(output_, "---\n");
  EXPECT_THAT(documents, testing::ElementsAre("", HasSubstr("records:"), HasSubstr("records:")));
}

TEST_F(CliTest, MappingsContinuesOnlyTheLogOfAnEarlierCommand) {
  server_.add_reply(get_mappings_route(2), kSecondPage);
  server_.add_reply(
      get_mappings_route(1),
      R"({"log_id":7,"oldest_sequence":1,"end_sequence":2,"records":[{"sequence":1}]})");
  EXPECT_EQ(run_cli("mappings acme --from 1"), kExitSuccess);
  EXPECT_THAT(error_output_, HasSubstr("--log-id 7"));
  EXPECT_EQ(run_cli("mappings acme --from 2 --log-id 7"), kExitSuccess);
  EXPECT_EQ(error_output_, "");
  EXPECT_EQ(run_cli("mappings acme --from 2 --log-id 6"), kExitFailure);
  EXPECT_THAT(error_output_, HasSubstr("a new log"));
  EXPECT_EQ(output_, "");
}

// The reader has record 1 of a former log.
TEST_F(CliTest, MappingsRefusesToContinueWithoutALogId) {
  server_.add_reply(get_mappings_route(2), kSecondPage);
  EXPECT_EQ(run_cli("mappings acme --from 2"), kExitInvalidInput);
  EXPECT_THAT(error_output_, HasSubstr("--from 2 needs --log-id"));
  EXPECT_EQ(output_, "");
}

TEST_F(CliTest, CancelFailsIfAVSwitchDoesNotMoveBack) {
  const std::string operation =
      R"({"id":5,"state":"STATE_CANCELLED","detail":"a could not move back",
      "moves":[{"state":"STATE_COMMITTED"},{"state":"STATE_ABORTED","reason":"rollback"}]})";
  server_.add_reply("GET /v1/operations/5", operation);
  server_.add_reply("POST /v1/operations/5/cancel", operation);
  EXPECT_EQ(run_cli("cancel 5"), kExitFailure);
  EXPECT_THAT(error_output_, HasSubstr("not reversed: a could not move back"));
}

}  // namespace
}  // namespace zinnia::cli::continuation_test
