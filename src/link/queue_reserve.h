#pragma once

#include "link/move_cost_meter.h"
#include "link/move_notifier.h"

namespace zinnia {

// The room beyond its limit that a queue has for the bytes which moves have added to it.
//
// It is at its maximum while a move is recent. Afterwards the added bytes can only drain, so the
// smallest backlog since then bounds them. That backlog is the reserve, and the queue therefore
// keeps whatever it would have kept without the moves. A backlog shifts between the queue and the
// later hops, so it is measured as the peak of the retained bytes in an interval.
//
// A burst during one move can fill the reserve as well as many moves can. Moves that start at a
// full queue therefore get an *extension*, against which only their measured cost counts. The
// copy of a bucket transfer gets none and has no such cost, because it can last for minutes.
class QueueReserve {
 public:
  // The maximum without the extension, as a multiple of the queue's limit.
  static constexpr uint64_t kMaxFactor = 3;
  static constexpr uint64_t kMaxExtension = uint64_t{512} << 20;

  explicit QueueReserve(const MoveNotifier& notifier) : notifier_(notifier) {}

  // Includes the extension.
  uint64_t get_size(uint64_t limit) const;
  uint64_t get_extension(uint64_t limit) const {
    return is_extended_ ? std::min(limit, kMaxExtension) : 0;
  }

  // No move is recent, and what moves have added has drained. Both updates may then be skipped,
  // which keeps a reserve of at most a page.
  bool is_dormant() const {
    return is_drained_ && notifier_.get_period_count() == ended_period_count_;
  }

  // `retained` is the part of the stream that the receiver has not freed.
  void update_backlog(ByteRange retained, Time now);
  // Returns true if moves must wait. They do not wait for a queue that has overflowed, because it
  // would have done so without them, and a move may end its overload.
  bool update_queue_size(uint64_t queue_size, uint64_t limit, Time now);
  void record_overflow() { has_overflowed_ = !is_dormant(); }

  // The used part of the extension after a move of the queue itself, or zero if it needs none.
  uint64_t estimate_extension_use() const;
  void inherit_extension_use(uint64_t byte_count);

 private:
  const MoveNotifier& notifier_;
  uint32_t ended_period_count_ = 0;
  bool is_drained_ = true;
  bool is_full_ = false;
  bool is_extended_ = false;
  bool has_overflowed_ = false;
  uint64_t min_backlog_ = 0;
  uint64_t peak_size_ = 0;
  Time interval_end_ = Time::min();
  // Of the last update_backlog().
  ByteRange last_retained_;
  Time last_time_ = Time::min();
  // The queue's size when `meter_` was last calibrated, or zero while that is stopped.
  uint64_t calibration_size_ = 0;
  // The same when the extension began, or zero if that is inherited.
  uint64_t initial_size_ = 0;
  MoveCostMeter meter_;
};

}  // namespace zinnia
