#pragma once

#include <deque>

#include "link/inbox.h"
#include "node/endpoint_registry.h"
#include "node/rtt_prober.h"

namespace zinnia {

// Passes the messages of datagrams to their slices, in an order that suits the CPU cache.
//
// The state of hundreds of slices does not fit in the cache, so a slice is prefetched before its
// input is handled. When many uncached slices have input at once, their link messages wait. Each
// poll then serves some of them, oldest first and one at a time: prefetch, messages, tasks. The
// round lengthens with the load, and so do the batches. See journal/slice-rounds.md.
class FrameDispatcher final : private Inbox::Receiver {
 public:
  // The least number of waiting slices that a poll serves.
  static constexpr size_t kSlicesPerPoll = 16;

  FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints, RttProber& rtt_prober,
                  DropCounters& drops);

  // Decrypts `datagram` in place. The link messages of one slice and peer stay in order.
  void handle_datagram(MutableBytes datagram, Time now) { inbox_.handle_datagram(datagram, now); }
  // Handles what endpoints on this switch have sent to each other.
  void handle_local_messages(Time now) { inbox_.handle_local_sections(now); }

  // Does nothing if `slice` is probably cached.
  void prefetch_slice(HostedSlice& slice, Time now);

  // Handles the messages of the slices that have waited longest, and runs the tasks that they wake.
  // Called once in each poll.
  void admit_waiting_slices(Time now);
  bool has_waiting_slices() const { return !waiting_ids_.empty(); }

 private:
  bool is_cached(const SliceCacheState& state, Time now) const;
  SliceCipher* find_cipher(SliceId slice_id) override;
  void handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                      Time now) override;
  void handle_waiting_sections(HostedSlice& slice, Time now);
  void handle_messages(HostedSlice& slice, const SectionOrigin& origin, Bytes messages, Time now);

  Inbox inbox_;
  Scheduler& scheduler_;
  ActivityMeter& activity_;
  const EndpointRegistry& endpoints_;
  RttProber& rtt_prober_;
  DropCounters& drops_;
  // Slices with waiting messages, oldest first. One may have been removed or served since.
  std::deque<SliceId> waiting_ids_;
  // Former SliceCacheState::waiting_sections, the most recently used last.
  std::vector<ByteVector> free_buffers_;
  uint64_t prefetch_count_ = 0;
  // Slices that were admitted on arrival since the last poll.
  size_t admitted_count_ = 0;
};

}  // namespace zinnia
