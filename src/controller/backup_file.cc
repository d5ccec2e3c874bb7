#include "controller/backup_file.h"

#include <fmt/chrono.h>

#include <system_error>

#include "transport/durable_file.h"

namespace zinnia {

absl::StatusOr<std::filesystem::path> write_backup_files(
    const std::filesystem::path& data_directory, const kv::Snapshot& snapshot,
    std::string_view contents) {
  // Two backups with the same name have the same contents.
  const std::filesystem::path path =
      data_directory / "backups" /
      fmt::format("store-{:%Y%m%dT%H%M%S}Z-{}-{}.backup", fmt::gmtime(std::time(nullptr)),
                  snapshot.generation, snapshot.revision);
  std::error_code error;
  std::filesystem::create_directory(path.parent_path(), error);
  absl::Status status =
      error ? absl::InternalError(
                  fmt::format("cannot create {}: {}", path.parent_path().string(), error.message()))
            : replace_file_durably(path, contents);
  if (status.ok()) {
    status = replace_file_durably(data_directory / "store.backup", contents);
  }
  return status.ok() ? absl::StatusOr<std::filesystem::path>(path) : status;
}

}  // namespace zinnia
