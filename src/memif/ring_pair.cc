#include "memif/ring_pair.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"
#include "memif/ethernet_rings.h"
#include "memif/packed_rings.h"
#include "memif/shared_access.h"

namespace zinnia::memif {
namespace {

// memif has no interrupt for free buffers, so a full ring is polled, with a backoff.
constexpr Duration kMinFullPollInterval = 50us;
constexpr Duration kMaxFullPollInterval = 10ms;
// DPDK has no fence between its store of an index and its load of the interrupt mask, so each side
// can miss the other's store. A check this long after the unmasking sees the index.
constexpr Duration kMaxStoreDelay = 50us;
constexpr Duration kUnfencedCheckInterval = 1ms;

bool is_masked(const Ring& ring, std::memory_order order = std::memory_order_relaxed) {
  return (load_shared(ring.header->flags, order) & RingHeader::kMaskInterruptFlag) != 0;
}

}  // namespace

std::unique_ptr<RingPair> create_ring_pair(RingLayout layout, uint32_t buffer_count) {
  if (layout.mode == Mode::kPacked) {
    return std::make_unique<PackedRings>(std::move(layout));
  }
  return std::make_unique<EthernetRings>(std::move(layout), buffer_count);
}

bool RingPair::check_distance(uint32_t distance, const Ring& ring) {
  if (distance > ring.get_size() && error_.empty()) [[unlikely]] {
    error_ = fmt::format("a ring's indexes allow {} entries, but its size is {}", distance,
                         ring.get_size());
  }
  return error_.empty();
}

void RingPair::record_write(bool is_complete, uint32_t end) {
  if (is_complete) {
    full_end_.reset();
  } else if (std::exchange(full_end_, end) != end) {
    full_time_ = read_clock();
  }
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

Poller::MemoryState RingPair::check_events(uint32_t events, bool should_notify) {
  const bool awaits_input = (events & EPOLLIN) != 0;
  const bool awaits_space = (events & EPOLLOUT) != 0;
  Poller::MemoryState state;
  state.events |= awaits_input && has_input() ? uint32_t{EPOLLIN} : 0;
  state.events |= awaits_space && full_end_ != load_output_end() ? uint32_t{EPOLLOUT} : 0;
  if (state.events != 0 || !should_notify) {
    state.max_sleep = Duration::zero();
    return state;
  }
  const Time now = read_clock();
  if (awaits_input && is_masked(layout_.input)) {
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

}  // namespace zinnia::memif
