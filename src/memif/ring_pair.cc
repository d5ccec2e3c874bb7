#include "memif/ring_pair.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/clock.h"
#include "base/protocol.h"

namespace zinnia::memif {
namespace {

// memif has no interrupt for free buffers, so a full ring is polled, with a backoff.
constexpr Duration kMinFullPollInterval = 50us;
constexpr Duration kMaxFullPollInterval = 10ms;
// DPDK has no fence between its store of an index and its load of the interrupt mask, so each side
// can miss the other's store. A check this long after the unmasking sees the index.
constexpr Duration kMaxStoreDelay = 50us;
constexpr Duration kUnfencedCheckInterval = 1ms;
// The buffers of the Ethernet mode are too far apart for the hardware prefetcher.
constexpr uint16_t kPrefetchDistance = 4;

template <typename T>
T load_shared(T& field, std::memory_order order = std::memory_order_relaxed) {
  return std::atomic_ref(field).load(order);
}

template <typename T>
void store_shared(T& field, std::type_identity_t<T> value,
                  std::memory_order order = std::memory_order_relaxed) {
  std::atomic_ref(field).store(value, order);
}

Descriptor load_descriptor(Descriptor& shared) {
  return {load_shared(shared.flags), load_shared(shared.region_index), load_shared(shared.length),
          load_shared(shared.offset)};
}

uint16_t get_distance(uint16_t begin, uint16_t end) { return end - begin; }

bool is_masked(const Ring& ring, std::memory_order order = std::memory_order_relaxed) {
  return (load_shared(ring.header->flags, order) & RingHeader::kMaskInterruptFlag) != 0;
}

// An invalid address has no effect.
void prefetch_buffer(const std::vector<MutableBytes>& regions, Descriptor& shared) {
  if (const size_t index = load_shared(shared.region_index); index < regions.size()) {
    const MutableBytes region = regions[index];
    __builtin_prefetch(region.data() + std::min<size_t>(load_shared(shared.offset), region.size()));
  }
}

}  // namespace

RingPair::RingPair(RingLayout layout, uint32_t buffer_count)
    : layout_(std::move(layout)),
      read_index_(load_shared(layout_.input.header->tail)),
      write_index_(load_shared(layout_.output.header->tail)),
      buffer_count_(buffer_count) {}

uint16_t RingPair::load_input_end() const {
  RingHeader& header = *layout_.input.header;
  return load_shared(is_client() ? header.tail : header.head, std::memory_order_seq_cst);
}

uint16_t RingPair::load_output_end() const {
  RingHeader& header = *layout_.output.header;
  return is_client()
             ? load_shared(header.tail, std::memory_order_acquire) + layout_.output.get_size()
             : load_shared(header.head, std::memory_order_acquire);
}

bool RingPair::check_range(uint16_t begin, uint16_t end, const Ring& ring) {
  if (error_.empty() && get_distance(begin, end) > ring.get_size()) {
    error_ = fmt::format("ring index {} is not within {} slots after index {}", end,
                         ring.get_size(), begin);
  }
  return error_.empty();
}

uint8_t* RingPair::find_buffer(const Descriptor& descriptor) {
  if (descriptor.region_index >= layout_.regions.size() ||
      uint64_t{descriptor.offset} + descriptor.length >
          layout_.regions[descriptor.region_index].size()) [[unlikely]] {
    error_ = fmt::format("a buffer with offset {} and length {} is not within region {}",
                         descriptor.offset, descriptor.length, descriptor.region_index);
    return nullptr;
  }
  return layout_.regions[descriptor.region_index].data() + descriptor.offset;
}

size_t RingPair::read_records(MutableBytes space) {
  ZINNIA_CHECK(space.size() >= kRecordHeaderSize + kMaxChainSize);
  const Ring ring = layout_.input;
  const uint16_t begin = read_index_;
  const uint16_t end = load_input_end();
  if (!check_range(begin, end, ring)) {
    return 0;
  }
  const bool is_packed = layout_.mode == Mode::kPacked;
  const size_t header_size = is_packed ? 0 : kRecordHeaderSize;
  size_t size = 0;
  size_t chain_size = 0;
  for (uint16_t index = begin; index != end;) {
    if (get_distance(index, end) > kPrefetchDistance) {
      prefetch_buffer(layout_.regions, ring.get_descriptor(index + kPrefetchDistance));
    }
    const Descriptor descriptor = load_descriptor(ring.get_descriptor(index++));
    const uint8_t* buffer = find_buffer(descriptor);
    const bool has_next = !is_packed && (descriptor.flags & Descriptor::kNextFlag) != 0;
    const size_t offset = size + header_size + chain_size;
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
    if (!is_packed) {
      store_be32(&space[size], chain_size);
    }
    size += header_size + std::exchange(chain_size, 0);
    // DPDK sets the flag NEXT in a slot, but does not clear it for the slot's next frame.
    while (++read_index_ != index) {
      store_shared(ring.get_descriptor(read_index_ - 1).flags, 0);
    }
  }
  release_input(begin);
  return size;
}

void RingPair::release_input(uint16_t begin) {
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

Bytes RingPair::fill_buffer(uint16_t index, Bytes bytes) {
  Descriptor& shared = layout_.output.get_descriptor(index);
  Descriptor descriptor = load_descriptor(shared);
  descriptor.length =
      std::min<size_t>(is_client() ? layout_.client_buffer_size : descriptor.length, bytes.size());
  uint8_t* buffer = find_buffer(descriptor);
  if (buffer == nullptr) {
    return bytes;
  }
  std::memcpy(buffer, bytes.data(), descriptor.length);
  const bool has_next = layout_.mode == Mode::kEthernet && descriptor.length < bytes.size();
  store_shared(shared.flags, has_next ? Descriptor::kNextFlag : 0);
  store_shared(shared.length, descriptor.length);
  return bytes.subspan(descriptor.length);
}

size_t RingPair::write_records(Bytes records) {
  const Ring& ring = layout_.output;
  const uint16_t begin = write_index_;
  const uint16_t end = load_output_end();
  if (!check_range(begin, end, ring)) {
    return 0;
  }
  buffer_count_ = std::max<uint32_t>(buffer_count_, get_distance(begin, end));
  Bytes remaining = records;
  while (!remaining.empty() && write_index_ != end && error_.empty()) {
    if (layout_.mode == Mode::kPacked) {
      remaining = fill_buffer(write_index_, remaining);
      write_index_ += error_.empty() ? 1 : 0;
      continue;
    }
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
  if (remaining.empty()) {
    full_end_.reset();
  } else if (std::exchange(full_end_, end) != end) {
    full_time_ = read_clock();
  }
  return records.size() - remaining.size();
}

bool RingPair::needs_interrupt() const {
  return !is_masked(layout_.output, std::memory_order_seq_cst);
}

bool RingPair::mask_interrupts() {
  if (is_masked(layout_.input)) {
    return false;
  }
  store_shared(layout_.input.header->flags, RingHeader::kMaskInterruptFlag);
  return true;
}

Poller::MemoryState RingPair::check_events(bool should_notify, bool awaits_space) {
  Poller::MemoryState state;
  state.events |= has_input() ? uint32_t{EPOLLIN} : 0;
  state.events |= awaits_space && full_end_ != load_output_end() ? uint32_t{EPOLLOUT} : 0;
  if (state.events != 0 || !should_notify) {
    state.max_sleep = Duration::zero();
    return state;
  }
  const Time now = read_clock();
  if (is_masked(layout_.input)) {
    // It must precede the load in has_input().
    store_shared(layout_.input.header->flags, 0, std::memory_order_seq_cst);
    unmask_time_ = now;
    state.events = has_input() ? uint32_t{EPOLLIN} : 0;
  }
  if (awaits_space) {
    state.max_sleep =
        std::clamp((now - full_time_) / 4, kMinFullPollInterval, kMaxFullPollInterval);
  }
  if (layout_.mode == Mode::kEthernet && now < unmask_time_ + kMaxStoreDelay) {
    state.max_sleep = std::min(state.max_sleep.value_or(Duration::max()), kUnfencedCheckInterval);
  }
  return state;
}

size_t RingPair::measure_backlog() const {
  size_t size = 0;
  for (uint32_t count = get_distance(write_index_, load_output_end()), index = write_index_;
       count < buffer_count_; ++count) {
    size += load_shared(layout_.output.get_descriptor(--index).length);
  }
  return size;
}

}  // namespace zinnia::memif
