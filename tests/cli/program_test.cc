#include "cli/cli_fixture.h"
#include "cli/endpoints.h"

namespace zinnia::cli::program_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(CliTest, PrintsHelpAndVersion) {
  EXPECT_EQ(run_cli("--version"), kExitSuccess);
  EXPECT_EQ(output_, "zinnia 1.2.3\n");
  EXPECT_EQ(run_cli("move --help"), kExitSuccess);
  EXPECT_THAT(output_, HasSubstr("--dry-run"));
}

TEST_F(CliTest, UsageErrorsNameTheCauseAndSendNothing) {
  for (const auto& [command, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"", "a command is required"},
           {"aply", R"(did you mean "apply"?)"},
           {"get slics", R"(did you mean "slices"?)"},
           {"get", "see `zinnia get --help`"},
           {"get move -1", "expected an integer"},
           {"get slice a/b", "invalid name"},
           {"status -o xml", "xml"},
           {"move acme", "--to is required"},
           {"move acme/ --to s1", "a name is required"},
           {"move acme --to s1 --timeout soon", "expected a duration"},
           {"flows acme --limit 0", "expected an integer from 1 to 1000000"},
           {"apply -f absent.yaml", "absent.yaml: cannot read the file"}}) {
    EXPECT_EQ(run_cli(command), kExitInvalidInput) << command;
    EXPECT_THAT(error_output_, HasSubstr(expected_error));
  }
  EXPECT_THAT(server_.get_routes(), IsEmpty());
}

TEST_F(CliTest, EachEndpointSourceOverridesTheOnesBelowIt) {
  unsetenv("ZINNIA_ENDPOINTS");
  unsetenv("ZINNIA_CONFIG");
  setenv("XDG_CONFIG_HOME", directory_.c_str(), 1);
  std::filesystem::create_directory("zinnia");
  EXPECT_THAT(resolve_endpoints({}).value(), ElementsAre("127.0.0.1:7480"));
  write_file("zinnia/config.yaml", "endpoints: config:1");
  EXPECT_THAT(resolve_endpoints({}).value(), ElementsAre("config:1"));
  std::filesystem::remove("zinnia/config.yaml");
  write_file("zinnia/lab.yaml", "endpoints: [lab:1, lab:2]");
  EXPECT_THAT(resolve_endpoints({}).value(), ElementsAre("lab:1", "lab:2"));
  setenv("ZINNIA_CONFIG", "other.yaml", 1);
  write_file("other.yaml", "\nendpoints: [other]");
  EXPECT_EQ(resolve_endpoints({}).status().message(),
            R"(other.yaml:2: endpoints: invalid endpoint "other": expected HOST:PORT)");
  setenv("ZINNIA_ENDPOINTS", "a:1, b:2", 1);
  EXPECT_THAT(resolve_endpoints({}).value(), ElementsAre("a:1", "b:2"));
  EXPECT_THAT(resolve_endpoints("option:1").value(), ElementsAre("option:1"));
  EXPECT_FALSE(resolve_endpoints("").ok());
}

TEST_F(CliTest, TwoConfiguredClustersNeedAnExplicitChoice) {
  for (const char* name : {"ZINNIA_ENDPOINTS", "ZINNIA_CONFIG", "ZINNIA_TLS_DIRECTORY"}) {
    unsetenv(name);
  }
  setenv("XDG_CONFIG_HOME", directory_.c_str(), 1);
  std::filesystem::create_directories("zinnia/tls");
  write_file("zinnia/lab.yaml", "endpoints: lab:1");
  EXPECT_THAT(resolve_endpoints({}).status().ToString(), HasSubstr("two clusters"));
  std::filesystem::remove("zinnia/tls");
  write_file("zinnia/config.yaml", "endpoints: config:1");
  EXPECT_THAT(resolve_endpoints({}).status().ToString(),
              testing::ContainsRegex("--config .*/config.yaml.*--config .*/lab.yaml"));
  EXPECT_THAT(resolve_tls_identity({}, "").status().ToString(), HasSubstr("two clusters"));
  setenv("ZINNIA_ENDPOINTS", "variable:1", 1);
  EXPECT_THAT(resolve_endpoints({}, "zinnia/config.yaml").value(), ElementsAre("config:1"));
  EXPECT_THAT(resolve_endpoints({}, "zinnia/lab.yaml").value(), ElementsAre("lab:1"));
}

}  // namespace
}  // namespace zinnia::cli::program_test
