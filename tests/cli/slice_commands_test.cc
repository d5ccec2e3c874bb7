#include <absl/strings/str_replace.h>

#include "cli/cli_fixture.h"
#include "config/json_message.h"
#include "config/yaml_message.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli::slice_commands_test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr char kCreated[] = R"({"outcome":"OUTCOME_CREATED"})";
constexpr char kAbsent[] = R"({"error":"no such slice"})";

std::string edit_example(const std::string& old_text, const std::string& new_text) {
  return absl::StrReplaceAll(read_yaml_file("firewall.yaml").value(), {{old_text, new_text}});
}

TEST_F(CliTest, ExamplesAreValidAndNormalizedOutputIsASliceFile) {
  ASSERT_EQ(run_cli("validate -f firewall.yaml meter.yaml"), kExitSuccess) << error_output_;
  EXPECT_EQ(output_, "slice/acme is valid\nslice/billing is valid\n");
  ASSERT_EQ(run_cli("validate -f firewall.yaml meter.yaml -o yaml"), kExitSuccess);
  const std::string normalized = output_;
  EXPECT_THAT(normalized, HasSubstr("backups: 2"));
  write_file("both.yaml", normalized);
  ASSERT_EQ(run_cli("validate -f both.yaml -o yaml"), kExitSuccess) << error_output_;
  EXPECT_EQ(output_, normalized);
  EXPECT_THAT(server_.get_routes(), IsEmpty());
}

TEST_F(CliTest, ApplyChecksEverySliceBeforeItChangesOne) {
  for (const std::string name : {"acme", "billing"}) {
    server_.add_reply("POST /v1/slices/" + name + "/check", kCreated);
    server_.add_reply("PUT /v1/slices/" + name, kCreated, 201);
  }
  ASSERT_EQ(run_cli("apply -f firewall.yaml -f meter.yaml"), kExitSuccess) << error_output_;
  EXPECT_EQ(output_, "slice/acme created\nslice/billing created\n");
  EXPECT_THAT(server_.get_routes(),
              ElementsAre("POST /v1/slices/acme/check", "POST /v1/slices/billing/check",
                          "PUT /v1/slices/acme", "PUT /v1/slices/billing"));
  proto::SliceSpec slice;
  ASSERT_TRUE(parse_json_message(server_.get_request_body(2), slice).ok());
  EXPECT_EQ(slice.limits().flows(), 500'000);
}

TEST_F(CliTest, ApplyChangesNothingIfTheControllerRefusesALaterSlice) {
  server_.add_reply("POST /v1/slices/acme/check", kCreated);
  server_.add_reply("POST /v1/slices/billing/check",
                    R"({"error":"attachments[1].gateway: unknown switch gw2"})", 409);
  EXPECT_EQ(run_cli("apply -f firewall.yaml meter.yaml"), kExitRefused);
  EXPECT_EQ(error_output_, "error: meter.yaml:11: attachments[1].gateway: unknown switch gw2\n");
  EXPECT_THAT(server_.get_routes(), Each(StartsWith("POST")));
}

TEST_F(CliTest, ApplySendsNothingIfALaterFileIsInvalid) {
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {edit_example("to: wan", "to: wam"), "bad.yaml:29: links[1].to: unknown attachment"},
           {edit_example("acme", "billing"), R"(bad.yaml:4: name: slice "billing" is already)"},
           {edit_example("acme-wan", "billing-uplink"),
            R"(bad.yaml:11: attachments[1].stream.listen: slice "b)"},
           {edit_example("udp_s", "udp"),
            R"(bad.yaml:26: vswitches[0].functions[0].firewall.t)"}}) {
    write_file("bad.yaml", text);
    EXPECT_EQ(run_cli("apply -f meter.yaml -f bad.yaml"), kExitInvalidInput);
    EXPECT_THAT(error_output_, StartsWith("error: " + expected_error));
  }
  EXPECT_THAT(server_.get_routes(), IsEmpty());
}

TEST_F(CliTest, ApplyReadsStandardInputAndDryRunOnlyChecks) {
  server_.add_reply("POST /v1/slices/acme/check", kCreated);
  std::stringbuf input(read_yaml_file("firewall.yaml").value());
  std::streambuf* original_input = std::cin.rdbuf(&input);
  EXPECT_EQ(run_cli("apply -f - --dry-run"), kExitSuccess);
  std::cin.rdbuf(original_input);
  EXPECT_EQ(output_, "slice/acme created (dry run)\n");
  EXPECT_THAT(server_.get_routes(), ElementsAre("POST /v1/slices/acme/check"));
}

