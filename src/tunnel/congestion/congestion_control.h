#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "tunnel/congestion/rtt_estimator.h"

namespace zinnia {

// What one acknowledgement reports.
struct Delivery {
  // Includes the bytes of overtaken datagrams.
  uint64_t byte_count;
  // Of the latest datagram that it covers.
  std::optional<Duration> rtt;
  // At least half of the window was in flight.
  bool was_limited;
  // Bytes also waited for the window or for pacing.
  bool was_blocked = false;
  // Nearly the whole window was in flight. A single stream then stops without waiting for the path.
  bool was_full = false;
  // Datagrams that have arrived, per datagram that it covers.
  double arrived_share = 1;
};

// The window and the pacing of one kind of traffic on a path.
class CongestionControl {
 public:
  explicit CongestionControl(const RttEstimator& rtt) : rtt_(rtt) {}
  CongestionControl(const CongestionControl&) = delete;
  CongestionControl& operator=(const CongestionControl&) = delete;
  virtual ~CongestionControl() = default;

  virtual void handle_delivery(const Delivery& delivery, Time now) = 0;
  virtual void handle_loss(uint64_t byte_count, Time sent_at, Time now) = 0;

  // The receiver answers again after a long silence. What was lost meanwhile shows no congestion.
  virtual void handle_outage_end(Time /*now*/) {}

  virtual void handle_transmission(uint64_t byte_count, Time now) = 0;

  // A sender that waits `delay` for a CPU at each wake-up must send more per wake-up. See
  // journal/copying-on-a-saturated-host.md.
  void set_scheduling_delay(Duration delay) {
    scheduling_delay_ = delay < kMinSchedulingDelay ? Duration{} : delay;
  }

  virtual uint64_t get_window() const = 0;

  // How many bytes may be sent in one poll, and not before when.
  virtual uint64_t get_burst_size() const = 0;
  Time get_next_send_time() const { return next_send_time_; }

 protected:
  static constexpr uint64_t kKibibyte = 1024;
  static constexpr uint64_t kMaxWindow = 64 * kKibibyte * kKibibyte;

  // Delays the next transmission by `duration`, less up to `max_credit` of unused earlier time.
  void delay_next_send(Duration duration, Duration max_credit, Time now) {
    next_send_time_ =
        std::min(std::max(next_send_time_, now - max_credit - 4 * scheduling_delay_) + duration,
                 now + kMaxPacingDelay);
  }

  const RttEstimator& get_rtt() const { return rtt_; }
  // Zero unless the host is saturated.
  Duration get_scheduling_delay() const { return scheduling_delay_; }

 private:
  // A shorter scheduling delay also occurs on a busy thread that has a core of its own.
  static constexpr Duration kMinSchedulingDelay = 1ms;
  // An RTT that includes a stall of the peer must not postpone the transmission that corrects it,
  // nor must the probes of an outage, which do not wait for the pacing.
  static constexpr Duration kMaxPacingDelay = 100ms;

  const RttEstimator& rtt_;
  Duration scheduling_delay_{};
  Time next_send_time_ = Time::min();
};

}  // namespace zinnia
