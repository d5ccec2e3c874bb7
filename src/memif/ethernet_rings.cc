#include "memif/ethernet_rings.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/protocol.h"
#include "memif/shared_access.h"

namespace zinnia::memif {
namespace {

// The buffers are too far apart for the hardware prefetcher.
constexpr uint16_t kPrefetchDistance = 4;

Descriptor load_descriptor(Descriptor& shared) {
  return {load_shared(shared.flags), load_shared(shared.region_index), load_shared(shared.length),
          load_shared(shared.offset)};
}

uint16_t get_distance(uint16_t begin, uint16_t end) { return end - begin; }

// An invalid address has no effect.
void prefetch_buffer(const std::vector<MutableBytes>& regions, Descriptor& shared) {
  if (const size_t index = load_shared(shared.region_index); index < regions.size()) {
    const MutableBytes region = regions[index];
    __builtin_prefetch(region.data() + std::min<size_t>(load_shared(shared.offset), region.size()));
  }
}

}  // namespace

EthernetRings::EthernetRings(RingLayout layout, uint32_t buffer_count)
    : RingPair(std::move(layout)),
      read_index_(load_shared(layout_.input.header->tail)),
      write_index_(load_shared(layout_.output.header->tail)),
      buffer_count_(buffer_count) {}

uint16_t EthernetRings::load_input_end() const {
  RingHeader& header = *layout_.input.header;
  return load_shared(is_client() ? header.tail : header.head, std::memory_order_seq_cst);
}

uint32_t EthernetRings::load_output_end() const {
  RingHeader& header = *layout_.output.header;
  const uint16_t index =
      load_shared(is_client() ? header.tail : header.head, std::memory_order_acquire);
  return static_cast<uint16_t>(is_client() ? index + layout_.output.get_size() : index);
}

uint8_t* EthernetRings::find_buffer(const Descriptor& descriptor) {
  if (descriptor.region_index >= layout_.regions.size() ||
      uint64_t{descriptor.offset} + descriptor.length >
          layout_.regions[descriptor.region_index].size()) [[unlikely]] {
    error_ = fmt::format("a buffer with offset {} and length {} is not within region {}",
                         descriptor.offset, descriptor.length, descriptor.region_index);
    return nullptr;
  }
  return layout_.regions[descriptor.region_index].data() + descriptor.offset;
}

size_t EthernetRings::read_records(MutableBytes space) {
  ZINNIA_CHECK(space.size() >= kRecordHeaderSize + kMaxChainSize);
  const Ring ring = layout_.input;
  const uint16_t begin = read_index_;
  const uint16_t end = load_input_end();
  if (!check_distance(get_distance(begin, end), ring)) {
    return 0;
  }
  size_t size = 0;
  size_t chain_size = 0;
  for (uint16_t index = begin; index != end;) {
    if (get_distance(index, end) > kPrefetchDistance) {
      prefetch_buffer(layout_.regions, ring.get_descriptor(index + kPrefetchDistance));
    }
    const Descriptor descriptor = load_descriptor(ring.get_descriptor(index++));
    const uint8_t* buffer = find_buffer(descriptor);
    const bool has_next = (descriptor.flags & Descriptor::kNextFlag) != 0;
    const size_t offset = size + kRecordHeaderSize + chain_size;
    chain_size += descriptor.length;
    if (buffer != nullptr && chain_size > kMaxChainSize) {
      error_ = fmt::format("a chain of buffers exceeds {} bytes", kMaxChainSize);
    } else if (buffer != nullptr && has_next && index == end) {
      error_ = "the last published descriptor has the flag NEXT";
    }
    if (!error_.empty() || offset + descriptor.length > space.size()) {
      break;
    }
    std::memcpy(space.data() + offset, buffer, descriptor.length);
    if (has_next) {
      continue;
    }
    store_be32(&space[size], chain_size);
    size += kRecordHeaderSize + std::exchange(chain_size, 0);
    // DPDK sets the flag NEXT in a slot, but does not clear it for the slot's next frame.
    while (++read_index_ != index) {
      store_shared(ring.get_descriptor(read_index_ - 1).flags, 0);
    }
  }
  release_input(begin);
  return size;
}

void EthernetRings::release_input(uint16_t begin) {
  const Ring& ring = layout_.input;
  if (begin == read_index_) {
    return;
  }
  if (!is_client()) {
    store_shared(ring.header->tail, read_index_, std::memory_order_release);
    return;
  }
  for (uint16_t index = begin; index != read_index_; ++index) {
    store_shared(ring.get_descriptor(index).length, layout_.client_buffer_size);
  }
  store_shared(ring.header->head, read_index_ + ring.get_size(), std::memory_order_release);
}

Bytes EthernetRings::fill_buffer(uint16_t index, Bytes bytes) {
  Descriptor& shared = layout_.output.get_descriptor(index);
  Descriptor descriptor = load_descriptor(shared);
  descriptor.length =
      std::min<size_t>(is_client() ? layout_.client_buffer_size : descriptor.length, bytes.size());
  uint8_t* buffer = find_buffer(descriptor);
  if (buffer == nullptr) {
    return bytes;
  }
  std::memcpy(buffer, bytes.data(), descriptor.length);
  const bool has_next = descriptor.length < bytes.size();
  store_shared(shared.flags, has_next ? Descriptor::kNextFlag : 0);
  store_shared(shared.length, descriptor.length);
  return bytes.subspan(descriptor.length);
}

size_t EthernetRings::write_records(Bytes records) {
  const Ring& ring = layout_.output;
  const uint16_t begin = write_index_;
  const uint16_t end = load_output_end();
  if (!check_distance(get_distance(begin, end), ring)) {
    return 0;
  }
  buffer_count_ = std::max<uint32_t>(buffer_count_, get_distance(begin, end));
  Bytes remaining = records;
  while (!remaining.empty() && write_index_ != end && error_.empty()) {
    const Bytes frame = remaining.subspan(kRecordHeaderSize, load_be32(remaining.data()));
    Bytes unwritten = frame;
    uint16_t index = write_index_;
    // An incomplete chain stays unpublished, and its full buffers keep their lengths.
    do {
      unwritten = fill_buffer(index++, unwritten);
    } while (!unwritten.empty() && index != end && error_.empty());
    if (!unwritten.empty()) {
      if (error_.empty() && get_distance(write_index_, end) == ring.get_size()) {
        error_ =
            fmt::format("all buffers of the ring cannot hold a frame of {} bytes", frame.size());
      }
      break;
    }
    write_index_ = index;
    remaining = remaining.subspan(kRecordHeaderSize + frame.size());
  }
  if (write_index_ != begin) {
    // It must precede the load in needs_interrupt().
    store_shared(is_client() ? ring.header->head : ring.header->tail, write_index_,
                 std::memory_order_seq_cst);
  }
  record_write(remaining.empty(), end);
  return records.size() - remaining.size();
}

size_t EthernetRings::measure_backlog() const {
  size_t size = 0;
  for (uint32_t count = get_distance(write_index_, load_output_end()), index = write_index_;
       count < buffer_count_; ++count) {
    size += load_shared(layout_.output.get_descriptor(--index).length);
  }
  return size;
}

}  // namespace zinnia::memif