TEST_F(CliTest, ApplyWaitsUntilTheSliceIsProtected) {
  server_.add_reply("PUT /v1/slices/acme", kCreated);
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme","health":"HEALTH_STARTING",
                    "attachments":[{"name":"lan","detail":"address in use"}]})");
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme","health":"HEALTH_PROTECTED"})");
  ASSERT_EQ(run_cli("apply -f firewall.yaml --wait -o json"), kExitSuccess);
  EXPECT_EQ(error_output_, "slice/acme is starting; lan: address in use\n");
  proto::ApplyOutput output;
  ASSERT_TRUE(parse_json_message(output_, output).ok());
  EXPECT_EQ(output.results(0).slice().health(), proto::HEALTH_PROTECTED);
}

TEST_F(CliTest, ApplyConfirmsNoUpdateThatARestoreHasLost) {
  server_.add_reply("PUT /v1/slices/acme", R"({"outcome":"OUTCOME_UPDATED",
                    "slice":{"id":7,"generation":2,"spec":{"description":"applied"}}})");
  server_.add_reply("GET /v1/slices/acme",
                    R"({"name":"acme","id":7,"generation":1,"health":"HEALTH_PROTECTED"})");
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme","id":7,"generation":2,
                    "health":"HEALTH_PROTECTED","spec":{"description":"other"}})");
  EXPECT_NE(run_cli("apply -f firewall.yaml --wait"), kExitSuccess);
  EXPECT_THAT(error_output_, HasSubstr("has generation 1 instead of the applied 2"));
  EXPECT_THAT(error_output_, HasSubstr("no longer has the applied specification"));
}

TEST_F(CliTest, RotateKeyRepeatsARequestThatARestoreHasLost) {
  const std::string rotating = R"({"send_key_id":1,"accepted_key_ids":[1,2]})";
  server_.add_reply("POST /v1/slices/acme/keys/rotate", rotating);
  server_.add_reply("GET /v1/slices/acme/keys", rotating);
  server_.add_reply("GET /v1/slices/acme/keys", R"({"send_key_id":2,"accepted_key_ids":[2]})");
  server_.add_reply("GET /v1/slices/acme/keys", R"({"send_key_id":3,"accepted_key_ids":[3]})");
  EXPECT_EQ(run_cli("rotate-key acme"), kExitSuccess);
  EXPECT_EQ(output_, "slice acme now uses only key 3\n");
}

TEST_F(CliTest, ApplyWaitsForAnOutdatedStandby) {
  server_.add_reply("PUT /v1/slices/acme", kCreated);
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme","health":"HEALTH_PROTECTED",
                    "attachments":[{"name":"lan","outdated_standbys":["gw2"]}]})");
  server_.add_reply("GET /v1/slices/acme", R"({"name":"acme","health":"HEALTH_PROTECTED"})");
  ASSERT_EQ(run_cli("apply -f firewall.yaml --wait"), kExitSuccess);
  EXPECT_EQ(error_output_, "slice/acme is protected; lan: waiting for standby gw2\n");
}

TEST_F(CliTest, DeleteTakesNamesOrFiles) {
  server_.add_reply("DELETE /v1/slices/acme", "{}");
  for (const char* command : {"delete acme", "delete slice acme", "delete -f firewall.yaml"}) {
    EXPECT_EQ(run_cli(command), kExitSuccess);
    EXPECT_EQ(output_, "slice/acme deleted\n");
  }
  EXPECT_EQ(run_cli("delete"), kExitInvalidInput);
  EXPECT_EQ(run_cli("delete slice"), kExitInvalidInput);
}

TEST_F(CliTest, DeleteOfAnAbsentSliceFailsWithoutIfExists) {
  server_.add_reply("DELETE /v1/slices/typo", kAbsent, 404);
  EXPECT_EQ(run_cli("delete typo"), kExitNotFound);
  EXPECT_EQ(run_cli("delete typo --if-exists"), kExitSuccess);
  EXPECT_EQ(output_, "slice/typo does not exist\n");
}

TEST_F(CliTest, DeleteChangesNothingIfOneNameIsAbsent) {
  server_.add_reply("GET /v1/slices/acme", "{}");
  server_.add_reply("GET /v1/slices/typo", kAbsent, 404);
  EXPECT_EQ(run_cli("delete acme typo"), kExitNotFound);
  EXPECT_THAT(server_.get_routes(), Each(StartsWith("GET")));
}

}  // namespace
}  // namespace zinnia::cli::slice_commands_test
