#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "gateway/port/stream/stream_listener.h"

namespace zinnia::real_socket_path_test {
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

// GW-1101. Unlike a bind mount, a relative path is an alias that needs no privilege.
TEST(SocketAlias, TheFirstPathIsAnAliasOnceTheLatestPathIsGone) {
  namespace fs = std::filesystem;
  const fs::path directory =
      fs::canonical(::testing::TempDir()) / ("zinnia-alias-" + std::to_string(getpid()));
  fs::create_directories(directory);
  proto::StreamAttachment spec;
  spec.set_listen("unix:" + (directory / "port").string());
  const auto listener = StreamListener::open_listener(spec);
  ASSERT_EQ(listener.status(), absl::OkStatus());
  const fs::path working_directory = fs::current_path();
  fs::current_path(directory);
  const std::string alias = "unix:./port";
  EXPECT_TRUE((*listener)->is_socket_alias(alias));
  (*listener)->update_path(alias);
  EXPECT_TRUE((*listener)->is_socket_alias(spec.listen()));
  fs::current_path(working_directory);
  EXPECT_TRUE((*listener)->is_socket_alias(spec.listen()));
  EXPECT_FALSE((*listener)->is_socket_alias(alias));
  fs::remove_all(directory);
}

}  // namespace
}  // namespace zinnia::real_socket_path_test
