#include "spec/listen_address.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

namespace zinnia {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
// The size of sockaddr_un::sun_path without the terminator.
constexpr size_t kMaxUnixPathBytes = 107;

}  // namespace

absl::StatusOr<ListenAddress> parse_listen_address(std::string_view text) {
  if (!text.starts_with(kUnixPrefix)) {
    const absl::StatusOr<Address> address = parse_address(text);
    if (!address.ok() || address->get_port() == 0) {
      return absl::InvalidArgumentError(fmt::format(
          "expected A.B.C.D:PORT with a port from 1 to 65535, or unix:PATH, got \"{}\"", text));
    }
    return ListenAddress{.tcp_address = *address};
  }
  const std::string_view path = text.substr(kUnixPrefix.size());
  if (path.size() > kMaxUnixPathBytes) {
    return absl::InvalidArgumentError(fmt::format("the socket path has {} bytes; the maximum is {}",
                                                  path.size(), kMaxUnixPathBytes));
  }
  if (!(path.starts_with('/') || path.starts_with("./")) || path.ends_with('/') ||
      std::ranges::any_of(path, absl::ascii_iscntrl)) {
    return absl::InvalidArgumentError(fmt::format(
        "expected the absolute path of a socket, or ./NAME, after unix:, got \"{}\"", path));
  }
  return ListenAddress{.unix_path = std::filesystem::path(path).lexically_normal()};
}

std::string normalize_socket_path(const std::string& path, const std::string& working_directory) {
  std::string normalized = (std::filesystem::path(working_directory) / path).lexically_normal();
  // The Filesystem Hierarchy Standard makes /var/run an alias of /run.
  return normalized.starts_with("/var/run/") ? normalized.substr(std::strlen("/var")) : normalized;
}

}  // namespace zinnia
