// The commands say which parts of an answer the controller does not know.

#include "cli/cli_fixture.h"

namespace zinnia::cli::unknown_answers_test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

TEST_F(CliTest, StatusHasNoCountsBeforeTheStoreIsLoaded) {
  server_.add_reply("GET /v1/status", R"({"controller":"c1","is_loading_store":true})");
  EXPECT_NE(run_cli("status"), kExitSuccess);
  EXPECT_THAT(output_, ContainsRegex("Slices: +unknown"));
}

TEST_F(CliTest, DescribeShowsNoZerosForAnEndpointWithoutStatistics) {
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme"})");
  server_.add_reply("GET /v1/slices/acme/statistics",
                    R"({"endpoints":[{"name":"edge","switch_name":"s1"}]})");
  ASSERT_EQ(run_cli("describe slice acme"), kExitSuccess);
  EXPECT_THAT(output_, ContainsRegex("edge +s1 +unknown"));
}

TEST_F(CliTest, ApplyNamesAStandbyThatHasNotConfirmed) {
  server_.add_reply("PUT /v1/slices/acme", R"({"outcome":"OUTCOME_UPDATED"})");
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme","health":"HEALTH_PROTECTED",
                    "attachments":[{"name":"lan","unconfirmed_standbys":["gw2"]}]})");
  ASSERT_EQ(run_cli("apply -f firewall.yaml --wait"), kExitSuccess);
  EXPECT_THAT(error_output_, HasSubstr("standby gw2 of lan is not connected"));
}

}  // namespace
}  // namespace zinnia::cli::unknown_answers_test
