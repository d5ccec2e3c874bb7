#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string_view>

namespace zinnia {

// Replaces `path` atomically and durably with a file that only its owner can read. Thread-safe.
absl::Status write_backup_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace zinnia
