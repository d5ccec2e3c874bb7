// `export`.
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <set>

#include "cli/commands.h"
#include "cli/slice_files.h"
#include "config/yaml_message.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli {
namespace {

struct ExportOptions {
  std::vector<std::string> names;
  std::string output_directory;
};

// Returns the slices `selected_names`, or all if that is empty, sorted by name.
absl::StatusOr<proto::ValidateOutput> fetch_specs(const std::vector<std::string>& selected_names,
                                                  ApiClient& client) {
  std::set<std::string> names(selected_names.begin(), selected_names.end());
  if (names.empty()) {
    const absl::StatusOr<proto::SliceList> list = client.list_slices();
    if (!list.ok()) {
      return list.status();
    }
    for (const proto::SliceView& slice : list->slices()) {
      names.insert(slice.name());
    }
  }
  proto::ValidateOutput output;
  for (const std::string& name : names) {
    const absl::StatusOr<proto::SliceView> slice = client.get_slice(name);
    if (absl::IsNotFound(slice.status()) && selected_names.empty()) {
      // It was deleted after list_slices().
      continue;
    }
    if (!slice.ok()) {
      return slice.status();
    }
    *output.add_slices() = slice->spec();
  }
  return output;
}

absl::Status write_slice_file(const proto::SliceSpec& slice, const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::exists(path, error) && !std::filesystem::is_empty(path, error)) {
    const auto documents = read_slice_files({path.string()});
    if (!documents.ok()) {
      return absl::FailedPreconditionError(fmt::format("cannot replace {}: {}; move or delete it",
                                                       path.string(),
                                                       std::string(documents.status().message())));
    }
    if (documents->size() != 1 || documents->front().spec.name() != slice.name()) {
      return absl::FailedPreconditionError(
          fmt::format("cannot replace {}: it does not define only slice \"{}\"; move or delete it",
                      path.string(), slice.name()));
    }
  }
  std::filesystem::create_directories(path.parent_path(), error);
  if (!error) {
    // A failed write must leave the existing file intact.
    const std::string temporary_path = fmt::format("{}.{}.tmp", path.string(), getpid());
    std::ofstream file(temporary_path);
    file << format_yaml_message(slice);
    file.close();
    if (file && std::rename(temporary_path.c_str(), path.c_str()) == 0) {
      return absl::OkStatus();
    }
    error.assign(errno, std::generic_category());
    std::remove(temporary_path.c_str());
  }
  return absl::InternalError(fmt::format("cannot write {}: {}", path.string(), error.message()));
}

absl::Status run_export(const ExportOptions& options, ApiClient& client, Console& console) {
  const absl::StatusOr<proto::ValidateOutput> output = fetch_specs(options.names, client);
  if (!output.ok()) {
    return output.status();
  }
  if (output->slices().empty()) {
    console.print_note("There are no slices.");
  }
  const bool is_json = console.get_format() == OutputFormat::kJson;
  console.set_format(is_json ? OutputFormat::kJson : OutputFormat::kYaml);
  for (const proto::SliceSpec& slice : output->slices()) {
    if (!options.output_directory.empty()) {
      const auto path = std::filesystem::path(options.output_directory) / (slice.name() + ".yaml");
      if (absl::Status status = write_slice_file(slice, path); !status.ok()) {
        return status;
      }
      console.print_note("wrote " + path.string());
    } else if (!is_json) {
      console.print_record(slice, "");
    }
  }
  if (is_json) {
    console.print_if_structured(*output);
  }
  return absl::OkStatus();
}

}  // namespace

void add_export_command(CommandTable& commands) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = commands.add_command("export", "Print slices as a file that `apply` accepts",
                                           {bind_options(run_export, options)});
  command.add_option("names", options->names, "Slice names (default: every slice)")
      ->check(make_name_validator());
  command
      .add_option("--output-directory", options->output_directory,
                  "Write or replace one file NAME.yaml per slice instead")
      ->type_name("DIRECTORY");
}

}  // namespace zinnia::cli
