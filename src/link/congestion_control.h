#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zinnia {

// What one acknowledgement reports.
struct Delivery {
  uint64_t byte_count;
  // Of the latest transmission that it covers, if that supplied new bytes.
  std::optional<Duration> rtt;
  // At least half of the window was in flight.
  bool was_limited;
  // Bytes also waited for the window or for pacing.
  bool was_blocked = false;
};

// The round-trip time, timeouts and pacing of one sender. Subclasses choose the window.
class CongestionControl {
 public:
  // `initial_rtt` stands in until the first sample.
  explicit CongestionControl(Duration initial_rtt);
  CongestionControl(const CongestionControl&) = delete;
  CongestionControl& operator=(const CongestionControl&) = delete;
  virtual ~CongestionControl() = default;

  // Takes about one sample per round trip.
  virtual void handle_rtt_sample(Duration rtt);
  virtual void handle_delivery(const Delivery& delivery, Time now) = 0;
  virtual void handle_loss(uint64_t byte_count, Time sent_at, Time now) = 0;

  // The receiver answers again after a long silence. What was lost meanwhile shows no congestion.
  virtual void handle_outage_end(Time /*now*/) {}

  virtual void handle_transmission(uint64_t byte_count, Time now) = 0;

  // A sender that waits `delay` for a CPU at each wake-up must send more per wake-up. See
  // journal/copying-on-a-saturated-host.md.
  virtual void set_scheduling_delay(Duration delay);

  virtual uint64_t get_window() const = 0;
  bool has_rtt_sample() const { return has_rtt_sample_; }
  Duration get_probe_timeout() const;

  // How long after its transmission an overtaken segment counts as lost.
  Duration get_loss_delay() const;

  // How many bytes may be sent in one poll, and not before when.
  virtual uint64_t get_burst_size() const = 0;
  Time get_next_send_time() const { return next_send_time_; }

 protected:
  static constexpr uint64_t kKibibyte = 1024;
  static constexpr uint64_t kMaxWindow = 64 * kKibibyte * kKibibyte;

  // Delays the next transmission by `duration`, less up to `max_credit` of unused earlier time.
  void delay_next_send(Duration duration, Duration max_credit, Time now);

  Duration get_smoothed_rtt() const { return smoothed_rtt_; }
  // Zero unless the host is saturated.
  Duration get_scheduling_delay() const { return scheduling_delay_; }

 private:
  Duration scheduling_delay_{};
  Time next_send_time_ = Time::min();
  bool has_rtt_sample_ = false;
  Duration smoothed_rtt_;
  Duration rtt_variation_{};
  Duration latest_rtt_;
};

}  // namespace zinnia
