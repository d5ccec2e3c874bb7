#include "cli/cli_fixture.h"

namespace zinnia::cli {
namespace {

TEST_F(CliTest, MappingsReportsThatTheLogWasReplaced) {
  const std::string route =
      "GET /v1/slices/acme/mappings?vswitch=edge&function=&limit=1000&cursor=";
  server_.add_reply(
      route + "0",
      R"({"log_id":1,"oldest_sequence":1,"end_sequence":3,"records":[{"sequence":1}]})");
  server_.add_reply(
      route + "2",
      R"({"log_id":2,"oldest_sequence":1,"end_sequence":3,"records":[{"sequence":2}]})");
  EXPECT_NE(run_cli("mappings acme/edge"), kExitSuccess);
  EXPECT_THAT(error_output_, testing::HasSubstr("a new log"));
}

}  // namespace
}  // namespace zinnia::cli
