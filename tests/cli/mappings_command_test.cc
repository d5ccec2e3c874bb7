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

TEST_F(CliTest, MappingsReadsEachShard) {
  const std::string route = "GET /v1/slices/acme/mappings?vswitch=edge";
  const std::string query = "&function=&limit=1000&cursor=0";
  server_.add_reply(route + query, R"({"error":"each shard has its own log"})", 409);
  server_.add_reply("GET /v1/slices/acme", R"({"vswitches":[{"name":"core"},
      {"name":"edge","shards":[{"name":"edge:0"},{"name":"edge:1"}]}]})");
  for (const char* suffix : {"%3A0", "%3A1"}) {
    server_.add_reply(
        std::string(route).append(suffix).append(query),
        R"({"log_id":1,"oldest_sequence":7,"end_sequence":8,"records":[{"sequence":7}]})");
  }
  EXPECT_EQ(run_cli("mappings acme/edge"), kExitSuccess) << error_output_;
  EXPECT_THAT(output_, testing::MatchesRegex("edge:0 7 .*\nedge:1 7 .*"));
}

}  // namespace
}  // namespace zinnia::cli
