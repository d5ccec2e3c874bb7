#pragma once

#include <deque>

#include "node/endpoint_registry.h"

namespace zinnia {

// Passes the frames of datagrams to their slices, in an order that suits the CPU cache.
//
// The state of hundreds of slices does not fit in the cache, so a slice is prefetched before its
// input is handled. When many uncached slices have input at once, their frames wait. Each poll then
// serves some of them, oldest first and one at a time: prefetch, frames, tasks. See
// journal/thin-slices.md.
class FrameDispatcher {
 public:
  // The least number of waiting slices that a poll serves.
  static constexpr size_t kSlicesPerPoll = 16;

  FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints, DropCounters& drops);

  // Decrypts `datagram` in place. Frames of one slice stay in order.
  void handle_datagram(MutableBytes datagram, Time now);

  // Also handles the waiting frames of `slice`. Does nothing if it is probably cached.
  void prefetch_slice(HostedSlice& slice, Time now);

  // Handles the frames of the slices that have waited longest, and runs the tasks that they wake.
  // Called once in each poll.
  void admit_waiting_slices(Time now);
  bool has_waiting_slices() const { return !waiting_ids_.empty(); }

 private:
  bool is_cached(const SliceCacheState& state, Time now) const;
  // `body` is the frame after its header.
  void dispatch_frame(const DatagramHeader& datagram, const FrameHeader& frame, MutableBytes body,
                      Time now);
  void handle_waiting_frames(HostedSlice& slice, Time now);
  void handle_frame(HostedSlice& slice, const DatagramHeader& datagram, const FrameHeader& frame,
                    MutableBytes body, Time now);

  Address address_;
  Scheduler& scheduler_;
  const EndpointRegistry& endpoints_;
  DropCounters& drops_;
  // Slices with waiting frames, oldest first. One may have been removed or served since.
  std::deque<SliceId> waiting_ids_;
  // Former SliceCacheState::waiting_frames, the most recently used last.
  std::vector<ByteVector> free_buffers_;
  uint64_t prefetch_count_ = 0;
  uint64_t poll_count_ = 0;
  // Slices that were admitted on arrival since the last poll.
  size_t admitted_count_ = 0;
};

}  // namespace zinnia
