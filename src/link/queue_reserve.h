#pragma once

#include "link/move_notifier.h"

namespace zinnia {

// The room beyond its limit that a queue has for the bytes which moves have added to it.
//
// It is at its maximum while a move is recent. Afterwards the added bytes can only drain, so the
// smallest backlog since then bounds them. That backlog is the reserve, and the queue therefore
// keeps whatever it would have kept without the moves. A backlog shifts between the queue and the
// later hops, so it is measured as the peak of the retained bytes in an interval.
class QueueReserve {
 public:
  // The maximum, as a multiple of the queue's limit.
  static constexpr uint64_t kMaxFactor = 3;

  explicit QueueReserve(const MoveNotifier& notifier) : notifier_(notifier) {}

  uint64_t get_size(uint64_t limit) const {
    return notifier_.get_period_count() != ended_period_count_
               ? kMaxFactor * limit
               : std::min(kMaxFactor * limit, min_backlog_);
  }

  void update_backlog(uint64_t retained_size, Time now) {
    if (notifier_.get_period_count() != ended_period_count_) {
      min_backlog_ = UINT64_MAX;
      peak_size_ = 0;
      interval_end_ = now + kInterval;
      ended_period_count_ = notifier_.get_period_count() - (notifier_.is_move_recent() ? 1 : 0);
    }
    if (now >= last_time_ + kInterval) {
      min_backlog_ = std::min(min_backlog_, last_size_);
    }
    if (now >= interval_end_) {
      min_backlog_ = std::min(min_backlog_, std::exchange(peak_size_, 0));
      interval_end_ = now + kInterval;
    }
    peak_size_ = std::max(peak_size_, retained_size);
    last_size_ = retained_size;
    last_time_ = now;
  }

  // Returns true if moves must wait for the queue to drain. They do not wait for one that has
  // overflowed, because it would have done so without them, and a move may end its overload.
  bool update_queue_size(uint64_t queue_size, uint64_t limit) {
    const bool is_full = std::min(queue_size, get_size(limit)) > kMaxFactor * limit - limit / 2;
    has_overflowed_ &= is_full;
    return is_full && !has_overflowed_;
  }

  void record_overflow() { has_overflowed_ = true; }

 private:
  static constexpr Duration kInterval = 1s;

  const MoveNotifier& notifier_;
  uint32_t ended_period_count_ = 0;
  bool has_overflowed_ = false;
  uint64_t min_backlog_ = 0;
  uint64_t peak_size_ = 0;
  Time interval_end_ = Time::min();
  // Of the last update_backlog().
  uint64_t last_size_ = 0;
  Time last_time_ = Time::min();
};

}  // namespace zinnia
