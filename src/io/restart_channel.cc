#include "io/restart_channel.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/bytes.h"

namespace zinnia {
namespace {

constexpr int kRestartBufferSize = 4 << 20;

// One byte with each descriptor follows, and then the body.
struct Header {
  uint64_t descriptor_count;
  uint64_t body_size;
};

struct alignas(cmsghdr) DescriptorBuffer {
  std::array<uint8_t, CMSG_SPACE(sizeof(int))> bytes{};
};

// Calls sendmsg() or recvmsg() until all of `bytes` are transferred. `control` may be null.
template <typename Call>
absl::Status transfer_bytes(Call call, const FileDescriptor& socket, Bytes bytes,
                            DescriptorBuffer* control = nullptr) {
  while (!bytes.empty()) {
    iovec data{const_cast<uint8_t*>(bytes.data()), bytes.size()};
    msghdr message{.msg_iov = &data,
                   .msg_iovlen = 1,
                   .msg_control = control,
                   .msg_controllen = control != nullptr ? sizeof(*control) : 0};
    const ssize_t size = call(socket.get_value(), &message, 0);
    if (size == 0 || (size < 0 && (errno == EPIPE || errno == ECONNRESET))) {
      return absl::UnavailableError("the other process has exited");
    }
    if (size < 0 && errno != EINTR) {
      return errno == EAGAIN
                 ? absl::DeadlineExceededError("the other process does not respond")
                 : absl::UnavailableError(make_errno_status("restart channel").message());
    }
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
  return absl::OkStatus();
}

}  // namespace

uint32_t DescriptorList::add_descriptor(const FileDescriptor& descriptor) {
  const auto [entry, is_new] = indexes_.emplace(descriptor.get_value(), values_.size());
  if (is_new) {
    values_.push_back(descriptor.get_value());
  }
  return entry->second;
}

RestartChannel::RestartChannel(FileDescriptor socket) : socket_(std::move(socket)) {
  set_socket_buffer_sizes(socket_, kRestartBufferSize);
}

void RestartChannel::set_timeout(Duration timeout) {
  const timeval value{timeout / 1s, timeout % 1s / 1us};
  for (const int name : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    setsockopt(socket_.get_value(), SOL_SOCKET, name, &value, sizeof(value));
  }
}

bool RestartChannel::has_input() const {
  pollfd request{.fd = socket_.get_value(), .events = POLLIN};
  return poll(&request, 1, 0) == 1;
}

absl::Status RestartChannel::send_message(const google::protobuf::MessageLite& message,
                                          const DescriptorList& descriptors) {
  std::string body;
  if (!message.SerializeToString(&body)) {
    return absl::ResourceExhaustedError("the gateway's queues exceed 2 GiB");
  }
  const Header header{descriptors.get_values().size(), body.size()};
  absl::Status status = transfer_bytes(sendmsg, socket_, view_object(header));
  for (size_t index = 0; index < header.descriptor_count && status.ok(); ++index) {
    DescriptorBuffer control;
    store(control.bytes.data(), cmsghdr{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS});
    store(&control.bytes[CMSG_LEN(0)], descriptors.get_values()[index]);
    status = transfer_bytes(sendmsg, socket_, view_string("d"), &control);
  }
  return status.ok() ? transfer_bytes(sendmsg, socket_, view_string(body)) : status;
}

absl::StatusOr<std::vector<FileDescriptor>> RestartChannel::receive_message(
    google::protobuf::MessageLite& message) {
  Header header{};
  absl::Status status = transfer_bytes(recvmsg, socket_, view_object(header));
  std::vector<FileDescriptor> descriptors;
  while (status.ok() && descriptors.size() < header.descriptor_count) {
    DescriptorBuffer control;
    std::array<uint8_t, 1> filler{};
    status = transfer_bytes(recvmsg, socket_, filler, &control);
    if (load<int>(&control.bytes[offsetof(cmsghdr, cmsg_type)]) == SCM_RIGHTS) {
      descriptors.emplace_back(load<int>(&control.bytes[CMSG_LEN(0)]));
    } else {
      status.Update(absl::ResourceExhaustedError("the inherited descriptors exceed RLIMIT_NOFILE"));
    }
  }
  if (!status.ok()) {
    return status;
  }
  ByteVector body(header.body_size);
  if (status = transfer_bytes(recvmsg, socket_, body); !status.ok()) {
    return status;
  }
  if (!message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return absl::DataLossError("the other process sent a malformed " + message.GetTypeName());
  }
  return descriptors;
}

}  // namespace zinnia
