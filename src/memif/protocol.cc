#include "memif/protocol.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

namespace zinnia::memif {
namespace {

// The kernel closes the further descriptors of a received message.
struct alignas(cmsghdr) ControlBuffer {
  static constexpr size_t kSize = CMSG_LEN(sizeof(int));

  std::array<uint8_t, kSize> bytes{};
};

}  // namespace

absl::Status send_message(int socket, const Message& message, const FileDescriptor& descriptor) {
  ControlBuffer control;
  store(control.bytes.data(), cmsghdr{ControlBuffer::kSize, SOL_SOCKET, SCM_RIGHTS});
  store(&control.bytes[CMSG_LEN(0)], descriptor.get_value());
  iovec data{const_cast<Message*>(&message), sizeof(message)};
  const msghdr header{.msg_iov = &data,
                      .msg_iovlen = 1,
                      .msg_control = &control,
                      .msg_controllen = descriptor.is_open() ? ControlBuffer::kSize : 0};
  return sendmsg(socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 ? make_errno_status("sendmsg")
                                                                   : absl::OkStatus();
}

absl::StatusOr<std::optional<ReceivedMessage>> receive_message(int socket) {
  ReceivedMessage received;
  ControlBuffer control;
  iovec data{&received.message, sizeof(Message)};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = &control,
                .msg_controllen = ControlBuffer::kSize};
  const ssize_t size = recvmsg(socket, &header, MSG_DONTWAIT | MSG_TRUNC | MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) {
    return std::nullopt;
  }
  if (load<cmsghdr>(control.bytes.data()).cmsg_type == SCM_RIGHTS) {
    received.descriptor = FileDescriptor(load<int>(&control.bytes[CMSG_LEN(0)]));
  }
  if (size <= 0) {
    return absl::UnavailableError("the peer has closed the connection");
  }
  if (size != sizeof(Message)) {
    return absl::InvalidArgumentError(
        fmt::format("a message has {} bytes, expected {}", size, sizeof(Message)));
  }
  if (received.message.type == MessageType::kDisconnect) {
    const auto reason = received.message.get_body<Disconnect>().reason;
    return absl::UnavailableError(
        std::string(reason.data(), strnlen(reason.data(), reason.size())));
  }
  return received;
}

void send_disconnect(int socket, std::string_view reason) {
  Disconnect disconnect;
  reason.copy(disconnect.reason.data(), disconnect.reason.size() - 1);
  send_message(socket, make_message(disconnect)).IgnoreError();
  shutdown(socket, SHUT_RDWR);
}

}  // namespace zinnia::memif
