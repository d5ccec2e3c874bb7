#include "node/frame_dispatcher.h"

namespace zinnia {
namespace {

// A slice counts as evicted after this many prefetches of others, or after this time.
constexpr size_t kCachedSliceCount = 32;
constexpr Duration kCacheLifetime = 1ms;
// This many uncached slices per poll are handled as their sections arrive, which saves the copy.
constexpr size_t kSlicesOnArrival = 8;
// A poll admits at least this fraction of the waiting slices, which spreads its system calls.
constexpr size_t kBacklogDivisor = 8;
// Listing a working set costs about half as much as prefetching it.
constexpr uint32_t kPrefetchesPerListing = 16;
// Beyond this size, copying a slice's sections costs more than loading the slice twice.
constexpr size_t kMaxWaitingBytes = 32 * 1024;

// Everything else is rare, or a commit waits for it.
bool starts_with_link_message(Bytes messages) {
  const MessageType type = ByteReader(messages).read_object<MessageHeader>().type;
  return type == MessageType::kLinkData || type == MessageType::kLinkAck;
}

}  // namespace

FrameDispatcher::FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints,
                                 RttProber& rtt_prober, DropCounters& drops)
    : inbox_(context.outbox, context.monitor, *this, drops),
      scheduler_(context.scheduler),
      activity_(context.activity),
      endpoints_(endpoints),
      rtt_prober_(rtt_prober),
      drops_(drops) {}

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
  SliceCacheState& state = slice->get_cache_state();
  ByteVector& sections = state.waiting_sections;
  const bool needs_prefetch = !is_cached(state, now);
  if (starts_with_link_message(messages)) {
    if ((has_waiting_slices() || (needs_prefetch && admitted_count_ >= kSlicesOnArrival)) &&
        sections.size() + messages.size() <= kMaxWaitingBytes) {
      if (sections.empty()) {
        if (!std::exchange(state.is_waiting, true)) {
          waiting_ids_.push_back(slice_id);
        }
        if (!free_buffers_.empty()) {
          sections = std::move(free_buffers_.back());
          free_buffers_.pop_back();
        }
      }
      append_object(sections, origin);
      append_object(sections, messages.size());
      append_bytes(sections, messages);
      return;
    }
    admitted_count_ += needs_prefetch ? 1 : 0;
    prefetch_slice(*slice, now);
    handle_waiting_sections(*slice, now);
  } else {
    prefetch_slice(*slice, now);
  }
  handle_messages(*slice, origin, messages, now);
}

void FrameDispatcher::prefetch_slice(HostedSlice& slice, Time now) {
  SliceCacheState& state = slice.get_cache_state();
  if (is_cached(state, now)) {
    return;
  }
  state.working_set.prefetch_lines();
  activity_.add_slice(state.activity_window);
  state.prefetch_serial = ++prefetch_count_;
  state.expiry = now + kCacheLifetime;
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
      slice->get_cache_state().is_waiting = false;
      prefetch_slice(*slice, now);
      scheduler_.run_woken_tasks([&] { handle_waiting_sections(*slice, now); }, now);
    }
  }
  admitted_count_ = 0;
}

void FrameDispatcher::handle_waiting_sections(HostedSlice& slice, Time now) {
  ByteVector& sections = slice.get_cache_state().waiting_sections;
  if (sections.empty()) {
    return;
  }
  for (ByteReader reader(sections); !reader.is_empty();) {
    const auto origin = reader.read_object<SectionOrigin>();
    handle_messages(slice, origin, reader.read_bytes(reader.read_object<size_t>()), now);
  }
  sections.clear();
  free_buffers_.push_back(std::exchange(sections, {}));
}

void FrameDispatcher::handle_messages(HostedSlice& slice, const SectionOrigin& origin,
                                      Bytes messages, Time now) {
  if (inbox_.authorize_section(slice.get_context().cipher, origin) &&
      !slice.handle_messages(messages, origin.sender, now)) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
  }
}

}  // namespace zinnia
