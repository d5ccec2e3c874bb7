#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace zinnia {

// A switch's packet rate, which a primary passes on to its backups.
enum class LoadLevel : uint64_t {
  kLight,
  // The switch trades delay for CPU time.
  kBulk,
  // The primary has no time to wake the threads that it sends to.
  kHeavy
};

// Classifies a switch's recent work, from which its host decides how to wait for more. See
// journal/cpu-per-packet.md.
class ActivityMeter {
 public:
  static constexpr int64_t kHeavyPacketRate = 2'000'000;

  void set_bulk_packet_rate(int64_t packets_per_s) { bulk_packet_rate_ = packets_per_s; }

  // Tenant packets that a primary or an attachment has handled.
  void add_packets(uint64_t count, uint64_t byte_count = 0) {
    byte_count_ += static_cast<int64_t>(byte_count);
    packet_count_ += static_cast<int64_t>(count);
    has_urgent_work_ |= count > 0;
  }

  // Log records from a primary at `level`.
  void add_log_input(LoadLevel level) {
    has_urgent_work_ |= level == LoadLevel::kLight;
    has_heavy_log_ |= level == LoadLevel::kHeavy;
  }

  // Counts a slice that has input, once per window. The caller keeps `last_window` for each slice.
  void add_slice(Time& last_window) {
    slice_count_ += std::exchange(last_window, window_start_) != window_start_ ? 1 : 0;
  }

  // Called after each poll.
  void update_window(Time now) {
    if (const Duration elapsed = now - window_start_; elapsed >= kWindow) {
      packet_rate_ = packet_count_ * 1s / elapsed;
      has_heavy_bytes_ =
          std::exchange(byte_count_, 0) >= kHeavyBytesPerMicrosecond * (elapsed / 1us);
      had_urgent_work_ = has_urgent_work_;
      has_urgent_work_ = false;
      had_heavy_log_ = std::exchange(has_heavy_log_, false);
      active_slice_count_ = std::exchange(slice_count_, 0);
      packet_count_ = 0;
      window_start_ = now;
    }
  }

  // Packets per second in the last window.
  int64_t get_packet_rate() const { return packet_rate_; }

  bool is_bulk() const { return packet_rate_ >= bulk_packet_rate_; }

  LoadLevel get_load_level() const {
    if (packet_rate_ >= kHeavyPacketRate || (is_bulk() && has_heavy_bytes_)) {
      return LoadLevel::kHeavy;
    }
    return is_bulk() ? LoadLevel::kBulk : LoadLevel::kLight;
  }

  // True if the last window had log records from a primary at LoadLevel::kHeavy.
  bool has_heavy_log() const { return had_heavy_log_; }

  // How many slices had input in the last window.
  int get_active_slice_count() const { return active_slice_count_; }

  // True if so many slices are active that their number, not their packets, decides the cost.
  bool is_shared() const { return active_slice_count_ >= kMinSharedSliceCount; }

  // False if the last window had only work that does not justify spinning, such as the log of a
  // primary with bulk traffic.
  bool is_urgent() const { return has_urgent_work_ || had_urgent_work_; }

 private:
  static constexpr int64_t kHeavyBytesPerMicrosecond = 500;
  static constexpr int kMinSharedSliceCount = 8;
  static constexpr Duration kWindow = 10ms;

  Time window_start_{};
  int64_t packet_count_ = 0;
  int64_t byte_count_ = 0;
  int64_t packet_rate_ = 0;
  int64_t bulk_packet_rate_ = kHeavyPacketRate;
  int slice_count_ = 0;
  int active_slice_count_ = 0;
  bool has_urgent_work_ = false;
  bool had_urgent_work_ = false;
  bool has_heavy_bytes_ = false;
  bool has_heavy_log_ = false;
  bool had_heavy_log_ = false;
};

}  // namespace zinnia
