#include "gateway/core/lane_channel.h"

#include <utility>

#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

// With its headers, a segment stays below kMaxUnsplitMessageSize.
constexpr size_t kMaxContentSize = 560;
constexpr size_t kWindowSize = 64 * kMaxContentSize;

}  // namespace

void LaneChannel::queue_item(const proto::LaneItem& item) {
  ByteVector record;
  append_record(record, view_string(item.SerializeAsString()));
  output_.append(record.begin(), record.end());
}

std::vector<proto::LaneItem> LaneChannel::handle_segment(const proto::LaneSegment& segment) {
  if (segment.acknowledged_offset() > acknowledged_offset_ &&
      segment.acknowledged_offset() <= get_end_offset()) {
    const size_t size = segment.acknowledged_offset() - acknowledged_offset_;
    output_.erase(0, size);
    sent_size_ -= std::min(sent_size_, size);
    acknowledged_offset_ += size;
    retry_ = {};
  }
  is_acknowledgement_due_ |= !segment.content().empty();
  if (segment.offset() > received_offset_ ||
      received_offset_ - segment.offset() >= segment.content().size()) {
    return {};
  }
  input_.append(segment.content(), received_offset_ - segment.offset());
  received_offset_ = segment.offset() + segment.content().size();
  std::vector<proto::LaneItem> items;
  Bytes records = view_string(input_);
  while (records.size() >= kRecordHeaderSize &&
         load_be32(records.data()) <= records.size() - kRecordHeaderSize) {
    const Bytes body = take_record(records);
    if (!items.emplace_back().ParseFromArray(body.data(), static_cast<int>(body.size()))) {
      items.pop_back();
    }
  }
  input_.erase(0, input_.size() - records.size());
  return items;
}

bool LaneChannel::fill_segment(proto::LaneSegment& segment, Duration rtt, Time now) {
  // An acknowledgement restarts the timeout of the bytes that are still in flight.
  const bool has_timed_out = retry_.get_attempt_count() != 0 && now >= get_deadline(rtt);
  sent_size_ = has_timed_out ? 0 : sent_size_;
  if (has_timed_out || (retry_.get_attempt_count() == 0 && !output_.empty())) {
    retry_.record_attempt(now);
  }
  const bool awaits_more_items =
      is_congested_ && sent_size_ > 0 && output_.size() - sent_size_ < kMaxContentSize;
  const bool has_capacity =
      !awaits_more_items && sent_size_ < (retry_.get_attempt_count() > 1 ? 1 : kWindowSize);
  segment.set_offset(acknowledged_offset_ + sent_size_);
  segment.set_content(output_.substr(sent_size_, has_capacity ? kMaxContentSize : 0));
  segment.set_acknowledged_offset(received_offset_);
  sent_size_ += segment.content().size();
  return std::exchange(is_acknowledgement_due_, false) || !segment.content().empty();
}

}  // namespace zinnia
