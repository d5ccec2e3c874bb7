#include "link/link_receiver.h"

namespace zinnia {
namespace {

// A commit normally follows within this time, and one acknowledgement then reports both.
constexpr Duration kAckDelay = 500us;
constexpr uint32_t kMinSkipCount = 3;
// A shorter interval between two Skip messages always counts in full.
constexpr Duration kMinSkipPause = 2ms;
// A failover's own wait is shorter than a probe interval. These protect a deposed primary that is
// reachable: the first until it is heard after a Skip, the second from then on. The first is less
// than the default failure timeout, so it does not prolong the outage after a real loss.
constexpr Duration kMinFormerSenderSilence = 25ms;
constexpr Duration kLiveFormerSenderWait = 400ms;
// The senders retransmit whatever a handoff does not relay.
constexpr uint64_t kMaxRelayBytes = 1 << 20;

}  // namespace

LinkReceiver::LinkReceiver(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                           uint64_t cursor)
    : slice_(slice),
      counters_(counters),
      end_(end),
      queue_(slice.local.allocator, cursor),
      stream_(queue_, 0) {
  stream_.enable_flow_control();
}

void LinkReceiver::handle_segment(const LinkHeader& header, const Segment& segment, Time now) {
  StreamReceiver::Sender& sender = stream_.get_sender(header.from_epoch, header.origin);
  sender.detour = header.detour;
  const uint64_t received = stream_.get_received();
  stream_.handle_segment(sender, segment, kAckDelay, now);
  // A sender that hears no acknowledgement repeats old bytes for ever, which must not stall the
  // link.
  if (sender.floor <= received && segment.get_end() > received) {
    reset_skip_timer();
  }
  if (stream_.get_received() > received) {
    last_progress_time_ = now;
    has_live_former_sender_ |= header.from_epoch < skip_epoch_;
  }
}

void LinkReceiver::handle_skip(const LinkHeader& header, const Skip& skip, Time now) {
  StreamReceiver::Sender& sender = stream_.get_sender(header.from_epoch, header.origin);
  sender.detour = header.detour;
  sender.floor = skip.floor;
  sender.ack_deadline = now;
  if (skip.floor <= stream_.get_received()) {
    return;
  }
  // A new primary may have a live predecessor that an earlier, abandoned wait knew nothing of.
  if (header.from_epoch > skip_epoch_) {
    skip_epoch_ = header.from_epoch;
    has_live_former_sender_ = false;
    restart_skip_wait();
  }
  // Unread packets may have closed a former sender's window, so its silence proves nothing.
  if (stream_.get_received() - get_cursor() > kRecordHeaderSize + kMaxPacketSize) {
    restart_skip_wait();
    return;
  }
  if (!advance_skip_timer(Duration(skip.wait_ns), now)) {
    return;
  }
  // A former sender above the gap may still hold its own range.
  skip_limit_ = skip.floor;
  for (const StreamReceiver::Sender& other : stream_.get_senders()) {
    if (other.floor > stream_.get_received()) {
      skip_limit_ = std::min(skip_limit_, other.floor);
    }
  }
}

// Returns true if the former senders have been silent for long enough.
bool LinkReceiver::advance_skip_timer(Duration wait, Time now) {
  // A former sender may need the new one to confirm its commit, so a pause of the new sender must
  // not use up the wait.
  if (skip_count_++ > 0) {
    skip_timer_ += std::min(now - last_skip_time_, std::max(wait / 4, kMinSkipPause));
  }
  last_skip_time_ = now;
  const Duration min_silence = std::min(slice_.local.failure_timeout, kMinFormerSenderSilence);
  return skip_count_ >= kMinSkipCount && skip_timer_ >= wait &&
         (!has_live_former_sender_ || skip_timer_ >= kLiveFormerSenderWait) &&
         last_progress_time_ <= now - min_silence - wait;
}

void LinkReceiver::restart_skip_wait() {
  skip_timer_ = {};
  skip_count_ = 0;
}

void LinkReceiver::reset_skip_timer() {
  restart_skip_wait();
  skip_limit_ = 0;
}

bool LinkReceiver::peek_packets(size_t max_count, RecordBatch& batch) {
  while (!stream_.peek_records(max_count, batch)) {
    if (stream_.get_received() >= skip_limit_) {
      return false;
    }
    const uint64_t gap_begin = get_cursor();
    stream_.skip_gap(skip_limit_);
    ++counters_.skipped_gaps;
    counters_.skipped_bytes += get_cursor() - gap_begin;
    queue_.trim(get_cursor());
    restart_skip_wait();
  }
  return true;
}

void LinkReceiver::consume_batch(const RecordBatch& batch) {
  stream_.consume_batch(batch);
  queue_.trim(get_cursor());
}

Time LinkReceiver::send_acks(Time now) {
  return stream_.send_acks(
      consumed_.get_committed(), now, [&](const StreamReceiver::Sender& sender, Bytes ack) {
        LinkHeader header = end_.build_header(sender.epoch, slice_.local.address);
        Address destination = sender.address;
        if (sender.detour != Address{}) {
          header.detour = std::exchange(destination, sender.detour);
        }
        slice_.get_writer(destination)
            .send_message(MessageType::kLinkAck, view_object(header), ack);
      });
}

void LinkReceiver::hand_off(EndpointId vswitch_id) {
  const Location successor = slice_.forwarding.get_location(vswitch_id);
  const Location peer = slice_.forwarding.get_location(end_.peer_id);
  if (peer.epoch == 0 || peer.generation != end_.peer_generation) {
    return;
  }
  const LinkHeader header{vswitch_id,   end_.link_id,    successor.epoch,     peer.epoch,
                          peer.address, end_.generation, end_.peer_generation};
  stream_.forward_unread(
      {slice_.get_writer(successor.address), MessageType::kLinkData, view_object(header)},
      kMaxRelayBytes);
  slice_.send_redirect(peer.address, vswitch_id);
}

void LinkReceiver::list_hot_memory(WorkingSet& set) const {
  stream_.list_hot_memory(set);
  consumed_.list_hot_memory(set);
}

}  // namespace zinnia
