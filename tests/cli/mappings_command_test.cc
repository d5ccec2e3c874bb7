#include <fmt/format.h>

#include "cli/cli_fixture.h"

namespace zinnia::cli::mappings_command_test {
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

// OPS-529
TEST_F(CliTest, AFollowerReportsTheMissedRecordsOfANewShard) {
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
  EXPECT_THAT(error_output_, testing::HasSubstr("Records 1 to 6 were overwritten"));
}

TEST_F(CliTest, AFollowerReportsTheRecordsThatAShardOverwroteBeforeAMerge) {
  const auto format_route = [](const std::string& suffix, int cursor) {
    return fmt::format("GET /v1/slices/acme/mappings?vswitch=edge{}&function=&limit=1000&cursor={}",
                       suffix, cursor);
  };
  server_.add_reply(format_route("", 0), R"({"error":"each shard has its own log"})", 409);
  server_.add_reply("GET /v1/slices/acme", R"({"vswitches":[{"name":"edge","shards":[
      {"name":"edge:0","id":"1"},{"name":"edge:1","id":"2"},{"name":"edge:2","id":"3"}]}]})");
  server_.add_reply("GET /v1/slices/acme",
                    R"({"vswitches":[{"name":"edge","shards":[{"name":"edge:0","id":"1"}]}]})");
  server_.add_reply("GET /v1/slices/acme", R"({"error":"no such slice"})", 404);
  for (const char* suffix : {"%3A0", "%3A1", "%3A2"}) {
    server_.add_reply(
        format_route(suffix, 0),
        R"({"log_id":1,"oldest_sequence":1,"end_sequence":2,"records":[{"sequence":1}]})");
  }
  server_.add_reply(format_route("%3A0", 2), R"({"log_id":1,"oldest_sequence":1,"end_sequence":5,
      "records":[{"sequence":2,"former_shard_index":2,"former_sequence":7},
                 {"sequence":3,"former_shard_index":2,"former_sequence":8},
                 {"sequence":4,"former_shard_index":1,"former_sequence":2}]})");
  ASSERT_NE(run_cli("mappings acme/edge --follow"), kExitSuccess);
  ASSERT_THAT(output_, testing::HasSubstr("(record 2 of shard 1)"));
  EXPECT_THAT(error_output_, testing::HasSubstr("Records 2 to 6 of shard 2 were overwritten"));
  EXPECT_THAT(error_output_, testing::Not(testing::HasSubstr("Records 2 to 7")));
  EXPECT_THAT(error_output_, testing::Not(testing::HasSubstr("of shard 1")));
}

}  // namespace
}  // namespace zinnia::cli::mappings_command_test
