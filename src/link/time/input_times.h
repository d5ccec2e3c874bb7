#pragma once

#include "link/link_end.h"
#include "link/time/time_record.h"

namespace zinnia {

// Watermarks on a cycle of links would wait for each other. A *passage* of a packet is between two
// ports with Port.closes_cycle, and `partial[k]` covers the packets with at most k passages. Behind
// a passage it depends only on `partial[k - 1]`, so the dependencies have no cycle.
struct Watermarks {
  // Enough for a packet that passes every vswitch of the largest slice.
  static constexpr uint32_t kMaxPassageCount = 64;

  Time complete;
  // Empty in a slice without a cycle or a returning input; see WatermarkTracker.
  std::vector<Time> partial = {};
};

// What the receiver of a link knows about the arrival of its unread packets, on the local clock.
class InputTimes {
 public:
  // Takes a sample of the stream clock.
  void handle_segment(const LinkHeader& header, const SliceContext& slice, Time now);
  // `body` is that of the control record at the cursor.
  void handle_control_record(Bytes body);
  // `partial_ns` are the bytes behind the report.
  void handle_report(const WatermarkReport& report, Bytes partial_ns, Time now);

  // Returns zero before the first segment.
  Time estimate_stream_clock(Time now) const {
    return receipt_offset_.has_value() ? now - *receipt_offset_ + transit_time_ : Time{};
  }

  // The record that applies at the cursor. There is none before the first.
  const std::optional<TimeRecord>& get_record() const { return record_; }
  // For a cursor behind a record that a predecessor has read.
  void set_record(const TimeRecord& record);

  // No packet from `cursor` on arrived before the result, which never decreases. It is Time::min()
  // at first.
  Time advance_watermark(uint64_t cursor);
  // As of that call. See Watermarks.
  const std::vector<Time>& get_partial_watermarks() const { return partial_watermarks_; }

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
  std::vector<Time> reported_partial_watermarks_;
  std::vector<Time> partial_watermarks_;
};

}  // namespace zinnia
