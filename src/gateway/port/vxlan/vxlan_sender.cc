#include "gateway/port/vxlan/vxlan_sender.h"

#include <linux/if_ether.h>
#include <sys/timerfd.h>

#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

// About what the kernel charges for a send beyond its size.
constexpr size_t kDatagramOverhead = 768;
constexpr uint64_t kRecentSendCount = 16;
// A neighbor that is down, or a frame that the device always refuses, must not block the link.
constexpr Duration kProgressTimeout = 300ms;
constexpr Duration kWaitBackoff = 10s;
// A pause of this process does not reach the timeout.
constexpr size_t kMinPollCount = 8;
// With IP_RECVERR, an ICMP error for an earlier datagram fails one send.
constexpr int kMaxSendAttemptCount = 4;
constexpr size_t kMaxBatchFrameCount = 512;
// Linux assumes no smaller path MTU (net.ipv4.route.min_pmtu).
constexpr size_t kMinUnderlayMtu = 552;
// While the next hop is down: the limit of the unsent records, and the range of poll intervals.
constexpr size_t kMaxUnresolvedSize = 256 * 1024;
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMaxPollInterval = 20ms;

Bytes get_record(Bytes frame) {
  return {frame.data() - kRecordHeaderSize, kRecordHeaderSize + frame.size()};
}

size_t get_wire_size(Bytes frame) { return ETH_HLEN + kVxlanOverhead + frame.size(); }

// Without the flag, routers may fragment the datagrams, but this machine does not (RFC 7348,
// section 4.3). With it, the kernel refuses a send above a path MTU that it has learned.
void set_dont_fragment(const TunnelSocket& socket, bool is_set) {
  set_socket_option(socket.get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER,
                    is_set ? IP_PMTUDISC_DO : IP_PMTUDISC_INTERFACE);
}

}  // namespace

VxlanSender::VxlanSender(std::vector<TunnelSocket> sockets, Address remote, VxlanCodec& codec,
                         AttachmentContext& context, const AttachmentHandlers& handlers)
    : sockets_(std::move(sockets)),
      remote_(remote),
      codec_(codec),
      context_(context),
      handlers_(handlers),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      window_(std::make_shared<EgressWindow>()) {
  busy_sockets_.set();
}

VxlanSender::~VxlanSender() {
  window_->remove_sender(window_sender_);
  context_.poller.unwatch_descriptor(timer_);
}

