// `schema`.
#include "cli/commands.h"
#include "config/json_schema.h"

namespace zinnia::cli {

void add_schema_command(CommandTable& commands) {
  const auto print_schema = [](ApiClient& /*client*/, Console& console) {
    console.print_text(format_file_schema(*proto::SliceSpec::descriptor()));
    return absl::OkStatus();
  };
  commands.add_command("schema", "Print the JSON Schema of the slice file",
                       {.handler = print_schema, .needs_endpoints = false});
}

}  // namespace zinnia::cli
