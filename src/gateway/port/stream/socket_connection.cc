#include "gateway/port/stream/socket_connection.h"

#include <sys/socket.h>

#include <cerrno>

namespace zinnia {
namespace {

class SocketConnection final : public StreamConnection {
 public:
  SocketConnection(FileDescriptor socket, const StreamListener& listener, EventTarget target)
      : socket_(std::move(socket)), listener_(listener), target_(target) {}
  ~SocketConnection() override {
    StreamListener::reset_probe_interval(socket_);
    target_.poller.unwatch_descriptor(socket_);
  }

  const FileDescriptor& get_socket() const override { return socket_; }

  absl::Status watch_events(uint32_t events) override {
    if (events != 0) {
      return target_.poller.watch_descriptor(socket_, events, target_.handler);
    }
    // Each write to a socket in an epoll set takes the set's lock, whatever the event mask.
    target_.poller.unwatch_descriptor(socket_);
    return absl::OkStatus();
  }

  std::optional<size_t> receive_bytes(MutableBytes space) override {
    const ssize_t size = recv(socket_.get_value(), space.data(), space.size(), 0);
    return size == 0 ? std::nullopt : convert_result(size);
  }

  std::optional<size_t> send_bytes(Bytes bytes) override {
    return convert_result(send(socket_.get_value(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  }

  bool has_input() const override { return wait_until_readable(socket_, {}); }
  size_t read_backlog_size() const override { return listener_.read_backlog_size(socket_); }

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const override {
    saved.add_descriptors(descriptors.add_descriptor(socket_));
  }

 private:
  static std::optional<size_t> convert_result(ssize_t size) {
    return size >= 0 || errno == EAGAIN ? std::optional<size_t>(std::max<ssize_t>(size, 0))
                                        : std::nullopt;
  }

  FileDescriptor socket_;
  const StreamListener& listener_;
  EventTarget target_;
};

}  // namespace

std::unique_ptr<StreamConnection> create_socket_connection(FileDescriptor socket,
                                                           const StreamListener& listener,
                                                           EventTarget target) {
  return std::make_unique<SocketConnection>(std::move(socket), listener, target);
}

}  // namespace zinnia
