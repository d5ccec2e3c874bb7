#pragma once

#include <algorithm>
#include <bit>

#include "gateway/port/ingress_scheduler.h"
#include "runtime/activity_meter.h"
#include "runtime/cpu_contention.h"

namespace zinnia {

// Interrupt moderation: a thread that starts a batch whenever there is input spends its whole core
// on system calls. A batch that forms at the ingress stays whole through every later switch, so
// that is where packets wait longest. See journal/ingress-moderation.md.
class BatchPolicy {
 public:
  BatchPolicy(Duration interval, bool is_gateway) : interval_(interval), is_gateway_(is_gateway) {}

  void set_cpu_contended(bool is_contended) { is_cpu_contended_ = is_contended; }

  // For ActivityMeter::is_bulk(). No other thread could use the time saved on a dedicated CPU.
  static int64_t get_bulk_packet_rate(bool has_dedicated_cpu) {
    return has_dedicated_cpu ? ActivityMeter::kHeavyPacketRate : kBulkPacketRate;
  }

  // True if so many slices are active that neither their timers nor spinning may start a batch
  // early: one of them always has work, and each batch costs a send to most peers.
  bool is_shared(const ActivityMeter& activity) const {
    return interval_ > Duration{} && activity.is_shared();
  }

  // True if the thread has so many slices and packets that it would sleep only briefly between its
  // batches. It spins instead: a woken thread may wait for a scheduler tick behind another.
  bool is_dense(const ActivityMeter& activity) const {
    return is_shared(activity) && !is_cpu_contended_ &&
           activity.get_packet_rate() >= kDensePacketRate;
  }

  // False if batches are so far apart that spinning would save a small part of the delay.
  bool allows_spinning(const ActivityMeter& activity, bool has_dedicated_cpu) const {
    return activity.is_urgent() && !is_shared(activity) && !is_cpu_contended_ &&
           (has_dedicated_cpu || interval_ == Duration{} || !activity.is_bulk());
  }

  // True if input is so dense that the thread sleeps on its timer alone, and no sender pays for
  // waking it.
  bool is_timer_driven(const ActivityMeter& activity) const {
    const bool is_heavy = is_gateway_ ? activity.get_load_level() == LoadLevel::kHeavy
                                      : activity.has_heavy_log() && !activity.is_urgent();
    return interval_ > Duration{} && (is_heavy || count_shared_intervals(activity) > 0);
  }

  // The earliest start of the batch after the one that began at `start`, for the node's `deadline`.
  Time get_next_start(const ActivityMeter& activity, Time start, Time deadline) const {
    if (is_shared(activity) && deadline > start) {
      // Each packet of a chain waits for five batches of hosts, and for one of a gateway.
      const Duration dense_interval = is_gateway_ ? get_tick() : interval_ / 3;
      const Duration interval = is_dense(activity) ? dense_interval : interval_;
      return start + std::min(interval, activity.get_active_slice_count() * kIntervalPerSlice);
    }
    // A commit waits for the backup.
    const Duration interval = is_gateway_ ? interval_ : interval_ / 2;
    return is_timer_driven(activity) ? std::min(deadline, start + interval) : start;
  }

  // The time from a read of the attachments at `unix_time` to the next, or zero if input is read as
  // it arrives. Gateways with synchronized clocks read at the same instants, so that a switch gets
  // the input of all of them in one batch.
  Duration get_ingress_delay(const ActivityMeter& activity, Duration unix_time) const {
    if (is_cpu_contended_ && is_gateway_ && interval_ > Duration{}) {
      return kContendedIngressPeriod - unix_time % kContendedIngressPeriod;
    }
    const auto interval_count =
        std::max<uint64_t>(count_bulk_intervals(activity), count_shared_intervals(activity));
    const Duration period = interval_ * static_cast<int64_t>(std::bit_floor(interval_count));
    return is_gateway_ && period > Duration{} ? period - unix_time % period : Duration{};
  }

  // A gateway with many busy slices polls their ports, each with its own period. `batch_time` is
  // the longest of its own and its peers'. A packet waits for several such batches anyway, so
  // periods in proportion to them add little delay, and leave a loaded switch fewer log records.
  IngressPolicy get_ingress_policy(const ActivityMeter& activity, Duration batch_time) const {
    if (interval_ == Duration{} || is_cpu_contended_ || count_shared_intervals(activity) == 0) {
      return {.tick = get_tick()};
    }
    batch_time = std::max(batch_time, get_tick());
    return {.delay_per_read = batch_time * batch_time.count() / kPacketInterval.count() / 2,
            .tick = get_tick()};
  }

 private:
  static constexpr Duration kIntervalPerSlice = 15us;
  // Each `interval_` of the ingress period needs this many active slices and packets per second.
  static constexpr int64_t kSlicesPerInterval = 8;
  static constexpr int64_t kPacketRatePerInterval = 50'000;
  // Or else this many packets per second.
  static constexpr int64_t kBulkPacketRate = 100'000;
  static constexpr int64_t kMaxIntervalCount = 4;
  static constexpr int64_t kDensePacketRate = 150'000;
  // A port whose packets are this far apart is read once per batch time.
  static constexpr Duration kPacketInterval = 3500ns;

  Duration get_tick() const { return interval_ / 2; }

  static int64_t count_shared_intervals(const ActivityMeter& activity) {
    return std::min({kMaxIntervalCount, activity.get_active_slice_count() / kSlicesPerInterval,
                     activity.get_packet_rate() / kPacketRatePerInterval});
  }

  static int64_t count_bulk_intervals(const ActivityMeter& activity) {
    // The batch of a longer period would not fit in the primary's cache.
    if (activity.get_load_level() == LoadLevel::kHeavy) {
      return 1;
    }
    return activity.is_bulk()
               ? std::min(kMaxIntervalCount, activity.get_packet_rate() / kBulkPacketRate)
               : 0;
  }

  Duration interval_;
  bool is_gateway_;
  bool is_cpu_contended_ = false;
};

}  // namespace zinnia
