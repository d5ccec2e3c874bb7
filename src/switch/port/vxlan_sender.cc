#include "switch/port/vxlan_sender.h"

#include <sys/timerfd.h>

#include "attachment/records.h"

namespace zinnia {
namespace {

constexpr uint64_t kMaxWindowSize = 8 << 20;
constexpr size_t kQueueCheckInterval = 32 * 1024;
// About what the kernel charges for a send beyond its size.
constexpr size_t kDatagramOverhead = 768;
// The kernel has no event for a drained queue.
constexpr Duration kPollInterval = 250us;
// A window that takes longer to drain is halved. CoDel drops after 100 ms of a standing queue.
constexpr Duration kMaxDrainTime = 30ms;
// An unused window returns to kMinWindowSize, because the interface's rate may have changed.
constexpr Duration kWindowLifetime = 5s;
// A neighbor that is down, or a frame that the device always refuses, must not block the link.
constexpr Duration kProgressTimeout = 300ms;
constexpr Duration kWaitBackoff = 10s;
// A pause of this process does not reach the timeout.
constexpr size_t kMinPollCount = 8;
// With IP_RECVERR, an ICMP error for an earlier datagram fails one send.
constexpr int kMaxSendAttemptCount = 4;
constexpr size_t kMaxBatchFrameCount = 512;
// While the next hop is down: the limit of the unsent records, and the longest poll interval.
constexpr size_t kMaxUnresolvedSize = 256 * 1024;
constexpr Duration kMaxPollInterval = 20ms;

Bytes get_record(Bytes frame) {
  return {frame.data() - kRecordHeaderSize, kRecordHeaderSize + frame.size()};
}

}  // namespace

VxlanSender::VxlanSender(std::vector<TunnelSocket> sockets, Address remote, VxlanCodec& codec,
                         AttachmentContext& context, const AttachmentHandlers& handlers)
    : sockets_(std::move(sockets)),
      remote_(remote),
      codec_(codec),
      context_(context),
      handlers_(handlers),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  for (const TunnelSocket& socket : sockets_) {
    // Routers may fragment the datagrams, but this machine does not (RFC 7348, section 4.3).
    set_socket_option(socket.get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_INTERFACE);
  }
}

void VxlanSender::set_socket_options() {
  for (const TunnelSocket& socket : sockets_) {
    // Without it, a send that the qdisc refuses succeeds.
    set_socket_option(socket.get_descriptor(), IPPROTO_IP, IP_RECVERR, 1);
    NeighborQueueProbe::enable_timestamps(socket.get_descriptor());
  }
}

void VxlanSender::defer_records(Bytes records) {
  is_resolving_ = read_queue_size() > 0;
  if (!records.empty() || is_resolving_) {
    buffer_.assign(records.begin(), records.end());
    unsent_records_ = buffer_;
    poll_count_ = 0;
    start_timer();
  }
}

void VxlanSender::drop_unsent_records() {
  for (; !unsent_records_.empty(); take_record(unsent_records_)) {
    handlers_.on_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
  }
  release_held_records();
}

void VxlanSender::set_send_deadline(Time deadline) {
  if (deadline > std::exchange(send_deadline_, deadline)) {
    release_held_records();
  }
}

void VxlanSender::release_held_records() {
  if (std::exchange(is_held_, false)) {
    poll_count_ = 0;
    start_timer();
  }
}

uint64_t VxlanSender::read_queue_size() const {
  uint64_t size = 0;
  for (const TunnelSocket& socket : sockets_) {
    size += socket.read_send_queue_size();
  }
  return size;
}

void VxlanSender::send_records(Bytes records) {
  if (is_resolving_) {
    buffer_.erase(buffer_.begin(), buffer_.end() - std::ssize(unsent_records_));
    for (const bool is_limited = is_next_hop_down(); !records.empty();) {
      const Bytes record = get_record(take_record(records));
      if (is_limited && buffer_.size() >= kMaxUnresolvedSize) {
        handlers_.on_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
      } else {
        append_bytes(buffer_, record);
      }
    }
    unsent_records_ = buffer_;
    return;
  }
  send_frames(records);
  if (!unsent_records_.empty() || is_resolving_) {
    poll_count_ = 0;
    start_timer();
  }
}

