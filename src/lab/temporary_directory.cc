#include "lab/temporary_directory.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "lab/status_macros.h"

namespace zinnia::lab {
namespace {

// The second attempt covers a store that was still writing when its lab was killed.
constexpr const char* kRemoverScript =
    R"(read -r _; rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; })";

std::filesystem::path get_temporary_root() {
  const char* root = std::getenv("TMPDIR");
  return root != nullptr && *root != '\0' ? std::filesystem::absolute(root) : "/tmp";
}

std::filesystem::path choose_parent_directory() {
  // Each etcd member preallocates 128 MiB, and a container's /dev/shm often has only 64 MiB.
  constexpr uint64_t kMinFreeBytes = uint64_t{2} << 30;
  constexpr const char* kTmpfsPath = "/dev/shm";
  struct statvfs usage{};
  if (access(kTmpfsPath, W_OK) == 0 && statvfs(kTmpfsPath, &usage) == 0 &&
      usage.f_bavail * usage.f_frsize >= kMinFreeBytes) {
    return kTmpfsPath;
  }
  return get_temporary_root();
}

absl::StatusOr<std::filesystem::path> create_unique_directory(const std::filesystem::path& parent) {
  std::string path = parent / "zinnia-lab-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return absl::ErrnoToStatus(errno,
                               absl::StrCat("cannot create a directory in ", parent.c_str()));
  }
  // A gateway refuses a socket path with a symbolic link.
  return std::filesystem::canonical(path);
}

}  // namespace

absl::StatusOr<std::filesystem::path> create_log_directory() {
  return create_unique_directory(get_temporary_root());
}

absl::StatusOr<std::unique_ptr<TemporaryDirectory>> TemporaryDirectory::create_directory() {
  std::unique_ptr<TemporaryDirectory> directory(new TemporaryDirectory);
  ZINNIA_ASSIGN_OR_RETURN(directory->path_, create_unique_directory(choose_parent_directory()));
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return absl::ErrnoToStatus(errno, "pipe2");
  }
  directory->pipe_descriptor_ = descriptors[1];
  auto remover = Process::start_process(
      {.arguments = {"/bin/sh", "-c", kRemoverScript, "sh", directory->path_},
       .output_path = "/dev/null",
       .input_descriptor = descriptors[0],
       .outlives_parent = true});
  close(descriptors[0]);
  ZINNIA_ASSIGN_OR_RETURN(directory->remover_, std::move(remover));
  return directory;
}

TemporaryDirectory::~TemporaryDirectory() {
  if (pipe_descriptor_ >= 0) {
    close(pipe_descriptor_);
  }
  if (remover_ != nullptr) {
    remover_->wait_for_exit();
  } else {
    rmdir(path_.c_str());
  }
}

}  // namespace zinnia::lab
