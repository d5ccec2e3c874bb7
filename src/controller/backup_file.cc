#include "controller/backup_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/chrono.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>
#include <system_error>

namespace zinnia {
namespace {

absl::Status write_backup_file(const std::filesystem::path& path, std::string_view contents) {
  const auto create_error = [&] {
    return absl::InternalError(fmt::format("cannot write the backup {}: {}", path.string(),
                                           std::generic_category().message(errno)));
  };
  std::string temporary_path = path.string() + ".XXXXXX";
  const int file = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (file < 0) {
    return create_error();
  }
  const absl::Cleanup close_file = [&] {
    close(file);
    unlink(temporary_path.c_str());
  };
  while (!contents.empty()) {
    const ssize_t written_size = write(file, contents.data(), contents.size());
    if (written_size < 0) {
      return create_error();
    }
    contents.remove_prefix(written_size);
  }
  if (fsync(file) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return create_error();
  }
  const int directory = open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const absl::Cleanup close_directory = [&] { close(directory); };
  return directory >= 0 && fsync(directory) == 0 ? absl::OkStatus() : create_error();
}

}  // namespace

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
            : write_backup_file(path, contents);
  if (status.ok()) {
    status = write_backup_file(data_directory / "store.backup", contents);
  }
  return status.ok() ? absl::StatusOr<std::filesystem::path>(path) : status;
}

}  // namespace zinnia
