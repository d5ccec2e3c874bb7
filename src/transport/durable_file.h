#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string_view>

namespace zinnia {

// After a power failure, `path` has either `contents` or its former contents. Only its owner can
// read it.
absl::Status replace_file_durably(const std::filesystem::path& path, std::string_view contents);

}  // namespace zinnia
