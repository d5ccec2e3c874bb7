#include "stream/stream_receiver.h"

#include <algorithm>

namespace zinnia {
namespace {

constexpr size_t kPrefetchDistance = 4096;
// Another segment probably follows one of this size.
constexpr size_t kMinBulkSegmentSize = 1024;
constexpr size_t kMaxStoredRanges = 4096;

}  // namespace

StreamReceiver::StreamReceiver(ByteQueue& queue, uint64_t window)
    : queue_(queue), window_(window), position_(queue.get_end()), received_(position_) {}

StreamReceiver::Sender& StreamReceiver::find_or_add_sender(Epoch epoch, Address address) {
  const auto sender = std::ranges::find(senders_, epoch, &Sender::epoch);
  if (sender != senders_.end()) {
    return *sender;
  }
  const auto is_finished = [&](const Sender& other) {
    return other.epoch < epoch && other.acked_consumed >= other.end && other.ack_deadline == kNever;
  };
  senders_.erase(std::remove_if(senders_.begin(), senders_.end(), is_finished), senders_.end());
  return senders_.emplace_back(Sender{epoch, address});
}

void StreamReceiver::receive_segment(Sender& sender, const Segment& segment, Duration ack_delay,
                                     Time now) {
  const uint64_t offset = segment.header.offset;
  const uint64_t end = segment.get_end();
  const bool is_next = offset == received_ && end > offset && ranges_.empty();
  sender.lazy_ack_delay_ms = is_next ? segment.header.lazy_ack_delay_ms : 0;
  sender.schedule_ack(is_next ? ack_delay : Duration{}, now);
  if (end > position_ + window_ || (offset > received_ && ranges_.size() >= kMaxStoredRanges)) {
    return;
  }
  sender.serial = get_later_serial(sender.serial, segment.header.serial);
  sender.end = std::max(sender.end, end);
  if (end <= received_ || end == offset) {
    return;
  }
  const uint64_t begin = std::max(offset, received_);
  queue_.write(begin, segment.bytes.subspan(begin - offset));
  if (begin == received_) {
    if (end - begin >= kMinBulkSegmentSize) {
      queue_.prefetch_tail(end - begin);
    }
    received_ = end;
    if (!is_next) {
      merge_ranges();
    }
  } else {
    const uint32_t record = segment.header.first_record;
    insert_range({begin, end, record == SegmentHeader::kNoRecord ? UINT64_MAX : offset + record});
  }
}

void StreamReceiver::insert_range(Range range) {
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  auto last = first;
  for (; last != ranges_.end() && last->begin <= range.end; ++last) {
    range = {std::min(range.begin, last->begin), std::max(range.end, last->end),
             std::min(range.record, last->record)};
  }
  range.change = ++change_count_;
  ranges_.insert(ranges_.erase(first, last), range);
}

void StreamReceiver::merge_ranges() {
  auto range = ranges_.begin();
  for (; range != ranges_.end() && range->begin <= received_; ++range) {
    received_ = std::max(received_, range->end);
  }
  ranges_.erase(ranges_.begin(), range);
}

bool StreamReceiver::peek_records(size_t max_count, RecordBatch& batch,
                                  size_t min_body_size) const {
  batch.bodies.clear();
  if (received_ - position_ < kRecordHeaderSize) {
    return false;
  }
  const MutableBytes page = queue_.get_contiguous(position_, received_);
  size_t size = 0;
  size_t prefetched_size = std::max(prefetched_end_, position_) - position_;
  while (batch.bodies.size() < max_count && size + kRecordHeaderSize <= page.size()) {
    // Each length locates the next, so without this every cache miss would be waited for in turn.
    for (const size_t limit = std::min(size + kPrefetchDistance, page.size());
         prefetched_size < limit; prefetched_size += kCacheLineSize) {
      __builtin_prefetch(page.data() + prefetched_size);
    }
    const size_t body_size = load_be32(page.data() + size);
    if (size + kRecordHeaderSize + body_size > page.size() || body_size < min_body_size) {
      break;
    }
    batch.bodies.emplace_back(page.data() + size + kRecordHeaderSize, body_size);
    size += kRecordHeaderSize + body_size;
  }
  prefetched_end_ = position_ + std::min(prefetched_size, page.size());
  batch.bytes = page.first(size);
  if (size == 0) {
    const uint64_t record_size = queue_.read_record_size(position_);
    if (record_size > received_ - position_) {
      return false;
    }
    batch.scratch.resize(std::max(batch.scratch.size(), record_size));
    batch.bytes = MutableBytes(batch.scratch).first(record_size);
    queue_.read(position_, batch.bytes);
    batch.bodies.push_back(batch.bytes.subspan(kRecordHeaderSize));
  }
  return true;
}

void StreamReceiver::skip_gap(uint64_t limit) {
  for (const Range& range : ranges_) {
    limit = std::min(limit, range.record);
  }
  position_ = received_ = limit;
  merge_ranges();
}

void StreamReceiver::forward_unread(const StreamRoute& route, uint64_t begin,
                                    uint64_t max_bytes) const {
  const auto forward_range = [&](const Range& range) {
    const uint64_t end = std::min(range.end, position_ + max_bytes);
    for (uint64_t offset = range.begin; offset < end;) {
      const MutableBytes room = append_segment(route, offset, end - offset, 0, range.record);
      queue_.read(offset, room);
      offset += room.size();
    }
  };
  forward_range({std::max(begin, position_), received_, position_});
  std::ranges::for_each(ranges_, forward_range);
}

Time StreamReceiver::send_acks(uint64_t consumed, Time now,
                               absl::FunctionRef<void(const Sender&, Bytes)> send,
                               bool has_reverse_data) {
  Time deadline = kNever;
  for (Sender& sender : senders_) {
    if (sender.lacks_consumed(consumed)) {
      sender.schedule_ack({}, now);
    }
    if (sender.is_ack_due(now, has_reverse_data)) {
      send_ack(sender, consumed, send);
    }
    deadline = std::min(deadline, sender.ack_deadline);
  }
  return deadline;
}

// Senders remember the ranges, so of many only the new and the recently changed ones are listed.
// The lowest alone would limit the repairs to kMaxAckRanges per round trip.
void StreamReceiver::send_ack(Sender& sender, uint64_t consumed,
                              absl::FunctionRef<void(const Sender&, Bytes)> send) {
  uint64_t min_change = 0;
  if (ranges_.size() > kMaxAckRanges) {
    std::vector<uint64_t> changes(ranges_.size());
    std::ranges::transform(ranges_, changes.begin(), &Range::change);
    const auto oldest_listed = changes.end() - kMaxAckRanges;
    std::ranges::nth_element(changes, oldest_listed);
    min_change = std::min(*oldest_listed, sender.acked_change + 1);
  }
  struct {
    AckHeader header;
    std::array<AckRange, kMaxAckRanges> ranges;
  } ack;
  size_t range_count = 0;
  const auto send_message = [&](bool is_truncated) {
    // An incomplete record cannot be read, and may be larger than the sender's window.
    const uint64_t backlog_kib =
        has_flow_control_ && has_whole_record() ? (received_ - position_) / 1024 : 0;
    ack.header = {consumed, received_, sender.serial,
                  static_cast<uint16_t>(std::min<uint64_t>(backlog_kib, UINT16_MAX)), is_truncated};
    send(sender, view_object(ack).first(sizeof(AckHeader) + range_count * sizeof(AckRange)));
    range_count = 0;
  };
  for (const Range& range : ranges_) {
    if (range.change < min_change) {
      continue;
    }
    if (range_count == kMaxAckRanges) {
      send_message(true);
    }
    ack.ranges[range_count++] = {static_cast<uint32_t>(range.begin - received_),
                                 static_cast<uint32_t>(range.end - received_)};
  }
  send_message(false);
  sender.acked_change = change_count_;
  sender.acked_consumed = consumed;
  sender.ack_deadline = kNever;
}

}  // namespace zinnia
