#include "cli/cli_fixture.h"

namespace zinnia::cli::slice_directories_test {
namespace {

using testing::HasSubstr;

TEST_F(CliTest, DirectorySelectsItsVisibleYamlFilesInOrder) {
  std::filesystem::rename("meter.yaml", "a.yml");
  std::filesystem::create_directory("nested");
  for (const char* path : {"README.md", ".gitlab-ci.yml", "a.yml~", "nested/b.yaml"}) {
    write_file(path, "invalid");
  }
  EXPECT_EQ(run_cli("validate -f ."), kExitSuccess) << error_output_;
  EXPECT_EQ(output_, "slice/billing is valid\nslice/acme is valid\n");
}

TEST_F(CliTest, ApplyRefusesAnEmptyDirectoryAndDuplicateNames) {
  std::filesystem::create_directory("empty");
  EXPECT_EQ(run_cli("apply -f empty"), kExitInvalidInput);
  EXPECT_THAT(error_output_, HasSubstr("empty: the directory has no *.yaml or *.yml file"));
  std::filesystem::copy("firewall.yaml", "z.yml");
  EXPECT_EQ(run_cli("apply -f ."), kExitInvalidInput);
  EXPECT_EQ(error_output_,
            "error: ./z.yml:4: name: slice \"acme\" is already defined at ./firewall.yaml:4\n");
  EXPECT_THAT(server_.get_routes(), testing::IsEmpty());
}

TEST_F(CliTest, ExportSkipsADeletedSliceOnlyIfItWasNotNamed) {
  server_.add_reply("GET /v1/slices", R"({"slices":[{"name":"acme"},{"name":"deleted"}]})");
  server_.add_reply("GET /v1/slices/acme", R"({"generation":"7","spec":{"name":"acme"}})");
  server_.add_reply("GET /v1/slices/deleted", R"({"error":"no such slice"})", 404);
  EXPECT_EQ(run_cli("export"), kExitSuccess);
  EXPECT_EQ(output_, "---\nname: acme\n");
  EXPECT_EQ(run_cli("export acme deleted"), kExitNotFound);
  EXPECT_EQ(output_, "");
  EXPECT_EQ(run_cli("export --output-directory meter.yaml"), kExitFailure);
  EXPECT_THAT(error_output_, HasSubstr("cannot write meter.yaml/acme.yaml"));
}

}  // namespace
}  // namespace zinnia::cli::slice_directories_test
