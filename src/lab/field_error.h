#pragma once

#include <absl/status/status.h>

#include <string>

namespace zinnia::lab {

// An error of the form that SourceMap::locate_error() turns into a file and line.
inline absl::Status make_field_error(const std::string& path, const std::string& cause) {
  return absl::InvalidArgumentError(path + ": " + cause);
}

// Puts `path` in front of an error that starts with the path of a nested field.
inline absl::Status nest_field_error(const std::string& path, const absl::Status& status) {
  return status.ok() ? status
                     : absl::InvalidArgumentError(path + "." + std::string(status.message()));
}

}  // namespace zinnia::lab
