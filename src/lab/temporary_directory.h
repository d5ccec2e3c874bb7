#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>

#include "lab/process.h"

namespace zinnia::lab {

// Creates $TMPDIR/zinnia-lab-XXXXXX, readable by its owner only. The caller removes it.
absl::StatusOr<std::filesystem::path> create_log_directory();

// A directory on tmpfs, if there is one, for stores and sockets. It holds memory, so it is removed
// even if this process is killed: a shell removes it when a pipe from this process closes.
class TemporaryDirectory {
 public:
  static absl::StatusOr<std::unique_ptr<TemporaryDirectory>> create_directory();

  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  TemporaryDirectory() = default;

  std::filesystem::path path_;
  int pipe_descriptor_ = -1;
  std::unique_ptr<Process> remover_;
};

}  // namespace zinnia::lab