void VxlanSender::set_socket_options() {
  unfragmentable_sockets_.reset();
  for (const TunnelSocket& socket : sockets_) {
    set_dont_fragment(socket, false);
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

uint64_t VxlanSender::measure_queue_size() {
  uint64_t total_size = 0;
  for (size_t index = 0; index < sockets_.size(); ++index) {
    const uint64_t size = busy_sockets_[index] ? sockets_[index].read_send_queue_size() : 0;
    busy_sockets_[index] = size > 0;
    total_size += size;
  }
  // A small datagram takes several times its size in memory, which must not lower its share.
  return (total_size * recent_wire_size_ + recent_memory_size_ - 1) / recent_memory_size_;
}

void VxlanSender::update_window() {
  if (read_clock() >= window_expiry_) {
    auto [window, expiry, is_on_link] = context_.egress_windows.find_window(
        remote_, sockets_[0].get_address().get_ip(), context_.get_setup_thread());
    window_expiry_ = expiry;
    is_on_link_ = is_on_link;
    if (window != window_) {
      std::exchange(window_, std::move(window))->remove_sender(window_sender_);
    }
  }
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
  update_window();
  const bool may_wait = read_clock() >= next_wait_time_;
  VxlanBatch& batch = context_.vxlan_batch;
  ByteVector unsent;
  while (!records.empty() && unsent.empty()) {
    batch.clear_frames();
    bool are_sends_atomic = false;
    for (size_t count = 0; count < kMaxBatchFrameCount && !records.empty(); ++count) {
      // A single frame needs no check.
      are_sends_atomic |=
          count == 1 && context_.gso_monitor.are_sends_atomic(context_.get_setup_thread());
      const Bytes frame = take_record(records);
      batch.add_frame(frame, codec_.inspect_frame(frame, context_.vxlan_dscp),
                      are_sends_atomic && may_aggregate(frame.size()));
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

// An aggregate with repeated identifications has the don't-fragment flag, so it must fit its path.
bool VxlanSender::may_aggregate(size_t frame_size) const {
  return context_.gso_monitor.has_unique_identifications() || is_on_link_ ||
         kVxlanOverhead + frame_size <= kMinUnderlayMtu;
}

void VxlanSender::update_dont_fragment(size_t index, std::span<const Bytes> frames) {
  const bool is_set = frames.size() > 1 && !context_.gso_monitor.has_unique_identifications();
  if (unfragmentable_sockets_[index] != is_set) {
    unfragmentable_sockets_[index] = is_set;
    set_dont_fragment(sockets_[index], is_set);
  }
}

size_t VxlanSender::count_allowed_frames(std::span<const Bytes> frames, bool may_wait) {
  if (is_resolving_ || !may_wait) {
    return is_resolving_ ? 0 : frames.size();
  }
  const size_t datagram_size = get_wire_size(frames.front());
  const uint64_t allowance =
      window_->get_allowance(window_sender_, frames.size() * datagram_size, read_clock());
  return (allowance + datagram_size - 1) / datagram_size;
}

int VxlanSender::send_datagrams(std::span<const Bytes> frames, OuterFields fields) {
  ByteVector& datagrams = context_.datagrams;
  datagrams.clear();
  for (const Bytes frame : frames) {
    codec_.append_datagram(frame, datagrams);
  }
  TunnelSocket& socket = sockets_[fields.get_source_port_index()];
  update_dont_fragment(fields.get_source_port_index(), frames);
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
  busy_sockets_.set(fields.get_source_port_index());
  const uint64_t wire_size = frames.size() * get_wire_size(frames.front());
  recent_wire_size_ += wire_size - recent_wire_size_ / kRecentSendCount;
  recent_memory_size_ +=
      datagrams.size() + kDatagramOverhead - recent_memory_size_ / kRecentSendCount;
  // Datagrams in a neighbor queue do not wait at the interface.
  if (is_resolving_) {
    window_->remove_sender(window_sender_);
  } else {
    window_->record_send(window_sender_, wire_size, read_clock());
  }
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
  // A route, a filter or a short queue that refuses an aggregate may accept its datagrams.
  for (bool is_refused = false; !frames.empty();) {
    const size_t count = count_allowed_frames(is_refused ? frames.first(1) : frames, may_wait);
    if (count > 1) {
      is_refused = send_datagrams(frames.first(count), aggregate.fields) != 0;
      frames = frames.subspan(is_refused ? 0 : count);
    } else if (count == 1 && send_frame(frames.front(), aggregate.fields, may_wait)) {
      frames = frames.subspan(1);
    } else {
      break;
    }
  }
  return frames;
}

bool VxlanSender::send_frame(Bytes frame, OuterFields fields, bool may_wait) {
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
    queue_size_ = measure_queue_size();
    if (!is_resolving_) {
      window_->start_wait(window_sender_, queue_size_, wait_start_time_);
    }
  }
  const Duration interval = is_resolving_ ? std::clamp((read_clock() - wait_start_time_) / 8,
                                                       kMinPollInterval, kMaxPollInterval)
                                          : window_->get_poll_interval();
  const itimerspec setting{.it_value = {.tv_nsec = interval.count()}};
  timerfd_settime(timer_.get_value(), 0, &setting, nullptr);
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
    window_->remove_sender(window_sender_);
    handlers_.on_egress_resumed();
    return;
  }
  const Time now = read_clock();
  const uint64_t former_size = std::exchange(queue_size_, measure_queue_size());
  const bool is_drained =
      is_resolving_ ? queue_size_ == 0 : window_->poll_wait(window_sender_, queue_size_, now);
  progress_time_ = queue_size_ < former_size ? now : progress_time_;
  // The datagrams of other attachments may be ahead in the interface's queue.
  if (!is_resolving_ && !is_drained) {
    progress_time_ = std::max(progress_time_, window_->get_progress_time());
  }
  const bool has_timed_out =
      ++poll_count_ >= kMinPollCount && now >= progress_time_ + kProgressTimeout;
  const bool was_blocked = !accepts_records();
  next_wait_time_ = has_timed_out ? now + kWaitBackoff : next_wait_time_;
  if (!is_drained && (is_resolving_ || !has_timed_out)) {
    start_timer();
    if (was_blocked && has_timed_out) {
      handlers_.on_egress_resumed();
    }
    return;
  }
  if (is_resolving_) {
    finish_resolution(now);
  } else if (has_timed_out) {
    window_->remove_sender(window_sender_);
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
