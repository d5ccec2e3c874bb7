#include "transport/durable_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>
#include <system_error>

namespace zinnia {

absl::Status replace_file_durably(const std::filesystem::path& path, std::string_view contents) {
  const auto create_error = [&] {
    return absl::InternalError(
        fmt::format("cannot write {}: {}", path.string(), std::generic_category().message(errno)));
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

}  // namespace zinnia
