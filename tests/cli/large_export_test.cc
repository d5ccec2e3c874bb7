#include <fmt/format.h>

#include "cli/cli_fixture.h"
#include "cli/slice_files.h"
#include "config/json_message.h"
#include "zinnia/api.pb.h"

namespace zinnia::cli::large_export_test {
namespace {

// OPS-527
TEST_F(CliTest, TheExportOfALargeSliceIsAValidFile) {
  std::string file = "name: large\nx-acl: &acl\n";
  for (int index = 0; index < 3000; ++index) {
    file += fmt::format(
        "  - {{name: ticket-{}, action: allow, from: inside, protocol: tcp, "
        "source: 10.{}.{}.0/24, destination_ports: {}}}\n",
        index, index / 256, index % 256, 1024 + index);
  }
  std::string vswitches = "vswitches:\n";
  std::string links = "links:\n  - {from: lan, to: v0.inside}\n";
  for (int index = 0; index < 8; ++index) {
    vswitches += fmt::format("  - {{name: v{}, functions: [firewall: {{rules: *acl}}]}}\n", index);
    links += fmt::format("  - {{from: v{}.outside, to: {}}}\n", index,
                         index == 7 ? "wan" : fmt::format("v{}.inside", index + 1));
  }
  write_file("input.yaml", file + vswitches + links + R"(attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./lan"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./wan"}}
)");
  const auto documents = read_slice_files({"input.yaml"});
  ASSERT_EQ(documents.status(), absl::OkStatus());
  proto::SliceView view;
  *view.mutable_spec() = documents->front().spec;
  server_.add_reply("GET /v1/slices/large", format_json_message(view, JsonLayout::kRequest));
  ASSERT_EQ(run_cli("export large --output-directory slices"), kExitSuccess) << error_output_;
  EXPECT_EQ(run_cli("validate -f slices"), kExitSuccess) << error_output_;
}

}  // namespace
}  // namespace zinnia::cli::large_export_test
