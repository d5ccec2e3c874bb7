#include "memif/client.h"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include <algorithm>

namespace zinnia::memif {
namespace {

// DPDK's defaults.
constexpr uint8_t kLog2EthernetRingSize = 10;
constexpr uint32_t kEthernetBufferSize = 2048;
// 512 KiB.
constexpr uint8_t kLog2PackedRingSize = 19;

// HELLO, and the answers to INIT, ADD_REGION, two of ADD_RING, and CONNECT.
constexpr std::array kServerMessageTypes{MessageType::kHello, MessageType::kAck,
                                         MessageType::kAck,   MessageType::kAck,
                                         MessageType::kAck,   MessageType::kConnected};

// The buffers of the Ethernet mode start at `offset`.
void assign_buffers(const RingLayout& layout, uint32_t offset) {
  for (const Ring& ring : {layout.input, layout.output}) {
    for (uint32_t index = 0; index < ring.get_size(); ++index, offset += kEthernetBufferSize) {
      ring.get_descriptor(index) = {.length = kEthernetBufferSize, .offset = offset};
    }
  }
  layout.input.header->head = layout.input.get_size();
}

}  // namespace

absl::Status Client::create_rings(const Hello& hello) {
  const bool is_packed = mode_ == Mode::kPacked;
  const uint8_t log2_size =
      is_packed ? kLog2PackedRingSize : std::min(hello.max_log2_ring_size, kLog2EthernetRingSize);
  const uint32_t buffer_size = is_packed ? 0 : kEthernetBufferSize;
  const size_t ring_byte_count = get_ring_byte_count(mode_, log2_size);
  const size_t size = 2 * (ring_byte_count + (size_t{buffer_size} << log2_size));
  absl::StatusOr<FileDescriptor> memory = create_sealed_memory(size);
  absl::StatusOr<Region> region = memory.ok() ? Region::map_memory(*memory, size) : memory.status();
  if (!region.ok()) {
    return region.status();
  }
  memory_ = *std::move(memory);
  const MutableBytes bytes = region_.emplace(*std::move(region)).get_bytes();
  layout_ = {.mode = mode_,
             .regions = {bytes},
             .input = {reinterpret_cast<RingHeader*>(bytes.data()), log2_size},
             .output = {reinterpret_cast<RingHeader*>(&bytes[ring_byte_count]), log2_size},
             .client_buffer_size = buffer_size};
  layout_.input.header->cookie = layout_.output.header->cookie = kCookie;
  if (!is_packed) {
    assign_buffers(layout_, 2 * ring_byte_count);
  }
  for (FileDescriptor* interrupt : {&input_interrupt_, &output_interrupt_}) {
    *interrupt = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!interrupt->is_open()) {
      return make_errno_status("eventfd");
    }
  }
  // The server may write frames before CONNECTED is read.
  rings_ = create_ring_pair(layout_);
  return absl::OkStatus();
}

absl::Status Client::send_add_ring(const Ring& ring, uint16_t flags,
                                   const FileDescriptor& interrupt) {
  const auto offset =
      static_cast<uint32_t>(reinterpret_cast<uint8_t*>(ring.header) - region_->get_bytes().data());
  return send_message(
      socket_, make_message(AddRing{.flags = flags, .offset = offset, .log2_size = ring.log2_size}),
      interrupt);
}

absl::Status Client::continue_handshake() {
  const auto received = receive_message(socket_);
  if (!received.ok() || !received->has_value()) {
    return received.status();
  }
  const Message& message = (*received)->message;
  if (const MessageType expected = kServerMessageTypes.at(received_count_);
      message.type != expected) {
    return absl::InvalidArgumentError(fmt::format("the server sent message type {}, expected {}",
                                                  static_cast<int>(message.type),
                                                  static_cast<int>(expected)));
  }
  switch (received_count_++) {
    case 0:
      if (absl::Status status = create_rings(message.get_body<Hello>()); !status.ok()) {
        return status;
      }
      return send_message(socket_, make_message(Init{.mode = mode_}));
    case 1:
      return send_message(socket_, make_message(AddRegion{.size = region_->get_bytes().size()}),
                          std::exchange(memory_, {}));
    case 2:
      return send_add_ring(layout_.output, AddRing::kClientToServerFlag, output_interrupt_);
    case 3:
      return send_add_ring(layout_.input, 0, input_interrupt_);
    case 4:
      return send_message(socket_, make_message(Connect{}));
    default:
      channel_.emplace(
          std::move(rings_),
          ChannelDescriptors{socket_, input_interrupt_.get_value(), output_interrupt_.get_value()},
          [](int event_descriptor) { eventfd_write(event_descriptor, 1); });
      return absl::OkStatus();
  }
}

}  // namespace zinnia::memif
