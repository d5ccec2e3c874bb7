#include "traffic/relay.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "traffic/connection.h"

namespace zinnia::traffic {
namespace {

void require_success(bool is_success, const char* operation) {
  if (!is_success) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
}

}  // namespace

Relay::Relay(size_t attachment_count, bool use_tcp, FrameHandler handler)
    : handler_(std::move(handler)), attachments_(attachment_count) {
  std::string pattern = std::filesystem::temp_directory_path() / "zinnia-relay-XXXXXX";
  require_success(mkdtemp(pattern.data()) != nullptr, "mkdtemp");
  directory_ = pattern;
  for (size_t index = 0; index < attachment_count; ++index) {
    open_listener(index, use_tcp);
    attachments_[index].thread = std::jthread([this, index] { serve_attachment(index); });
  }
}

// The engine must be destroyed first, which ends the connections.
Relay::~Relay() {
  for (Attachment& attachment : attachments_) {
    shutdown(attachment.listener, SHUT_RDWR);
    attachment.thread.join();
    close(attachment.listener);
  }
  std::error_code error;
  std::filesystem::remove_all(directory_, error);
}

void Relay::open_listener(size_t index, bool use_tcp) {
  Attachment& attachment = attachments_[index];
  attachment.address =
      use_tcp ? "127.0.0.1:0" : fmt::format("unix:{}/{}", directory_.string(), index);
  SocketAddress address = resolve_attachment(attachment.address).value();
  auto* generic = reinterpret_cast<sockaddr*>(&address.storage);
  attachment.listener = socket(generic->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  require_success(bind(attachment.listener, generic, address.size) == 0, "bind");
  require_success(listen(attachment.listener, 4) == 0, "listen");
  if (use_tcp) {
    const int enabled = 1;
    setsockopt(attachment.listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    getsockname(attachment.listener, generic, &address.size);
    attachment.address =
        fmt::format("127.0.0.1:{}", ntohs(reinterpret_cast<sockaddr_in*>(generic)->sin_port));
  }
}

void Relay::serve_attachment(size_t index) {
  Attachment& attachment = attachments_[index];
  for (pollfd listener{attachment.listener, POLLIN, 0}; poll(&listener, 1, -1) > 0;) {
    std::unique_lock lock(attachment.mutex);
    const int connection = accept(attachment.listener, nullptr, nullptr);
    if (connection < 0) {
      return;
    }
    attachment.connection = connection;
    lock.unlock();
    read_connection(index, connection);
    lock.lock();
    attachment.connection = -1;
    close(connection);
  }
}

void Relay::read_connection(size_t index, int connection) {
  ByteVector buffer(64 * 1024);
  ByteVector pending;
  for (ssize_t size = 0; (size = read(connection, buffer.data(), buffer.size())) > 0;) {
    if (!handler_) {
      send_bytes(index ^ 1, Bytes(buffer).first(size));
      continue;
    }
    append_bytes(pending, Bytes(buffer).first(size));
    Bytes rest = pending;
    const std::lock_guard lock(handler_mutex_);
    while (rest.size() >= 4 && rest.size() - 4 >= load_be32(rest.data())) {
      const Bytes frame = rest.subspan(4, load_be32(rest.data()));
      handler_(index, {frame.begin(), frame.end()});
      rest = rest.subspan(4 + frame.size());
    }
    pending.erase(pending.begin(), pending.end() - std::ssize(rest));
  }
}

void Relay::send_bytes(size_t attachment, Bytes bytes) {
  std::unique_lock lock(attachments_[attachment].mutex);
  // A connection that its thread has not accepted yet must not lose the bytes.
  pollfd listener{attachments_[attachment].listener, POLLIN, 0};
  while (attachments_[attachment].connection < 0 && poll(&listener, 1, 0) > 0 &&
         listener.revents == POLLIN) {
    lock.unlock();
    std::this_thread::yield();
    lock.lock();
  }
  send(attachments_[attachment].connection, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void Relay::send_frame(size_t attachment, Bytes frame) {
  ByteVector record(4);
  store_be32(record.data(), frame.size());
  append_bytes(record, frame);
  send_bytes(attachment, record);
}

void Relay::close_connection(size_t attachment) {
  const std::lock_guard lock(attachments_[attachment].mutex);
  shutdown(attachments_[attachment].connection, SHUT_RDWR);
}

}  // namespace zinnia::traffic
