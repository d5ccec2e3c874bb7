#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace zinnia {

// Classifies a switch's recent work, from which its host decides how to wait for more. See
// journal/cpu-per-packet.md.
class ActivityMeter {
 public:
  static constexpr int64_t kDefaultBulkPacketRate = 2'000'000;

  void set_bulk_packet_rate(int64_t packets_per_s) { bulk_packet_rate_ = packets_per_s; }

  // Tenant packets that a primary or an attachment has handled.
  void add_packets(uint64_t count) {
    packet_count_ += static_cast<int64_t>(count);
    has_urgent_work_ |= count > 0;
  }

  // Other work whose delay adds to that of packets.
  void add_urgent_work() { has_urgent_work_ = true; }

  // Counts a slice that has input, once per window. The caller keeps `last_window` for each slice.
  void add_slice(Time& last_window) {
    slice_count_ += std::exchange(last_window, window_start_) != window_start_ ? 1 : 0;
  }

  // Called after each poll.
  void update_window(Time now) {
    if (const Duration elapsed = now - window_start_; elapsed >= kWindow) {
      packet_rate_ = packet_count_ * 1s / elapsed;
      had_urgent_work_ = has_urgent_work_;
      has_urgent_work_ = false;
      active_slice_count_ = std::exchange(slice_count_, 0);
      packet_count_ = 0;
      window_start_ = now;
    }
  }

  // Packets per second in the last window.
  int64_t get_packet_rate() const { return packet_rate_; }

  // True from the packet rate at which the switch trades delay for CPU time.
  bool is_bulk() const { return packet_rate_ >= bulk_packet_rate_; }

  // How many slices had input in the last window.
  int get_active_slice_count() const { return active_slice_count_; }

  // True if so many slices are active that their number, not their packets, decides the cost.
  bool is_shared() const { return active_slice_count_ >= kMinSharedSliceCount; }

  // False if the last window had only work that does not justify spinning, such as the log of a
  // primary with bulk traffic.
  bool is_urgent() const { return has_urgent_work_ || had_urgent_work_; }

 private:
  static constexpr int kMinSharedSliceCount = 8;
  static constexpr Duration kWindow = 10ms;

  Time window_start_{};
  int64_t packet_count_ = 0;
  int64_t packet_rate_ = 0;
  int64_t bulk_packet_rate_ = kDefaultBulkPacketRate;
  int slice_count_ = 0;
  int active_slice_count_ = 0;
  bool has_urgent_work_ = false;
  bool had_urgent_work_ = false;
};

}  // namespace zinnia
