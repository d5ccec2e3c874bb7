#pragma once

#include "node/endpoint_registry.h"
#include "node/rtt_prober.h"
#include "node/section_queue.h"

namespace zinnia {

// Passes the messages of datagrams to their slices, in an order that suits the CPU cache.
//
// The state of hundreds of slices does not fit in the cache, so the messages of uncached slices
// wait. A poll then visits the slices one at a time, oldest first: it handles the messages of one
// and runs its tasks while the memory of the next is loading. It visits the slices with messages
// between replicas first, and then fewer with link messages. The round over those lengthens with
// the load, and so do the batches. See journal/slice-rounds.md and journal/slice-visits.md.
class FrameDispatcher final : private Inbox::Receiver {
 public:
  // The least number of slices with link messages that a poll visits. Each poll costs a send to
  // most peers, and every packet waits for about two polls.
  static constexpr size_t kSlicesPerPoll = 64;
  // The most slices that a poll visits for each kind of message.
  static constexpr size_t kMaxSlicesPerPoll = 128;

  FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints, RttProber& rtt_prober,
                  DropCounters& drops, PageAllocator& section_allocator);

  // Decrypts `datagram` in place. The link messages of one slice and peer stay in order, and so do
  // the others.
  void handle_datagram(MutableBytes datagram, Time now, std::optional<Time> arrival_time) {
    inbox_.handle_datagram(datagram, now, arrival_time);
  }
  Time get_relay_time() const { return inbox_.get_relay_time(); }

  // Loads what every visit reads. Does nothing if that is probably cached.
  void prefetch_slice(HostedSlice& slice, Time now);

  // Each poll calls both once. The first also takes what endpoints on this switch have sent to each
  // other.
  void serve_replica_queue(Time now);
  void serve_link_queue(Time now);
  size_t count_waiting_slices() const { return link_queue_.get_entries().size(); }
  bool is_idle() const { return link_queue_.is_empty() && replica_queue_.is_empty(); }

 private:
  bool is_cached(const SliceCacheState& state, Time now) const;
  SliceCipher* find_cipher(SliceId slice_id) override;
  void handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                      Time now) override;
  bool should_wait(HostedSlice& slice, const SectionQueue& queue, Time now);
  void prefetch_entry(HostedSlice& slice, const SectionQueue& queue, size_t index, Time now);
  void serve_queue(SectionQueue& queue, size_t max_count, Time now);
  void handle_messages(HostedSlice& slice, const SectionOrigin& origin, Bytes messages, Time now);

  Inbox inbox_;
  Scheduler& scheduler_;
  ActivityMeter& activity_;
  const EndpointRegistry& endpoints_;
  RttProber& rtt_prober_;
  DropCounters& drops_;
  // A slice may have been removed since it entered a queue.
  SectionQueue link_queue_;
  SectionQueue replica_queue_;
  uint64_t prefetch_count_ = 0;
  // Uncached slices that were visited on arrival since the last poll.
  size_t admitted_count_ = 0;
};

}  // namespace zinnia
