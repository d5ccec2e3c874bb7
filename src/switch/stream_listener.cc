#include "switch/stream_listener.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "transport/host_port.h"

namespace zinnia {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kSocketBufferSize = 8 << 20;
constexpr int kBacklog = 16;

bool is_stale_socket(const sockaddr_un& address) {
  struct stat file{};
  if (lstat(address.sun_path, &file) != 0 || !S_ISSOCK(file.st_mode)) {
    return false;
  }
  // A datagram socket fails to connect to a live listener with EPROTOTYPE, unnoticed by it. A
  // stream connection would replace the client of the attachment that listens there.
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  return connect(probe.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
             0 &&
         errno == ECONNREFUSED;
}

}  // namespace

absl::StatusOr<std::unique_ptr<StreamListener>> StreamListener::open_listener(
    const std::string& address) {
  auto listener = std::make_unique<StreamListener>();
  absl::Status status = address.starts_with(kUnixPrefix)
                            ? listener->bind_unix_socket(address.substr(kUnixPrefix.size()))
                            : listener->bind_tcp_socket(address);
  if (status.ok() && listen(listener->socket_.get_value(), kBacklog) != 0) {
    status = make_errno_status("listen");
  }
  if (!status.ok()) {
    return absl::Status(status.code(), fmt::format("cannot listen on {:?}: {}", address,
                                                   std::string(status.message())));
  }
  return listener;
}

StreamListener::~StreamListener() {
  struct stat file{};
  if (!path_.empty() && lstat(path_.c_str(), &file) == 0 && file.st_ino == inode_) {
    unlink(path_.c_str());
  }
}

absl::Status StreamListener::bind_unix_socket(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path) ||
      path.find('\0') != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format(
        "the path must have 1 to {} bytes and no NUL character", sizeof(address.sun_path) - 1));
  }
  path.copy(address.sun_path, path.size());
  if (is_stale_socket(address)) {
    unlink(path.c_str());
  }
  socket_ = FileDescriptor(socket(AF_UNIX, kSocketType, 0));
  struct stat file{};
  if (!socket_.is_open() ||
      bind(socket_.get_value(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      lstat(path.c_str(), &file) != 0) {
    return make_errno_status("bind");
  }
  path_ = path;
  inode_ = file.st_ino;
  return absl::OkStatus();
}

absl::Status StreamListener::bind_tcp_socket(const std::string& address) {
  const absl::StatusOr<HostPort> parsed = parse_host_port(address);
  if (!parsed.ok()) {
    return parsed.status();
  }
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* result = nullptr;
  if (getaddrinfo(parsed->host == "localhost" ? "127.0.0.1" : parsed->host.c_str(),
                  std::to_string(parsed->port).c_str(), &hints, &result) != 0) {
    return absl::InvalidArgumentError("the host must be an IP address or localhost");
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(result, freeaddrinfo);
  socket_ = FileDescriptor(socket(result->ai_family, kSocketType, 0));
  if (!socket_.is_open() || !set_socket_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1) ||
      bind(socket_.get_value(), result->ai_addr, result->ai_addrlen) != 0) {
    return make_errno_status("bind");
  }
  return absl::OkStatus();
}

FileDescriptor StreamListener::accept_client() {
  FileDescriptor client(
      accept4(socket_.get_value(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (client.is_open() && path_.empty()) {
    // TCP sizes its own buffers, up to limits that are higher than an unprivileged process may set.
    set_socket_option(client, IPPROTO_TCP, TCP_NODELAY, 1);
  } else if (client.is_open()) {
    set_socket_buffer_sizes(client, kSocketBufferSize);
  }
  return client;
}

}  // namespace zinnia