void VxlanSender::send_frames(Bytes records) {
  const bool may_wait = read_clock() >= next_wait_time_;
  VxlanBatch& batch = context_.vxlan_batch;
  ByteVector unsent;
  while (!records.empty() && unsent.empty()) {
    batch.clear_frames();
    bool may_aggregate = false;
    for (size_t count = 0; count < kMaxBatchFrameCount && !records.empty(); ++count) {
      // A single frame needs no check.
      may_aggregate |=
          count == 1 && context_.gso_monitor.are_sends_atomic(context_.get_setup_thread());
      const Bytes frame = take_record(records);
      batch.add_frame(frame, codec_.inspect_frame(frame, context_.vxlan_dscp), may_aggregate);
    }
    for (const VxlanBatch::Aggregate& aggregate : batch.get_aggregates()) {
      for (const Bytes frame :
           unsent.empty() ? send_aggregate(aggregate, may_wait) : std::span(aggregate.frames)) {
        append_bytes(unsent, get_record(frame));
      }
    }
  }
  append_bytes(unsent, records);
  buffer_ = std::move(unsent);
  unsent_records_ = buffer_;
}

bool VxlanSender::is_window_full() {
  if (unchecked_size_ < kQueueCheckInterval) {
    return false;
  }
  unchecked_size_ = 0;
  const uint64_t size = read_queue_size();
  const Time now = read_clock();
  window_size_ = now > window_use_time_ + kWindowLifetime ? kMinWindowSize : window_size_;
  window_use_time_ = size >= kMinWindowSize ? now : window_use_time_;
  return size >= window_size_;
}

int VxlanSender::send_datagrams(std::span<const Bytes> frames, OuterFields fields) {
  ByteVector& datagrams = context_.datagrams;
  datagrams.clear();
  for (const Bytes frame : frames) {
    codec_.append_datagram(frame, datagrams);
  }
  TunnelSocket& socket = sockets_[fields.get_source_port_index()];
  const auto send_to = [&](const sockaddr_in& destination) {
    return socket.send_datagrams(destination, datagrams, kVxlanHeaderSize + frames.front().size(),
                                 fields.traffic_class);
  };
  const sockaddr_in remote = convert_address(remote_);
  const int error = send_deadline_ == kNever
                        ? send_to(remote)
                        : context_.send_fence.run_send(remote, send_deadline_, send_to);
  is_held_ = error == ETIME;
  const bool has_passed =
      probes_[fields.get_source_port_index()].read_timestamps(socket.get_descriptor());
  is_filtered_ = error == EPERM;
  if (error != 0) {
    return error;
  }
  is_resolving_ = !has_passed && socket.read_send_queue_size() > 0;
  unchecked_size_ += datagrams.size() + kDatagramOverhead;
  max_frame_size_ = std::max(max_frame_size_, frames.front().size());
  poll_count_ = 0;
  Bytes adjacent = get_record(frames.front());
  for (const Bytes frame : frames.subspan(1)) {
    if (const Bytes record = get_record(frame);
        record.data() == adjacent.data() + adjacent.size()) {
      adjacent = {adjacent.data(), adjacent.size() + record.size()};
    } else {
      handlers_.on_sent(std::exchange(adjacent, record));
    }
  }
  handlers_.on_sent(adjacent);
  return 0;
}

std::span<const Bytes> VxlanSender::send_aggregate(const VxlanBatch::Aggregate& aggregate,
                                                   bool may_wait) {
  std::span<const Bytes> frames = aggregate.frames;
  if (must_wait(may_wait)) {
    return frames;
  }
  if (frames.size() > 1 && send_datagrams(frames, aggregate.fields) == 0) {
    return {};
  }
  // A route, a filter or a short queue that refuses an aggregate may accept its datagrams.
  while (!frames.empty() && send_frame(frames.front(), aggregate.fields, may_wait)) {
    frames = frames.subspan(1);
  }
  return frames;
}

