#include "memif/server_handshake.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/check.h"
#include "memif/shared_access.h"

namespace zinnia::memif {
namespace {

template <typename... Arguments>
absl::Status make_client_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool is_eventfd(const FileDescriptor& descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get_value()),
                                       error) == "anon_inode:[eventfd]";
}

}  // namespace

absl::Status ServerHandshake::send_hello() const {
  return send_message(socket_.get_value(),
                      make_message(Hello{.max_region_index = kMaxRegionCount - 1}));
}

absl::Status ServerHandshake::continue_handshake() {
  auto received = receive_message(socket_.get_value());
  if (received.ok() && !received->has_value()) {
    return absl::OkStatus();
  }
  absl::Status status = received.ok() ? accept_message(**std::move(received)) : received.status();
  if (!status.ok()) {
    send_disconnect(socket_.get_value(), std::string(status.message()));
    return status;
  }
  return send_message(socket_.get_value(),
                      is_complete_ ? make_message(Connected{}) : Message{MessageType::kAck});
}

absl::Status ServerHandshake::accept_message(ReceivedMessage received) {
  ZINNIA_CHECK(!is_complete_);
  const Message& message = received.message;
  absl::Status status;
  if (messages_.empty() && message.type == MessageType::kInit) {
    status = accept_init(message.get_body<Init>());
  } else if (messages_.empty()) {
    status = make_client_error("the first message has type {}, expected INIT",
                               static_cast<int>(message.type));
  } else if (message.type == MessageType::kAddRegion) {
    status = accept_region(message.get_body<AddRegion>(), received.descriptor);
  } else if (message.type == MessageType::kAddRing) {
    status = accept_ring(message.get_body<AddRing>(), received.descriptor);
  } else if (message.type == MessageType::kConnect) {
    status = accept_connect();
  } else {
    status = make_client_error("a message has type {}, expected ADD_REGION, ADD_RING or CONNECT",
                               static_cast<int>(message.type));
  }
  if (!has_descriptor(message.type)) {
    received.descriptor = {};
  }
  messages_.push_back(std::move(received));
  return status;
}

absl::Status ServerHandshake::accept_init(const Init& init) {
  if (init.version != kVersion) {
    return make_client_error("the version is {}.{}, expected 2.0", init.version >> 8,
                             init.version & 0xff);
  }
  if (const uint32_t id = init.interface_id; id != 0) {
    return make_client_error("the interface ID is {}, expected 0: each attachment has a socket",
                             id);
  }
  layout_.mode = init.mode;
  if (layout_.mode != Mode::kEthernet && layout_.mode != Mode::kPacked) {
    return make_client_error("the mode is {}, expected 0 (Ethernet) or 128 (packed)",
                             static_cast<int>(layout_.mode));
  }
  if (needs_packed_mode_ && layout_.mode != Mode::kPacked) {
    return make_client_error("the Ethernet mode cannot move: give the attachment one `gateway`");
  }
  return absl::OkStatus();
}

absl::Status ServerHandshake::accept_region(const AddRegion& request,
                                            const FileDescriptor& memory) {
  if (const size_t index = request.index; index != regions_.size() || index >= kMaxRegionCount) {
    return make_client_error("region {} follows {} regions, of at most {}", index, regions_.size(),
                             kMaxRegionCount);
  }
  uint64_t free_size = kMaxMemorySize;
  for (const MutableBytes region : layout_.regions) {
    free_size -= region.size();
  }
  const uint64_t size = request.size;
  if (size == 0 || size > free_size) {
    return make_client_error("the region's size is {}, expected 1 to {}", size, free_size);
  }
  absl::StatusOr<Region> region = Region::map_memory(memory, size);
  if (!region.ok()) {
    return region.status();
  }
  layout_.regions.push_back(regions_.emplace_back(*std::move(region)).get_bytes());
  return absl::OkStatus();
}

absl::Status ServerHandshake::accept_ring(const AddRing& request, const FileDescriptor& interrupt) {
  const bool is_input = (request.flags & AddRing::kClientToServerFlag) != 0;
  Ring& ring = is_input ? layout_.input : layout_.output;
  if (request.index != 0 || ring.header != nullptr) {
    return make_client_error("only one ring in each direction is supported, with index 0");
  }
  const uint8_t log2_size = request.log2_size;
  if (const uint8_t limit =
          layout_.mode == Mode::kPacked ? kMaxLog2PackedRingSize : kMaxLog2RingSize;
      log2_size > limit) {
    return make_client_error("log2_ring_size is {}, expected at most {}", log2_size, limit);
  }
  if (const size_t size = request.private_header_size; size != 0) {
    return make_client_error("private_hdr_size is {}, expected 0", size);
  }
  const size_t region_index = request.region_index;
  const size_t offset = request.offset;
  if (region_index >= regions_.size() || offset % alignof(RingHeader) != 0 ||
      offset + get_ring_byte_count(layout_.mode, log2_size) >
          layout_.regions[region_index].size()) {
    return make_client_error("the ring at offset {} is misaligned or not within region {}", offset,
                             region_index);
  }
  if (!is_eventfd(interrupt)) {
    return make_client_error("the ring's interrupt is not an eventfd");
  }
  ring = {reinterpret_cast<RingHeader*>(&layout_.regions[region_index][offset]), log2_size};
  (is_input ? input_message_index_ : output_message_index_) = messages_.size();
  return absl::OkStatus();
}

absl::Status ServerHandshake::accept_connect() {
  if (layout_.input.header == nullptr || layout_.output.header == nullptr) {
    return make_client_error("CONNECT needs a ring in each direction");
  }
  for (const Ring& ring : {layout_.input, layout_.output}) {
    if (const uint32_t cookie = load_shared(ring.header->cookie); cookie != kCookie) {
      return make_client_error("a ring's cookie is {:#x}, expected {:#x}", cookie, kCookie);
    }
  }
  is_complete_ = true;
  return absl::OkStatus();
}

const FileDescriptor& ServerHandshake::get_input_interrupt() const {
  return messages_[input_message_index_].descriptor;
}

Channel ServerHandshake::create_channel(Channel::InterruptFunction send_interrupt,
                                        uint32_t buffer_count) const {
  ZINNIA_CHECK(is_complete_);
  return {create_ring_pair(layout_, buffer_count),
          {socket_.get_value(), get_input_interrupt().get_value(),
           messages_[output_message_index_].descriptor.get_value()},
          std::move(send_interrupt)};
}

}  // namespace zinnia::memif
