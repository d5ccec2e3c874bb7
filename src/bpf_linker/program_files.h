#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>

#include "zinnia/program_module.pb.h"
#include "zinnia/slice.pb.h"

namespace zinnia::bpf {

// Returns the object file at `path`. A name that ends in .c is compiled with clang-19, or with the
// command in the variable ZINNIA_CLANG, whose diagnostics go to standard error.
absl::StatusOr<std::string> read_object_file(const std::filesystem::path& path);

// Applies link_object() to that.
absl::StatusOr<proto::ProgramModule> build_module(const std::filesystem::path& path,
                                                  const std::string& function_name);

// Replaces the `file` and `function` of each program with its `module`. Paths are relative to
// `directory`. An error begins with the field's path in `slice`.
absl::Status embed_modules(const std::filesystem::path& directory, proto::SliceSpec& slice);

}  // namespace zinnia::bpf
