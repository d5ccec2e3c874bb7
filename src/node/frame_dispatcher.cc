#include "node/frame_dispatcher.h"

namespace zinnia {
namespace {

// A slice counts as evicted after this many prefetches of others, or after this time.
constexpr size_t kCachedSliceCount = 32;
constexpr Duration kCacheLifetime = 1ms;
// This many uncached slices per poll are handled as their frames arrive, which saves the copy.
constexpr size_t kSlicesOnArrival = 8;
// A poll admits at least this fraction of the waiting slices, which spreads its system calls.
constexpr size_t kBacklogDivisor = 4;
// The acknowledgements of a slice's log record and outputs normally arrive within this many polls.
constexpr uint64_t kPollsPerTurn = 4;
// Listing a working set costs about half as much as prefetching it.
constexpr uint32_t kPrefetchesPerListing = 16;
// Beyond this size, copying a slice's frames costs more than loading the slice twice.
constexpr size_t kMaxWaitingBytes = 8 * 1024;

}  // namespace

FrameDispatcher::FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints,
                                 DropCounters& drops)
    : address_(context.address),
      scheduler_(context.scheduler),
      endpoints_(endpoints),
      drops_(drops) {}

void FrameDispatcher::handle_datagram(MutableBytes datagram, Time now) {
  ByteReader reader(datagram);
  const auto header = reader.read_object<DatagramHeader>();
  if (reader.get_remaining().size() < sizeof(FrameHeader)) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
    return;
  }
  if (header.version != kTunnelVersion) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_VERSION);
    return;
  }
  // Padding reads as a frame of slice zero.
  auto frame = reader.read_object<FrameHeader>();
  do {
    const MutableBytes remainder = datagram.last(reader.get_remaining().size());
    const size_t size = reader.read_bytes(frame.size + kTagSize).size();
    if (reader.has_failed()) {
      drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
      return;
    }
    dispatch_frame(header, frame, remainder.first(size), now);
    frame = reader.read_object<FrameHeader>();
  } while (frame.slice_id != 0);
}

bool FrameDispatcher::is_cached(const SliceCacheState& state, Time now) const {
  return now < state.expiry && prefetch_count_ - state.prefetch_serial < kCachedSliceCount;
}

void FrameDispatcher::dispatch_frame(const DatagramHeader& datagram, const FrameHeader& frame,
                                     MutableBytes body, Time now) {
  HostedSlice* slice = endpoints_.find_slice(frame.slice_id);
  if (slice == nullptr) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_UNKNOWN_KEY);
    return;
  }
  SliceCacheState& state = slice->get_cache_state();
  if (!is_cached(state, now)) {
    ByteVector& frames = state.waiting_frames;
    if (poll_count_ >= state.turn_end &&
        (has_waiting_slices() || admitted_count_ >= kSlicesOnArrival) &&
        frames.size() + body.size() <= kMaxWaitingBytes) {
      if (frames.empty()) {
        waiting_ids_.push_back(frame.slice_id);
        if (!free_buffers_.empty()) {
          frames = std::move(free_buffers_.back());
          free_buffers_.pop_back();
        }
      }
      append_object(frames, datagram);
      append_object(frames, frame);
      append_bytes(frames, body);
      return;
    }
    ++admitted_count_;
    prefetch_slice(*slice, now);
  }
  handle_frame(*slice, datagram, frame, body, now);
}

void FrameDispatcher::prefetch_slice(HostedSlice& slice, Time now) {
  SliceCacheState& state = slice.get_cache_state();
  if (is_cached(state, now)) {
    return;
  }
  state.working_set.prefetch_lines();
  state.prefetch_serial = ++prefetch_count_;
  state.expiry = now + kCacheLifetime;
  if (poll_count_ >= state.turn_end) {
    state.turn_end = poll_count_ + kPollsPerTurn;
  }
  handle_waiting_frames(slice, now);
  if (state.prefetch_count++ % kPrefetchesPerListing == 0) {
    state.working_set.clear();
    state.working_set.add_owned(&slice);
  }
}

void FrameDispatcher::admit_waiting_slices(Time now) {
  const size_t count = std::max(kSlicesPerPoll, waiting_ids_.size() / kBacklogDivisor);
  for (size_t index = 0; index < count && has_waiting_slices(); ++index) {
    HostedSlice* slice = endpoints_.find_slice(waiting_ids_.front());
    waiting_ids_.pop_front();
    if (slice != nullptr) {
      scheduler_.run_woken_tasks([&] { prefetch_slice(*slice, now); }, now);
    }
  }
  admitted_count_ = 0;
  ++poll_count_;
}

void FrameDispatcher::handle_waiting_frames(HostedSlice& slice, Time now) {
  ByteVector& frames = slice.get_cache_state().waiting_frames;
  if (frames.empty()) {
    return;
  }
  for (ByteReader reader(frames); !reader.is_empty();) {
    const auto datagram = reader.read_object<DatagramHeader>();
    const auto frame = reader.read_object<FrameHeader>();
    const MutableBytes remainder = MutableBytes(frames).last(reader.get_remaining().size());
    const size_t size = reader.read_bytes(frame.size + kTagSize).size();
    handle_frame(slice, datagram, frame, remainder.first(size), now);
  }
  frames.clear();
  free_buffers_.push_back(std::exchange(frames, {}));
}

void FrameDispatcher::handle_frame(HostedSlice& slice, const DatagramHeader& datagram,
                                   const FrameHeader& frame, MutableBytes body, Time now) {
  const proto::DropReason reason =
      slice.get_context().cipher.open_frame(address_, datagram, frame, body);
  if (reason != proto::DROP_REASON_UNSPECIFIED) {
    drops_.count_drop(reason);
  } else if (!slice.handle_messages(body.first(frame.size),
                                    Address::from_parts(datagram.ip, datagram.port), now)) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
  }
}

}  // namespace zinnia
