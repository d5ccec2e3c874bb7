#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "switch/port/stream_listener.h"

namespace zinnia {
namespace {

TEST(RealSocketPath, APathWithoutASymbolicLinkIsResolvedOnce) {
  namespace fs = std::filesystem;
  const fs::path directory =
      fs::canonical(::testing::TempDir()) / ("zinnia-path-" + std::to_string(getpid()));
  fs::create_directories(directory / "real");
  proto::AttachmentStatus status;
  status.mutable_spec()->mutable_stream()->set_listen("unix:" + (directory / "link/port").string());
  std::set<std::string> checked_paths;
  add_real_socket_path(status, checked_paths);
  fs::create_directory_symlink("real", directory / "link");
  add_real_socket_path(status, checked_paths);
  EXPECT_EQ(status.real_socket_path(), "");
  checked_paths.clear();
  add_real_socket_path(status, checked_paths);
  EXPECT_EQ(status.real_socket_path(), (directory / "real/port").string());
  fs::remove_all(directory);
}

}  // namespace
}  // namespace zinnia
