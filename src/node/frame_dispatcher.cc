#include "node/frame_dispatcher.h"

namespace zinnia {
namespace {

// A slice counts as evicted after this many prefetches of others, or after this time.
constexpr size_t kCachedSliceCount = 32;
constexpr Duration kCacheLifetime = 1ms;
// This many uncached slices per poll are handled as their sections arrive, which saves the copy.
constexpr size_t kSlicesOnArrival = 2;
// A poll visits at least this fraction of the waiting slices, which spreads its system calls.
constexpr size_t kBacklogDivisor = 8;
// Listing a working set costs more than prefetching it.
constexpr uint32_t kPrefetchesPerListing = 128;

}  // namespace

FrameDispatcher::FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints,
                                 RttProber& rtt_prober, DropCounters& drops,
                                 PageAllocator& section_allocator)
    : inbox_(context.outbox, context.monitor, *this, drops),
      scheduler_(context.scheduler),
      activity_(context.activity),
      endpoints_(endpoints),
      rtt_prober_(rtt_prober),
      drops_(drops),
      link_queue_(section_allocator),
      replica_queue_(section_allocator) {}

SliceCipher* FrameDispatcher::find_cipher(SliceId slice_id) {
  HostedSlice* slice = endpoints_.find_slice(slice_id);
  return slice == nullptr ? rtt_prober_.find_cipher(slice_id) : &slice->get_context().cipher;
}

bool FrameDispatcher::is_cached(const SliceCacheState& state, Time now) const {
  return now < state.expiry && prefetch_count_ - state.prefetch_serial < kCachedSliceCount;
}

void FrameDispatcher::handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                                     Time now) {
  HostedSlice* slice = endpoints_.find_slice(slice_id);
  if (slice == nullptr) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_UNKNOWN_KEY);
    return;
  }
  const auto handle_at_once = [&](const SectionOrigin& section_origin, Bytes section_messages) {
    prefetch_slice(*slice, now);
    handle_messages(*slice, section_origin, section_messages, now);
  };
  // Everything else is rare, or a commit waits for it.
  const MessageType type = get_first_message_type(messages);
  SectionQueue& queue =
      precedes_packets(type) || type == MessageType::kLinkAck ? link_queue_ : replica_queue_;
  if (should_wait(*slice, queue, now) || queue.has_slice(slice_id)) {
    queue.push_section(slice_id, origin, messages, handle_at_once);
  } else {
    handle_at_once(origin, messages);
  }
}

bool FrameDispatcher::should_wait(HostedSlice& slice, const SectionQueue& queue, Time now) {
  // A cached slice that overtook the others would make a log record for each packet.
  if (!queue.is_empty() && activity_.is_shared()) {
    return true;
  }
  return !is_cached(slice.get_cache_state(), now) &&
         (activity_.is_shared() || ++admitted_count_ > kSlicesOnArrival);
}

void FrameDispatcher::prefetch_slice(HostedSlice& slice, Time now) {
  SliceCacheState& state = slice.get_cache_state();
  if (is_cached(state, now)) {
    return;
  }
  state.common_set.prefetch_lines();
  activity_.add_slice(state.activity_window);
  state.prefetch_serial = ++prefetch_count_;
  state.expiry = now + kCacheLifetime;
  if (state.prefetch_count++ % kPrefetchesPerListing == 0) {
    slice.update_working_sets();
  }
}

void FrameDispatcher::prefetch_entry(HostedSlice& slice, const SectionQueue& queue, size_t index,
                                     Time now) {
  const SectionQueue::Entry& entry = queue.get_entries()[index];
  prefetch_slice(slice, now);
  if (entry.has_packets) {
    slice.get_cache_state().input_set.prefetch_lines();
  }
  queue.visit_sections(entry, [](const SectionOrigin& /*origin*/, Bytes messages) {
    prefetch_bytes(messages.data(), messages.size());
  });
}

void FrameDispatcher::serve_replica_queue(Time now) {
  inbox_.handle_local_sections(now);
  serve_queue(replica_queue_, kMaxSlicesPerPoll, now);
}

void FrameDispatcher::serve_link_queue(Time now) {
  serve_queue(link_queue_,
              std::clamp(link_queue_.get_entries().size() / kBacklogDivisor, kSlicesPerPoll,
                         kMaxSlicesPerPoll),
              now);
  admitted_count_ = 0;
}

// A software pipeline: the lists of a slice are loaded two visits ahead, and their lines one.
void FrameDispatcher::serve_queue(SectionQueue& queue, size_t max_count, Time now) {
  const size_t count = std::min(max_count, queue.get_entries().size());
  const auto prefetch_lists = [&](size_t index) {
    const SectionQueue::Entry& entry = queue.get_entries()[index];
    queue.prefetch_list(entry);
    __builtin_prefetch(&entry + 1);
    HostedSlice* slice = endpoints_.find_slice(entry.slice_id);
    if (slice != nullptr) {
      slice->get_cache_state().prefetch_lists(entry.has_packets);
    }
    return slice;
  };
  HostedSlice* slice = count > 0 ? prefetch_lists(0) : nullptr;
  HostedSlice* next_slice = count > 1 ? prefetch_lists(1) : nullptr;
  if (slice != nullptr) {
    prefetch_entry(*slice, queue, 0, now);
  }
  const auto handle_waiting = [&](const SectionOrigin& origin, Bytes messages) {
    if (slice != nullptr) {
      handle_messages(*slice, origin, messages, now);
    }
  };
  for (size_t remaining_count = count; remaining_count > 0; --remaining_count) {
    HostedSlice* later_slice = remaining_count > 2 ? prefetch_lists(2) : nullptr;
    if (next_slice != nullptr) {
      prefetch_entry(*next_slice, queue, 1, now);
    }
    scheduler_.run_woken_tasks([&] { queue.pop_entry(handle_waiting); }, now);
    slice = std::exchange(next_slice, later_slice);
  }
}

void FrameDispatcher::handle_messages(HostedSlice& slice, const SectionOrigin& origin,
                                      Bytes messages, Time now) {
  if (inbox_.authorize_section(slice.get_context().cipher, origin) &&
      !slice.handle_messages(messages, origin.sender, now)) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
  }
}

}  // namespace zinnia
