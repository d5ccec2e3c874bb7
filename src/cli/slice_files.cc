#include "cli/slice_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "bpf_linker/program_files.h"
#include "config/yaml_message.h"
#include "spec/attachment_spec.h"
#include "spec/slice_validation.h"

namespace zinnia::cli {
namespace {

// Replaces each directory in `paths` with its slice files.
absl::StatusOr<std::vector<std::string>> expand_directories(const std::vector<std::string>& paths) {
  std::vector<std::string> file_paths;
  for (const std::string& path : paths) {
    std::error_code error;
    if (path == "-" || !std::filesystem::is_directory(path, error)) {
      file_paths.push_back(path);
      continue;
    }
    const auto first_index = std::ssize(file_paths);
    for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with('.') && (name.ends_with(".yaml") || name.ends_with(".yml")) &&
          !entry.is_directory(error)) {
        file_paths.push_back(entry.path());
      }
    }
    if (std::ssize(file_paths) == first_index) {
      return absl::InvalidArgumentError(fmt::format(
          "{}: {}", path,
          error ? error.message()
                : "the directory has no *.yaml or *.yml file; subdirectories are not read"));
    }
    std::sort(file_paths.begin() + first_index, file_paths.end());
  }
  return file_paths;
}

absl::Status append_documents(const std::string& path, std::vector<SliceDocument>& documents) {
  const absl::StatusOr<std::string> text = read_yaml_file(path);
  if (!text.ok()) {
    return text.status();
  }
  const size_t first_index = documents.size();
  auto sources = parse_yaml_documents(*text, path == "-" ? "<stdin>" : path,
                                      [&documents] { return &documents.emplace_back().spec; });
  for (size_t index = 0; sources.ok() && index < sources->size(); ++index) {
    SliceDocument& document = documents[first_index + index];
    document.source = std::move((*sources)[index]);
    if (const absl::Status status =
            bpf::embed_modules(std::filesystem::path(path).parent_path(), document.spec);
        !status.ok()) {
      return document.source.locate_error(status);
    }
  }
  return sources.status();
}

absl::Status make_error(const SliceDocument& document, const std::string& path,
                        const std::string& cause) {
  return document.source.locate_error(absl::InvalidArgumentError(path + ": " + cause));
}

}  // namespace

absl::StatusOr<std::vector<SliceDocument>> read_slice_files(const std::vector<std::string>& paths) {
  const auto file_paths = expand_directories(paths);
  if (!file_paths.ok()) {
    return file_paths.status();
  }
  std::vector<SliceDocument> documents;
  for (const std::string& path : *file_paths) {
    if (absl::Status status = append_documents(path, documents); !status.ok()) {
      return status;
    }
  }
  std::map<std::string, std::string> locations;
  for (const SliceDocument& document : documents) {
    const std::string& name = document.spec.name();
    if (const absl::Status status = validate_name(name); !status.ok()) {
      return make_error(document, "name", std::string(status.message()));
    }
    const auto [first, is_new] = locations.emplace(name, document.source.format_location("name"));
    if (!is_new) {
      return make_error(document, "name",
                        fmt::format("slice \"{}\" is already defined at {}", name, first->second));
    }
  }
  return documents;
}

absl::StatusOr<std::vector<SliceDocument>> load_slice_files(const std::vector<std::string>& paths) {
  auto documents = read_slice_files(paths);
  if (!documents.ok()) {
    return documents;
  }
  std::map<std::string, GatewayClaims> claims;
  for (const SliceDocument& document : *documents) {
    if (const absl::Status status = validate_slice(document.spec); !status.ok()) {
      return document.source.locate_error(status);
    }
    for (int index = 0; index < document.spec.attachments_size(); ++index) {
      const proto::AttachmentSpec& attachment = document.spec.attachments(index);
      if (const auto conflict = add_named_claims(
              claims, attachment, fmt::format("slice \"{}\"", document.spec.name()))) {
        return document.source.locate_error(absl::InvalidArgumentError(fmt::format(
            "attachments[{}].{} at gateway {}", index, conflict->description, conflict->gateway)));
      }
    }
  }
  return documents;
}

}  // namespace zinnia::cli