bool VxlanSender::send_frame(Bytes frame, OuterFields fields, bool may_wait) {
  if (must_wait(may_wait)) {
    return false;
  }
  int error = 0;
  for (int attempt = 0; attempt < kMaxSendAttemptCount; ++attempt) {
    error = send_datagrams({&frame, 1}, fields);
    if (error == 0) {
      return true;
    }
    if (is_held_ || (may_wait && (error == EAGAIN || error == ENOBUFS))) {
      return false;
    }
  }
  handlers_.on_drop(error == EMSGSIZE ? proto::DROP_REASON_UNDERLAY_MTU
                                      : proto::DROP_REASON_ATTACHMENT_DOWN);
  return true;
}

void VxlanSender::start_timer() {
  if (is_held_) {
    return;
  }
  if (poll_count_ == 0) {
    wait_start_time_ = progress_time_ = read_clock();
    queue_size_ = read_queue_size();
    queue_delay_ = {};
  }
  const Duration interval = is_resolving_ ? std::clamp((read_clock() - wait_start_time_) / 8,
                                                       kPollInterval, kMaxPollInterval)
                                          : kPollInterval;
  const itimerspec setting{.it_value = {.tv_nsec = interval.count()}};
  timerfd_settime(timer_.get_value(), 0, &setting, nullptr);
}

void VxlanSender::adapt_window(Time now) {
  // Each window waits for `queue_delay_`, whatever its size.
  const Duration drain_time = now - wait_start_time_ - queue_delay_;
  if (drain_time < 2 * queue_delay_) {
    window_size_ *= 4;
  } else if (poll_count_ == 1) {
    // The interface may have been idle for most of the wait.
    window_size_ *= 2;
  } else if (drain_time > kMaxDrainTime + 8 * queue_delay_) {
    window_size_ /= 2;
  }
  window_size_ = std::clamp(window_size_, kMinWindowSize, kMaxWindowSize);
}

void VxlanSender::finish_resolution(Time now) {
  is_resolving_ = false;
  bool has_passed = false;
  for (size_t index = 0; index < sockets_.size(); ++index) {
    has_passed |= probes_[index].read_timestamps(sockets_[index].get_descriptor());
  }
  if (!has_passed && poll_count_ >= kMinPollCount && now >= wait_start_time_ + kProgressTimeout) {
    drop_unsent_records();
  }
}

void VxlanSender::resume_output() {
  uint64_t expiration_count = 0;
  if (read(timer_.get_value(), &expiration_count, sizeof(expiration_count)) < 0) {
    return;
  }
  if (unsent_records_.empty() && !is_resolving_) {
    // They have been dropped.
    handlers_.on_egress_resumed();
    return;
  }
  const Time now = read_clock();
  const uint64_t former_size = std::exchange(queue_size_, read_queue_size());
  progress_time_ = queue_size_ < former_size ? now : progress_time_;
  queue_delay_ =
      progress_time_ == wait_start_time_ && queue_size_ > 0 ? now - wait_start_time_ : queue_delay_;
  const bool has_timed_out =
      ++poll_count_ >= kMinPollCount && now >= progress_time_ + kProgressTimeout;
  const bool was_blocked = !accepts_records();
  next_wait_time_ = has_timed_out ? now + kWaitBackoff : next_wait_time_;
  if (queue_size_ > 0 && (is_resolving_ || !has_timed_out)) {
    start_timer();
    if (was_blocked && has_timed_out) {
      handlers_.on_egress_resumed();
    }
    return;
  }
  if (is_resolving_) {
    finish_resolution(now);
  } else if (!has_timed_out) {
    adapt_window(now);
  }
  send_frames(unsent_records_);
  if (!unsent_records_.empty() || is_resolving_) {
    start_timer();
  }
  if (accepts_records()) {
    handlers_.on_egress_resumed();
  }
}

}  // namespace zinnia
