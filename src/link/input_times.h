#pragma once

#include "link/link_end.h"
#include "link/time_record.h"

namespace zinnia {

// What the receiver of a link knows about the arrival of its unread packets, on the local clock.
class InputTimes {
 public:
  // Takes a sample of the stream clock.
  void handle_segment(const LinkHeader& header, const SliceContext& slice, Time now);
  // `body` is that of the control record at the cursor.
  void handle_control_record(Bytes body);
  void handle_report(const WatermarkReport& report, Time now);

  // Returns zero if the sender has none.
  Time estimate_stream_clock(Time now) const {
    return receipt_offset_.has_value() ? now - *receipt_offset_ + transit_time_ : Time{};
  }

  // The record that applies at the cursor. There is none in a stream of feature level 2.
  const std::optional<TimeRecord>& get_record() const { return record_; }
  // For a cursor behind a record that a predecessor has read.
  void set_record(const TimeRecord& record);

  // No packet from `cursor` on arrived before the result, which never decreases. It is Time::min()
  // at first.
  Time advance_watermark(uint64_t cursor);

 private:
  View sender_view_;
  // The local clock at the receipt of the least delayed recent segment, minus its stream clock.
  std::optional<Duration> receipt_offset_;
  Time sample_time_{};
  // Half of the round trip to the sender, which is read again at `transit_expiry_`.
  Duration transit_time_{};
  Time transit_expiry_ = Time::min();
  std::optional<TimeRecord> record_;
  Time watermark_ = Time::min();
  // The latest, which applies once the cursor has reached its offset.
  WatermarkReport report_{0, Time::min().count()};
};

}  // namespace zinnia
