#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "config/source_map.h"
#include "zinnia/slice.pb.h"

namespace zinnia::cli {

struct SliceDocument {
  proto::SliceSpec spec;
  SourceMap source;
};

// Parses every document of every file, and checks only that the slices' names are valid and
// distinct. The path "-" selects standard input, and a directory its *.yaml and *.yml files that
// are not hidden, sorted by name.
absl::StatusOr<std::vector<SliceDocument>> read_slice_files(const std::vector<std::string>& paths);

// Also validates each slice, and checks that no two listen on the same address of a gateway.
absl::StatusOr<std::vector<SliceDocument>> load_slice_files(const std::vector<std::string>& paths);

}  // namespace zinnia::cli
