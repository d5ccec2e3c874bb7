#pragma once

#include "base/time.h"
#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// A component that has exhausted its budget continues after this delay, in which the event loop
// serves the store and the switches.
inline constexpr Duration kNextTurnDelay = 1us;

// Limits the work of one component in one poll. Work is measured in reads of cached records, so an
// expensive step counts for more than a cheap one, and the core stays deterministic.
class TurnBudget {
 public:
  static constexpr uint64_t kMaxReadCount = 10'000;

  explicit TurnBudget(const StoreCache& store)
      : store_(store), end_read_count_(store.get_read_count() + kMaxReadCount) {}

  bool is_exhausted() const { return store_.get_read_count() >= end_read_count_; }

 private:
  const StoreCache& store_;
  uint64_t end_read_count_;
};

}  // namespace zinnia::reconciler
