#include "link/time/input_times.h"

namespace zinnia {
namespace {

constexpr Duration kTransitTimeLifetime = 10ms;
// The rates of two clocks differ by less than one part in this many. A larger rise of their
// difference is a delay of the segment.
constexpr int kDriftDivisor = 1000;

}  // namespace

void InputTimes::handle_segment(const LinkHeader& header, const SliceContext& slice, Time now) {
  if (header.from_view != sender_view_) [[unlikely]] {
    if (header.from_view < sender_view_) {
      return;
    }
    sender_view_ = header.from_view;
    receipt_offset_.reset();
    transit_expiry_ = Time::min();
  }
  if (now >= transit_expiry_) {
    transit_time_ = slice.estimate_rtt(header.origin) / 2;
    transit_expiry_ = now + kTransitTimeLifetime;
  }
  const Duration sample = now - std::chrono::microseconds(std::min<uint64_t>(
                                    header.stream_clock_us, kMaxStreamClock / 1us));
  const Duration max_drift = (now - std::exchange(sample_time_, now)) / kDriftDivisor;
  receipt_offset_ = std::min(sample, receipt_offset_.value_or(sample) + max_drift);
}

void InputTimes::handle_control_record(Bytes body) {
  if (!receipt_offset_.has_value()) {
    return;
  }
  const Duration offset = *receipt_offset_ - transit_time_;
  if (const std::optional<TimeRecord> record = parse_time_record(body, sample_time_ - offset)) {
    // A record cannot have been written after its receipt.
    const TimeRecord local = *record + offset;
    set_record({{std::min(local.arrival.earliest, sample_time_),
                 std::min(local.arrival.latest, sample_time_ + kArrivalResolution)},
                std::min(local.watermark, sample_time_)});
  }
}

void InputTimes::handle_report(const WatermarkReport& report, Bytes partial_ns, Time now) {
  report_ = {report.offset, std::min(report.watermark_ns, now.count())};
  reported_partial_watermarks_.resize(
      std::min<size_t>(partial_ns.size() / sizeof(int64_t), Watermarks::kMaxPassageCount));
  ByteReader reader(partial_ns);
  for (Time& watermark : reported_partial_watermarks_) {
    watermark = std::min(Time(reader.read_object<int64_t>()), now);
  }
}

void InputTimes::set_record(const TimeRecord& record) {
  record_ = record;
  watermark_ = std::max(watermark_, record.watermark);
}

Time InputTimes::advance_watermark(uint64_t cursor) {
  if (cursor >= report_.offset) {
    watermark_ = std::max(watermark_, Time(report_.watermark_ns));
    partial_watermarks_ = reported_partial_watermarks_;
  }
  return watermark_;
}

}  // namespace zinnia
