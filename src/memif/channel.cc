#include "memif/channel.h"

#include <sys/socket.h>
#include <sys/uio.h>

namespace zinnia::memif {
namespace {

void clear_interrupt(int event_descriptor) {
  uint64_t count = 0;
  const iovec data{&count, sizeof(count)};
  // The peer shares O_NONBLOCK, and can clear it.
  preadv2(event_descriptor, &data, 1, -1, RWF_NOWAIT);
}

}  // namespace

void Channel::report_ring_error() {
  if (status_.ok() && !rings_->get_error().empty()) {
    status_ = absl::InvalidArgumentError(rings_->get_error());
    send_disconnect(descriptors_.socket, rings_->get_error());
  }
}

std::optional<size_t> Channel::receive_bytes(MutableBytes space) {
  const bool is_empty = !rings_->has_input();
  // An interrupt that crossed the masking stays pending until a call finds no input.
  if (rings_->mask_interrupts() || is_empty) {
    clear_interrupt(descriptors_.input_interrupt);
  }
  if (is_empty && status_.ok()) {
    if (const auto received = receive_message(descriptors_.socket); !received.ok()) {
      status_ = received.status();
      shutdown(descriptors_.socket, SHUT_RDWR);
    } else if (received->has_value()) {
      status_ = absl::InvalidArgumentError("only DISCONNECT may follow CONNECTED");
      send_disconnect(descriptors_.socket, std::string(status_.message()));
    }
  }
  // This read follows that of the socket, so it sees all input that preceded a close.
  const size_t size = rings_->read_records(space);
  report_ring_error();
  return size != 0 || status_.ok() ? std::optional(size) : std::nullopt;
}

std::optional<size_t> Channel::send_bytes(Bytes records) {
  const size_t size = status_.ok() ? rings_->write_records(records) : 0;
  if (size != 0 && rings_->needs_interrupt()) {
    send_interrupt_(descriptors_.output_interrupt);
  }
  report_ring_error();
  return size != 0 || status_.ok() ? std::optional(size) : std::nullopt;
}

}  // namespace zinnia::memif
