#include "traffic/connection.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <system_error>

namespace zinnia::traffic {
namespace {

constexpr Duration kConnectInterval = 10ms;
// 256 MiB: about 1 s of one direction of IMIX at 600,000 packets/s.
constexpr size_t kMaxChunkCount = 2048;

}  // namespace

absl::StatusOr<SocketAddress> resolve_attachment(const std::string& text) {
  SocketAddress address = {.text = text};
  if (constexpr std::string_view kPrefix = "unix:"; text.starts_with(kPrefix)) {
    sockaddr_un local = {.sun_family = AF_UNIX};
    if (text.size() - kPrefix.size() >= sizeof(local.sun_path)) {
      return absl::InvalidArgumentError(fmt::format("the path of attachment {} exceeds {} bytes",
                                                    text, sizeof(local.sun_path) - 1));
    }
    text.copy(local.sun_path, std::string::npos, kPrefix.size());
    address.size = sizeof(local);
    std::memcpy(&address.storage, &local, address.size);
    return address;
  }
  const size_t colon = text.rfind(':');
  if (colon == std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("attachment \"{}\" is neither HOST:PORT nor unix:PATH", text));
  }
  const addrinfo hints = {
      .ai_flags = AI_NUMERICSERV, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* result = nullptr;
  if (const int error =
          getaddrinfo(text.substr(0, colon).c_str(), text.c_str() + colon + 1, &hints, &result)) {
    return absl::InvalidArgumentError(
        fmt::format("cannot resolve attachment {}: {}", text, gai_strerror(error)));
  }
  address.size = result->ai_addrlen;
  std::memcpy(&address.storage, result->ai_addr, address.size);
  freeaddrinfo(result);
  return address;
}

Connection::Connection(SocketAddress address, int epoll_descriptor, uint64_t epoll_key)
    : address_(std::move(address)),
      epoll_descriptor_(epoll_descriptor),
      epoll_key_(epoll_key),
      output_(1) {}

Connection::~Connection() { close_socket(0); }

bool Connection::add_chunk() {
  if (output_.size() == kMaxChunkCount) {
    return false;
  }
  output_.emplace_back();
  return true;
}

void Connection::watch_socket(int operation, bool is_blocked) {
  is_blocked_ = is_blocked;
  epoll_event event = {.events = is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN,
                       .data = {.u64 = epoll_key_}};
  if (epoll_ctl(epoll_descriptor_, operation, descriptor_, &event) != 0) {
    close_socket(errno);
  }
}

void Connection::open_socket(Time now) {
  connect_time_ = now + kConnectInterval;
  descriptor_ = socket(address_.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor_ < 0) {
    last_error_ = errno;
    return;
  }
  if (address_.storage.ss_family == AF_UNIX) {
    const int buffer_size = 4 << 20;
    setsockopt(descriptor_, SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
  } else {
    const int enabled = 1;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  }
  const auto* peer = reinterpret_cast<const sockaddr*>(&address_.storage);
  if (connect(descriptor_, peer, address_.size) != 0 && errno != EINPROGRESS) {
    close_socket(errno);
    return;
  }
  watch_socket(EPOLL_CTL_ADD, true);
}

void Connection::close_socket(int error) {
  if (descriptor_ < 0) {
    return;
  }
  // A child process that is between fork and exec would keep the registration alive.
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor_, nullptr);
  close(descriptor_);
  descriptor_ = -1;
  last_error_ = error;
  is_connected_ = false;
  input_.size = input_.offset = 0;
  // The next connection starts with the first record that was not completely written.
  Buffer& chunk = output_.front();
  size_t boundary = 0;
  while (boundary < chunk.offset) {
    const size_t next = boundary + kRecordHeaderSize + load_be32(&chunk.bytes[boundary]);
    if (next > chunk.offset) {
      break;
    }
    boundary = next;
  }
  chunk.offset = boundary;
}

void Connection::handle_writable() {
  if (descriptor_ < 0) {
    return;
  }
  if (!is_connected_) {
    int error = 0;
    socklen_t size = sizeof(error);
    getsockopt(descriptor_, SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) {
      close_socket(error);
      return;
    }
    is_connected_ = true;
  }
  watch_socket(EPOLL_CTL_MOD, false);
}

void Connection::flush_output(Time now) {
  if (get_connect_time() <= now) {
    open_socket(now);
  }
  while (is_connected_ && !is_blocked_ && output_.front().size > 0) {
    Buffer& chunk = output_.front();
    const ssize_t written =
        send(descriptor_, &chunk.bytes[chunk.offset], chunk.size - chunk.offset, MSG_NOSIGNAL);
    if (written < 0 && errno != EAGAIN) {
      close_socket(errno);
      return;
    }
    chunk.offset += std::max<ssize_t>(written, 0);
    if (chunk.offset < chunk.size) {
      watch_socket(EPOLL_CTL_MOD, true);
    } else if (output_.size() > 1) {
      output_.pop_front();
    } else {
      chunk.size = chunk.offset = 0;
    }
  }
}

void Connection::receive_frames(std::vector<Bytes>& frames) {
  frames.clear();
  if (descriptor_ < 0) {
    return;
  }
  uint8_t* bytes = input_.bytes.get();
  input_.size -= input_.offset;
  std::memmove(bytes, bytes + input_.offset, input_.size);
  input_.offset = 0;
  const ssize_t received = recv(descriptor_, bytes + input_.size, kBufferSize - input_.size, 0);
  if (received <= 0) {
    if (received == 0 || errno != EAGAIN) {
      close_socket(received == 0 ? ECONNRESET : errno);
    }
    return;
  }
  input_.size += received;
  while (input_.size - input_.offset >= kRecordHeaderSize) {
    const uint32_t size = load_be32(bytes + input_.offset);
    if (size > kMaxPacketSize) {
      frames.emplace_back();
      close_socket(EMSGSIZE);
      return;
    }
    if (input_.size - input_.offset < kRecordHeaderSize + size) {
      return;
    }
    frames.emplace_back(bytes + input_.offset + kRecordHeaderSize, size);
    input_.offset += kRecordHeaderSize + size;
  }
}

std::string Connection::describe_failure() const {
  return fmt::format("{}: {}", address_.text,
                     std::generic_category().message(last_error_ == 0 ? ETIMEDOUT : last_error_));
}

uint64_t Connection::count_queued_frames() const {
  uint64_t count = 0;
  for (const Buffer& chunk : output_) {
    for (size_t end = 0; end < chunk.size;) {
      end += kRecordHeaderSize + load_be32(&chunk.bytes[end]);
      count += end > chunk.offset ? 1 : 0;
    }
  }
  return count;
}

}  // namespace zinnia::traffic
