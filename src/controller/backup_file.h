#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string_view>

#include "store/store.h"

namespace zinnia {

// Writes `contents`, the encoding of `snapshot`, to a new file in DATA_DIRECTORY/backups, and
// returns its path. DATA_DIRECTORY/store.backup becomes a copy of it. The files appear atomically,
// are durable, and only their owner can read them. Thread-safe.
absl::StatusOr<std::filesystem::path> write_backup_files(
    const std::filesystem::path& data_directory, const kv::Snapshot& snapshot,
    std::string_view contents);

}  // namespace zinnia
