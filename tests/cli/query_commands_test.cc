#include "cli/cli_fixture.h"
#include "config/json_message.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli::query_commands_test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

constexpr char kSlice[] = R"({"name":"acme","generation":3,"health":"HEALTH_PROTECTED",
    "packets_per_s":1200,
    "vswitches":[{"name":"edge","primary":"s1","backups":["s2","s3"],"flow_count":4500000,
                  "packets_per_s":1200,"detail":"a\nb"}],
    "spec":{"name":"acme","description":"\u001b[2Jx\u009b"}})";

TEST_F(CliTest, GetPrintsAnAlignedTable) {
  server_.add_reply("GET /v1/slices", std::string(R"({"slices":[)") + kSlice + "]}");
  server_.add_reply("GET /v1/slices/acme", kSlice);
  for (const char* command : {"get slices", "get slice acme"}) {
    ASSERT_EQ(run_cli(command), kExitSuccess) << error_output_;
    EXPECT_EQ(output_,
              "NAME   HEALTH      VSWITCHES   PRIMARIES   FLOWS   PACKETS/S   GENERATION\n"
              "acme   protected   1           s1          4.5M    1.2k        3\n");
  }
}

TEST_F(CliTest, UpgradeStatusListsProcessesAndBlockers) {
  server_.add_reply("GET /v1/upgrade", R"({"active_level":2,"target_level":3,
      "controllers":[{"name":"c1"}],"blockers":["controller c1 is unreachable"],
      "switches":[{"name":"s1","version":"0.3.0","max_level":3,"connected":true}]})");
  ASSERT_EQ(run_cli("upgrade status"), kExitSuccess) << error_output_;
  EXPECT_THAT(output_, ContainsRegex("Active level: +2.*blocked.*c1 +no +- +-.*s1 +yes +0.3.0 +3.*"
                                     "c1 is unreachable"));
}

TEST_F(CliTest, AnEmptyListIsANoteOrEmptyJson) {
  server_.add_reply("GET /v1/moves", "{}");
  EXPECT_EQ(run_cli("get moves"), kExitSuccess);
  EXPECT_EQ(output_ + "|" + error_output_, "|There are no moves.\n");
  EXPECT_EQ(run_cli("-o json get moves"), kExitSuccess);
  EXPECT_THAT(output_, HasSubstr(R"("moves": [])"));
}

TEST_F(CliTest, GetAndDescribeShowEveryKind) {
  server_.add_reply("GET /v1/switches/s1", R"({"name":"s1","connected":true,"flow_count":5,
      "capacity":{"flows":10},"memory_bytes":1572864,"primaries":["acme/edge"]})");
  server_.add_reply("GET /v1/moves/8", R"({"id":8,"state":"STATE_ARMED","started_at_s":1.5})");
  server_.add_reply("GET /v1/operations/7",
                    R"({"id":7,"request":{"move":{"slice":"acme","to":"s2"}},"moves":[{"id":8}]})");
  for (const auto& [command, expected_pattern] : std::vector<std::pair<std::string, std::string>>{
           {"get switch s1", "s1 +connected .* 1.5MiB"},
           {"describe switch s1", "5 of 10.*acme/edge +primary"},
           {"get moves 8", "8 .* armed"},
           {"describe move 8", "Started: +1970-01-01T00:00:01.500Z"},
           {"get operation 7", "7 +move acme --to s2 .* 0/1"},
           {"describe operation 7", "Moves:.*  8 "},
           {"describe operation 7 -o json", R"("to": "s2")"}}) {
    EXPECT_EQ(run_cli(command), kExitSuccess) << error_output_;
    EXPECT_THAT(output_, ContainsRegex(expected_pattern));
  }
}

TEST_F(CliTest, DescribeSliceShowsStatisticsIfItCanGetThem) {
  server_.add_reply("GET /v1/slices/acme", kSlice);
  server_.add_reply("GET /v1/slices/acme/statistics",
                    R"({"drops":{"policy":9,"malformed":0},"unreachable_switches":["s9"]})");
  server_.add_reply("GET /v1/slices/acme/statistics", R"({"error":"busy"})", 503);
  ASSERT_EQ(run_cli("describe slice acme"), kExitSuccess);
  EXPECT_THAT(output_, AllOf(HasSubstr("Total drops: policy=9\n"), HasSubstr("switches: s9")));
  ASSERT_EQ(run_cli("describe slice acme"), kExitSuccess);
  EXPECT_THAT(output_, AllOf(HasSubstr("s2,s3"), Not(HasSubstr("Total drops"))));
  EXPECT_THAT(error_output_, HasSubstr("warning: no statistics"));
}

TEST_F(CliTest, ControlCharactersNeverReachTheTerminal) {
  server_.add_reply("GET /v1/slices/acme", kSlice);
  server_.add_reply("GET /v1/switches", R"({"error":"\u001b[2J"})", 500);
  write_file("escape.yaml", R"("\e[2J": 1)");
  for (const char* command :
       {"describe slice acme", "describe slice acme -o json", "describe slice acme -o yaml",
        "get switches", "validate -f escape.yaml", "validate -f \x1b[2J", "\x1b[2J"}) {
    run_cli(command);
    const std::string text = output_ + error_output_;
    EXPECT_THAT(text, AllOf(HasSubstr("[2J"), Not(HasSubstr("a\nb"))));
    EXPECT_EQ(text.find_first_of("\x1b\x9b"), std::string::npos) << command;
  }
}

TEST_F(CliTest, FlowsFollowsCursorsUpToTheLimit) {
  const std::string route = "GET /v1/slices/acme/flows?vswitch=edge&";
  server_.add_reply(route + "limit=2&cursor=0", R"({"next_cursor":5,"flows":[
      {"source":"10.0.0.1","source_port":99,"packets":3,"bytes":180}]})");
  server_.add_reply(route + "limit=1&cursor=5", R"({"next_cursor":6})");
  server_.add_reply(route + "limit=1&cursor=6",
                    R"({"next_cursor":9,"flows":[{"source":"fd00::1","source_port":53}]})");
  ASSERT_EQ(run_cli("flows acme/edge --limit 2"), kExitSuccess) << error_output_;
  EXPECT_THAT(output_, AllOf(ContainsRegex("10.0.0.1:99 .* 3 +180"), HasSubstr("[fd00::1]:53")));
  EXPECT_THAT(error_output_, HasSubstr("--cursor 9"));
}

TEST_F(CliTest, StatusFailsWithoutAQuorum) {
  server_.add_reply("GET /v1/status", R"({"quorum":true,"problems":["s1 is disconnected"]})");
  server_.add_reply("GET /v1/status", R"({"controller":"c1"})");
  EXPECT_EQ(run_cli("status"), kExitSuccess);
  EXPECT_THAT(output_, HasSubstr("Problems:\n  s1 is disconnected\n"));
  EXPECT_EQ(run_cli("status"), kExitUnavailable);
  EXPECT_THAT(output_, ContainsRegex("Quorum: +no"));
}

}  // namespace
}  // namespace zinnia::cli::query_commands_test
