#include "stream/stream_sender.h"

#include <algorithm>

#include "base/check.h"
#include "stream/redundancy.h"

namespace zinnia {
namespace {

// A sender that retains more wants prompt acknowledgements.
constexpr uint64_t kMaxLazyBytes = uint64_t{32} * 1024;
// Bounds the time of one run. It is what a turn of the receiver reads.
constexpr uint64_t kMaxLocalDeliverySize = uint64_t{256} * 1024;
constexpr uint64_t kMaxSegmentSize = SegmentHeader::kNoRecord - 1;
// Of a typical lazy acknowledgement.
constexpr size_t kSegmentsPerAck = 12;
// The owner has loaded a shorter one when it released it.
constexpr uint64_t kMinPrefetchedBacklog = 2048;
constexpr uint64_t kMinReceiverBacklog = uint64_t{256} * 1024;
// A path's window grows only while streams wait for it, so a small one must not also be their own
// limit. Pacing makes them wait for a larger one.
constexpr uint64_t kMinStreamWindow = uint64_t{128} * 1024;
// The boundaries of the original segments are unknown, so a repair exceeds its gap by up to twice
// this.
constexpr uint64_t kAdoptedSegmentSize = 512;
// On a shorter path, a further round trip delays packets less than a move does.
constexpr Duration kMinDuplicationRtt = 16ms;
constexpr int kPacketRepairCopyCount = 2;
constexpr Duration kMaxProbeInterval = 100ms;
// Probes back off only to this interval while a backlog of more than a window waits.
constexpr Duration kBacklogProbeInterval = 20ms;

}  // namespace

StreamSender::StreamSender(const ByteQueue& queue, uint64_t begin, TrafficClass traffic_class)
    : released_(begin),
      next_offset_(begin),
      consumed_(begin),
      next_record_(begin),
      limit_(begin),
      queue_(queue),
      traffic_class_(traffic_class) {}

void StreamSender::restart_stream(uint64_t begin) {
  has_progressed_ = false;
  clean_period_ = 0;
  segments_.clear();
  consumed_ = next_offset_ = next_record_ = begin;
  bytes_in_flight_ = adopted_end_ = receiver_backlog_ = 0;
  loss_check_time_ = kNever;
  probe_count_ = unanswered_probe_count_ = 0;
  due_time_ = Time::min();
}

void StreamSender::set_destination(const StreamRoute& route) {
  route_.emplace(route);
  if (Path* path = &route.writer.get_path(); std::exchange(path_, path) != path) {
    waiter_.reset();
    clean_period_ = 0;
    due_time_ = Time::min();
    forget_lazy_segments();
  }
}

void StreamSender::set_committed_rate(uint64_t bytes_per_s) {
  if (bytes_per_s == 0) {
    committed_rate_.reset();
    return;
  }
  if (committed_rate_ == nullptr) {
    committed_rate_ = std::make_unique<CommittedRate>();
  }
  committed_rate_->set_rate(bytes_per_s);
}

inline StreamSender::SentSegment& StreamSender::add_segment(uint64_t end, uint64_t record,
                                                            uint32_t serial, Time now) {
  const uint64_t size = end - next_offset_;
  segments_.push_back({end, now, serial, 0, static_cast<uint16_t>(size),
                       static_cast<uint16_t>(std::min(record - next_offset_, size))});
  bytes_in_flight_ += size;
  return segments_.back();
}

void StreamSender::adopt_bytes(uint64_t end, Time now) {
  adopted_end_ = end;
  due_time_ = Time::min();
  limit_ = std::max(limit_, end);
  probe_timer_start_ = now;
  while (next_offset_ < end) {
    const uint64_t segment_end = std::min(next_offset_ + kAdoptedSegmentSize, end);
    add_segment(segment_end, next_record_, serial_ + 1, now).is_outside_window = true;
    advance_next_offset(segment_end);
  }
}

inline void StreamSender::advance_next_offset(uint64_t offset) {
  next_offset_ = std::max(next_offset_, offset);
  while (next_record_ < next_offset_) {
    next_record_ += queue_.read_record_size(next_record_);
  }
}

void StreamSender::handle_ack(const Ack& ack, Time now) {
  if (segments_.size() > 2) {
    prefetch_bytes(segments_.begin(),
                   std::min(segments_.size(), kSegmentsPerAck) * sizeof(SentSegment));
  }
  const uint64_t previous_consumed = consumed_;
  consumed_ = std::max(consumed_, std::min(ack.header.consumed, limit_));
  acked_serial_ = get_later_serial(acked_serial_, ack.header.serial);
  const uint64_t delivered_bytes = advance_received(ack.header.received) + mark_ranges(ack);
  // A reordered acknowledgement may report a backlog that no longer exists.
  receiver_backlog_ = std::min<uint64_t>(ack.header.backlog_kib * 1024, next_offset_ - consumed_);
  unanswered_probe_count_ = 0;
  if (delivered_bytes > 0 || consumed_ > previous_consumed) {
    has_progressed_ = true;
    probe_count_ = 0;
    probe_timer_start_ = now;
  }
  // Without a gap, the first segment is the oldest, so it tells whether any was overtaken.
  if (!segments_.empty() &&
      (!ack.ranges.empty() || !is_serial_after(segments_.front().serial, acked_serial_) ||
       probe_count_ > 0)) {
    loss_check_time_ = now;
  }
  due_time_ = next_offset_ < released_ || path_ == nullptr
                  ? Time::min()
                  : std::min(loss_check_time_, get_probe_time());
}

void StreamSender::handle_consumed(uint64_t offset) {
  consumed_ = std::max(consumed_, std::min(offset, limit_));
  advance_received(consumed_);
  receiver_backlog_ = std::min<uint64_t>(receiver_backlog_, next_offset_ - consumed_);
  due_time_ = Time::min();
}

inline uint64_t StreamSender::mark_received(SentSegment& segment) {
  const uint64_t byte_count = segment.is_received ? 0 : segment.size;
  segment.is_received = true;
  bytes_in_flight_ -= byte_count;
  return byte_count;
}

uint64_t StreamSender::advance_received(uint64_t offset) {
  offset = std::max(consumed_, std::min(offset, limit_));
  next_record_ = std::max(next_record_, consumed_);
  uint64_t byte_count = 0;
  SentSegment* segment = segments_.begin();
  const SentSegment* const end = segments_.end();
  for (; segment != end && segment->end <= offset; ++segment) {
    byte_count += segment->is_received ? 0 : segment->size;
  }
  bytes_in_flight_ -= byte_count;
  if (segment != end && segment->get_begin() < consumed_) [[unlikely]] {
    bytes_in_flight_ -= segment->is_received ? 0 : consumed_ - segment->get_begin();
    segment->size = static_cast<uint16_t>(segment->end - consumed_);
    segment->record_index = 0;
  }
  segments_.pop_front(static_cast<uint32_t>(segment - segments_.begin()));
  // A relay or a former sender may have supplied bytes that this sender has not transmitted.
  advance_next_offset(offset);
  return byte_count;
}

inline uint64_t StreamSender::mark_ranges(const Ack& ack) {
  uint64_t byte_count = 0;
  uint64_t range_end = ack.header.received;
  for (ByteReader reader(ack.ranges); !reader.is_empty();) {
    const auto range = reader.read_object<AckRange>();
    range_end = ack.header.received + range.end;
    for (auto segment = std::ranges::lower_bound(segments_, ack.header.received + range.begin, {},
                                                 &SentSegment::get_begin);
         segment != segments_.end() && segment->end <= range_end; ++segment) {
      byte_count += mark_received(*segment);
    }
  }
  reported_end_ = ack.header.is_truncated != 0 ? range_end : UINT64_MAX;
  return byte_count;
}

[[gnu::flatten]] bool StreamSender::transmit_stream(Time now) {
  follow_path();
  limit_ = std::max(limit_, released_);
  const uint32_t former_serial = serial_;
  const bool had_bytes_in_flight = bytes_in_flight_ > 0;
  // The answer shows the gap, if there is one.
  if (is_loss_suspected()) [[unlikely]] {
    forget_lazy_segments();
    send_empty_segment(now);
    probe_count_ = std::max(probe_count_, 1U);
    probe_timer_start_ = now;
  }
  known_interval_count_ = path_->get_loss_locator().get_lossy_interval_count();
  const Time token_time = committed_rate_ == nullptr ? kNever : send_committed_bytes(now);
  const bool has_remaining_bytes = send_due_bytes(now);
  if (!had_bytes_in_flight && bytes_in_flight_ > 0) {
    probe_timer_start_ = now;
  }
  due_time_ = get_probe_time();
  if (now >= due_time_) [[unlikely]] {
    send_probe(now);
    due_time_ = get_probe_time();
  }
  if (waiter_ == nullptr) {
    due_time_ = has_remaining_bytes ? now : std::min(due_time_, loss_check_time_);
  } else {
    due_time_ = std::min(due_time_, token_time);
  }
  return serial_ != former_serial;
}

// A receiver that has accepted nothing yet may drop what the path delivers.
inline bool StreamSender::allows_lazy_ack() const {
  return traffic_class_ == TrafficClass::kPackets && has_progressed_ &&
         released_ <= consumed_ + kMaxLazyBytes && consumed_ >= prompt_ack_end_;
}

bool StreamSender::deliver_locally(absl::FunctionRef<void(const Segment&)> handler, Time now) {
  const uint64_t end = next_offset_ + std::min(count_sendable_bytes(), kMaxLocalDeliverySize);
  if (end == next_offset_) {
    return false;
  }
  // The bytes outside the queue may belong to another slice.
  ZINNIA_CHECK(next_offset_ >= queue_.get_begin() && end <= queue_.get_end());
  limit_ = std::max(limit_, released_);
  probe_timer_start_ = bytes_in_flight_ == 0 ? now : probe_timer_start_;
  expects_lazy_ack_ = allows_lazy_ack();
  const Duration lazy_ack_delay = expects_lazy_ack_ ? kLazyAckDelay : Duration{};
  while (next_offset_ < end) {
    const Bytes bytes =
        queue_.get_contiguous(next_offset_, std::min(end, next_offset_ + kMaxSegmentSize));
    handler(
        {build_segment_header(next_offset_, bytes.size(), ++serial_, next_record_, lazy_ack_delay),
         bytes});
    add_segment(next_offset_ + bytes.size(), next_record_, serial_, now);
    advance_next_offset(next_offset_ + bytes.size());
  }
  due_time_ = count_sendable_bytes() != 0 ? now : std::min(get_probe_time(), loss_check_time_);
  return true;
}

[[gnu::noinline]] bool StreamSender::has_suspected_segment() const {
  return std::ranges::any_of(segments_, [&](const SentSegment& segment) {
    return segment.is_lazy && !segment.is_received &&
           path_->get_loss_locator().may_be_lost(segment.datagram_number, known_interval_count_);
  });
}

[[gnu::noinline]] void StreamSender::forget_lazy_segments() {
  expects_lazy_ack_ = false;
  for (SentSegment& segment : segments_) {
    segment.is_lazy = false;
  }
}

bool StreamSender::has_due_work(Time now) const {
  const bool awaits_nothing = bytes_in_flight_ == 0 && receiver_backlog_ == 0 && waiter_ == nullptr;
  const bool lacks_probe_timer = consumed_ < next_offset_ && due_time_ == kNever;
  return get_due_time() <= now || (next_offset_ < released_ && awaits_nothing) ||
         lacks_probe_timer || (loss_check_time_ <= now && waiter_ == nullptr);
}

[[gnu::noinline]] void StreamSender::join_clean_period() {
  path_->notify_on_loss(task_id_);
  clean_period_ = path_->get_clean_period();
}

inline void StreamSender::follow_path() {
  if (const TaskId task_id = path_->get_running_task_id();
      task_id != task_id_ && task_id != kNoTask) [[unlikely]] {
    task_id_ = task_id;
    forget_lazy_segments();
    waiter_.reset();
    clean_period_ = 0;
  }
  if (!is_path_clean()) [[unlikely]] {
    clean_period_ = 0;
    // A receiver that has accepted nothing yet may drop what the path delivers.
    if (path_->is_clean() && has_progressed_ && task_id_ != kNoTask) {
      join_clean_period();
    }
  }
}

inline bool StreamSender::send_due_bytes(Time now) {
  const auto count_repair_bytes = [&] {
    return now >= loss_check_time_ ? bytes_in_flight_ + 1 : 0;
  };
  uint64_t sendable_bytes = count_sendable_bytes();
  const uint64_t repair_bytes = count_repair_bytes();
  uint64_t due_bytes = sendable_bytes + repair_bytes;
  if (due_bytes != 0) {
    SendBudget& budget = path_->get_budget(traffic_class_);
    uint64_t allowance = budget.get_allowance(traffic_class_, bytes_in_flight_ + due_bytes, now);
    if (waiter_ != nullptr && waiter_->granted_bytes > 0) [[unlikely]] {
      allowance = std::max(allowance, std::exchange(waiter_, nullptr)->granted_bytes);
    }
    uint64_t byte_count = 0;
    if (repair_bytes != 0) [[unlikely]] {
      byte_count = repair_losses(allowance, now);
      allowance -= std::min(allowance, byte_count);
      sendable_bytes = count_sendable_bytes();
    }
    byte_count += send_new_bytes(std::min(allowance, sendable_bytes), now);
    if (byte_count > 0) {
      budget.finish_transmission(byte_count, now);
    }
    due_bytes = count_sendable_bytes() + count_repair_bytes();
  }
  if (due_bytes != 0 && task_id_ != kNoTask && !path_->is_local()) [[unlikely]] {
    if (waiter_ == nullptr) {
      waiter_ = path_->add_waiter(traffic_class_, task_id_);
    }
    waiter_->requested_bytes = due_bytes;
  } else if (waiter_ != nullptr) [[unlikely]] {
    waiter_.reset();
  }
  return due_bytes != 0;
}

[[gnu::noinline]] Time StreamSender::send_committed_bytes(Time now) {
  if (!path_->allows_committed_bytes(now)) {
    return kNever;
  }
  const uint64_t allowance = committed_rate_->update_allowance(path_->get_local_stall(), now);
  const size_t former_count = segments_.size();
  is_sending_committed_ = true;
  uint64_t byte_count = now >= loss_check_time_ ? repair_losses(allowance, now) : 0;
  byte_count += send_new_bytes(
      std::min(allowance - std::min(allowance, byte_count), count_sendable_bytes()), now);
  is_sending_committed_ = false;
  for (SentSegment& segment : std::span(segments_.begin() + former_count, segments_.end())) {
    segment.is_outside_window = true;
  }
  committed_rate_->consume_tokens(byte_count);
  path_->count_committed_bytes(byte_count);
  return committed_rate_->get_next_send_time();
}

inline uint64_t StreamSender::write_segment(uint64_t begin, uint64_t end, uint64_t& record,
                                            SegmentMode mode, Time now) {
  const MutableBytes room = append_segment(
      *route_, begin, end - begin, ++serial_, record, mode,
      expects_lazy_ack_ && mode == SegmentMode::kNormal ? get_lazy_ack_delay(*path_) : Duration{});
  path_->add_stream_bytes(traffic_class_, is_sending_committed_ ? 0 : room.size(), now);
  queue_.read(begin, room);
  const uint64_t segment_end = begin + room.size();
  while (record + kRecordHeaderSize <= segment_end) {
    record += kRecordHeaderSize + load_be32(room.data() + (record - begin));
  }
  if (record < segment_end) {
    record += queue_.read_record_size(record);
  }
  return segment_end;
}

inline uint64_t StreamSender::send_new_bytes(uint64_t budget, Time now) {
  const uint64_t first_offset = next_offset_;
  if (budget == 0) {
    return 0;
  }
  LossLocator& locator = path_->get_loss_locator();
  expects_lazy_ack_ = allows_lazy_ack() && locator.is_usable() && task_id_ != kNoTask;
  // The bytes outside the queue may belong to another slice.
  ZINNIA_CHECK(first_offset >= queue_.get_begin() && released_ <= queue_.get_end());
  do {
    const uint64_t record = next_record_;
    const uint64_t end =
        write_segment(next_offset_, released_, next_record_, SegmentMode::kNormal, now);
    SentSegment& segment = add_segment(end, record, serial_, now);
    if (expects_lazy_ack_) {
      segment.is_lazy = true;
      segment.datagram_number = static_cast<uint32_t>(path_->get_sent_number());
      locator.add_send(segment.datagram_number, task_id_);
    }
    if (end + kMinPrefetchedBacklog < released_) {
      queue_.prefetch_range(end, std::min(released_, 2 * end - next_offset_));
    }
    next_offset_ = end;
  } while (next_offset_ - first_offset < budget);
  return next_offset_ - first_offset;
}

[[gnu::noinline]] uint64_t StreamSender::repair_losses(uint64_t budget, Time now) {
  const Duration loss_delay = get_loss_delay();
  const uint64_t window = get_window() + get_committed_window();
  uint64_t byte_count = 0;
  uint64_t repairs_in_flight = 0;
  loss_check_time_ = kNever;
  for (auto iterator = segments_.begin(); iterator != segments_.end(); ++iterator) {
    SentSegment& segment = *iterator;
    if (segment.get_begin() >= reported_end_ || repairs_in_flight >= window) {
      break;
    }
    if (segment.is_received) {
      continue;
    }
    if (!is_serial_after(segment.serial, acked_serial_)) {
      const Time loss_time = segment.sent_at + loss_delay;
      if (loss_time > now || byte_count >= budget) {
        loss_check_time_ = std::min(loss_check_time_, loss_time);
        continue;
      }
      // Adopted segments are small, so adjacent ones share their messages.
      const auto run_end =
          std::find_if(iterator + 1, segments_.end(), [&](const SentSegment& next) {
            return next.end > adopted_end_ || next.is_received || next.serial != segment.serial ||
                   byte_count + next.get_begin() - segment.get_begin() >= budget;
          });
      if (!segment.is_outside_window) {
        path_->get_budget(traffic_class_)
            .get_control()
            .handle_loss((run_end - 1)->end - segment.get_begin(), segment.sent_at, now);
      }
      byte_count += retransmit({iterator, run_end}, count_repair_copies(segment), now);
    }
    repairs_in_flight += segment.size;
  }
  return byte_count;
}

// The copies count against the window, so they add no load to a full path.
int StreamSender::count_log_copies() const {
  return traffic_class_ == TrafficClass::kLog
             ? count_copies(
                   std::max(path_->get_random_loss_ratio(), estimate_persistent_loss_ratio(*path_)))
             : 1;
}

// Every later packet of a link waits a further round trip for a lost repair. Adopted bytes, a queue
// and a backlog each suggest a full path instead of random loss.
int StreamSender::count_repair_copies(const SentSegment& segment) const {
  const RttEstimator& rtt = path_->get_rtt();
  const bool is_duplicated = traffic_class_ == TrafficClass::kPackets &&
                             rtt.get_minimum() >= kMinDuplicationRtt && !rtt.has_queue() &&
                             segment.end > adopted_end_ &&
                             released_ <= next_offset_ + get_window() / 2;
  return is_duplicated ? kPacketRepairCopyCount : count_log_copies();
}

uint64_t StreamSender::retransmit(std::span<SentSegment> segments, int copy_count, Time now) {
  const ByteRange range{segments.front().get_begin(), segments.back().end};
  const auto with_record = std::ranges::find_if(
      segments, [](const SentSegment& segment) { return segment.record_index < segment.size; });
  for (int index = 0; index < copy_count; ++index) {
    // The datagrams of one send tend to be lost together.
    if (index > 0) {
      route_->writer.flush();
    }
    uint64_t record = with_record != segments.end() ? with_record->get_record() : range.end;
    for (uint64_t offset = range.begin; offset < range.end;) {
      offset = write_segment(offset, range.end, record, SegmentMode::kRepair, now);
    }
  }
  for (SentSegment& segment : segments) {
    segment.serial = serial_;
    segment.sent_at = now;
    segment.is_lazy = false;
    segment.is_outside_window = is_sending_committed_;
  }
  const uint64_t byte_count = copy_count * (range.end - range.begin);
  retransmitted_bytes_ += byte_count;
  return byte_count;
}

[[gnu::noinline]] void StreamSender::send_empty_segment(Time now) {
  append_segment(*route_, next_offset_, 0, ++serial_, UINT64_MAX);
  path_->add_stream_bytes(traffic_class_, 0, now);
}

[[gnu::noinline]] void StreamSender::send_probe(Time now) {
  SentSegment* missing = std::ranges::find(segments_, false, &SentSegment::is_received);
  if (missing == segments_.end()) {
    send_empty_segment(now);
  } else {
    path_->get_budget(traffic_class_)
        .finish_transmission(retransmit({missing, 1}, count_log_copies(), now), now);
  }
  ++probe_count_;
  ++unanswered_probe_count_;
  probe_timer_start_ = now;
}

inline Time StreamSender::get_probe_time() const {
  if (consumed_ >= next_offset_) {
    return kNever;
  }
  const Duration timeout = path_->get_rtt().get_smoothed() + path_->get_rtt().get_ack_margin();
  if (probe_count_ == 0 &&
      (is_path_clean() || (expects_lazy_ack_ && consumed_ >= prompt_ack_end_))) {
    return probe_timer_start_ + timeout + get_lazy_ack_delay(*path_) + kLazyAckDelay;
  }
  Duration interval =
      std::min(timeout * (1 << std::min(probe_count_, 10U)), std::max(timeout, kMaxProbeInterval));
  if (limit_ - next_offset_ > get_window()) {
    interval = std::min(interval, std::max(timeout, kBacklogProbeInterval));
  }
  return probe_timer_start_ + interval;
}

uint64_t StreamSender::get_window() const {
  return path_ == nullptr ? 0 : path_->get_budget(traffic_class_).get_control().get_window();
}

Duration StreamSender::get_loss_delay() const {
  if (path_ == nullptr) {
    return {};
  }
  // No packet waits for a snapshot's repair, and a spurious loss would reduce its window.
  const RttEstimator& rtt = path_->get_rtt();
  return rtt.get_loss_delay() + (traffic_class_ == TrafficClass::kSnapshot
                                     ? std::min(2 * rtt.get_ack_margin(), rtt.get_smoothed())
                                     : Duration{});
}

inline uint64_t StreamSender::count_sendable_bytes() const {
  if (next_offset_ >= released_) {
    return 0;
  }
  // A receiver needs only enough to stay busy until more can arrive. The backlogs of hundreds of
  // links would otherwise exceed its cache and its reserve of pages, and a move to a shorter path
  // would push megabytes back into the ingress queue.
  if (receiver_backlog_ > kMinReceiverBacklog &&
      receiver_backlog_ >
          kMinReceiverBacklog + max_bytes_per_us_ * (path_->get_rtt().get_minimum() / 1us)) {
    return 0;
  }
  const uint64_t window = get_window() + get_committed_window();
  const uint64_t own_bytes = std::min(bytes_in_flight_, next_offset_ - adopted_end_);
  const uint64_t stream_window = std::max(window, kMinStreamWindow);
  return std::min({released_ - next_offset_, stream_window - std::min(stream_window, own_bytes),
                   window - std::min<uint64_t>(window, receiver_backlog_)});
}

}  // namespace zinnia
