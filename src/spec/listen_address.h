#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "base/address.h"

namespace zinnia {

// The value of StreamAttachment.listen.
struct ListenAddress {
  // The normalized path of a Unix socket, which may be relative to the working directory. Empty for
  // TCP.
  std::string unix_path;
  Address tcp_address;

  auto operator<=>(const ListenAddress&) const = default;
};

// Parses A.B.C.D:PORT or unix:PATH.
absl::StatusOr<ListenAddress> parse_listen_address(std::string_view text);

// The absolute form of a `unix_path`, by which the claims of sockets are compared.
std::string normalize_socket_path(const std::string& path, const std::string& working_directory);

}  // namespace zinnia
