#pragma once

#include "link/move_notifier.h"

namespace zinnia {

// The room beyond its limit that a queue has for the bytes which moves have added to it.
//
// It is at its maximum while a move is recent. Afterwards the added bytes can only drain, so the
// smallest size of the queue since then bounds them. That size is the reserve, and the queue
// therefore keeps whatever it would have kept without the moves.
class QueueReserve {
 public:
  // The maximum, as a multiple of the queue's limit.
  static constexpr uint64_t kMaxFactor = 3;

  explicit QueueReserve(const MoveNotifier& notifier) : notifier_(notifier) {}

  uint64_t get_size(uint64_t limit) const {
    return notifier_.get_period_count() != ended_period_count_
               ? kMaxFactor * limit
               : std::min(kMaxFactor * limit, min_queue_size_);
  }

  // Returns true if moves must wait for the queue to drain. They do not wait for one that has
  // overflowed, because it would have done so without them, and a move may end its overload.
  bool update_queue_size(uint64_t queue_size, uint64_t limit) {
    if (!notifier_.is_move_recent() && notifier_.get_period_count() != ended_period_count_) {
      ended_period_count_ = notifier_.get_period_count();
      min_queue_size_ = queue_size;
    }
    min_queue_size_ = std::min(min_queue_size_, queue_size);
    const bool is_full = std::min(queue_size, get_size(limit)) > kMaxFactor * limit - limit / 2;
    has_overflowed_ &= is_full;
    return is_full && !has_overflowed_;
  }

  void record_overflow() { has_overflowed_ = true; }

 private:
  const MoveNotifier& notifier_;
  uint32_t ended_period_count_ = 0;
  bool has_overflowed_ = false;
  uint64_t min_queue_size_ = 0;
};

}  // namespace zinnia
