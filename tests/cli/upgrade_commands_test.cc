#include "cli/cli_fixture.h"

namespace zinnia::cli::upgrade_commands_test {
namespace {

using testing::HasSubstr;

// OPS-741
TEST_F(CliTest, AnEarlierControllerDoesNotFinalizeAMixedCluster) {
  const std::string reply = R"({"active_level":3,"target_level":3,
      "controllers":[{"name":"c1","max_level":3},{"name":"c2","max_level":4}]})";
  server_.add_reply("GET /v1/upgrade", reply);
  server_.add_reply("POST /v1/upgrade/finalize", reply);
  ASSERT_EQ(run_cli("upgrade status"), kExitSuccess) << error_output_;
  EXPECT_THAT(output_, HasSubstr("blocked"));
  EXPECT_NE(run_cli("upgrade finalize"), kExitSuccess);
  EXPECT_THAT(error_output_, HasSubstr("cannot activate feature level 4"));
  EXPECT_THAT(server_.get_routes(), testing::Each("GET /v1/upgrade"));
}

}  // namespace
}  // namespace zinnia::cli::upgrade_commands_test
