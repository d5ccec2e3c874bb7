#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/working_set.h"

namespace zinnia {

// Remembers the nonces received from one sender. The sender's counter is shared by all its peers
// and slices, so the nonces seen here are sparse and are stored as ranges rather than as a bitmap.
class ReplayWindow {
 public:
  // Returns false if `nonce` was accepted before or is older than every remembered range.
  bool accept_nonce(uint64_t nonce) {
    if (nonce < floor_ || nonce == UINT64_MAX) {
      return false;
    }
    const auto next = ranges_.empty() || nonce >= ranges_.back().end
                          ? ranges_.end()
                          : std::ranges::upper_bound(ranges_, nonce, {}, &Range::end);
    if (next != ranges_.end() && next->begin <= nonce) {
      return false;
    }
    if (next != ranges_.begin() && std::prev(next)->end == nonce) {
      ++std::prev(next)->end;
      return true;
    }
    ranges_.insert(next, {nonce, nonce + 1});
    if (ranges_.size() == 2 * kMinRangeCount) {
      floor_ = ranges_[kMinRangeCount - 1].end;
      ranges_.erase(ranges_.begin(), ranges_.begin() + kMinRangeCount);
    }
    return true;
  }

  void list_hot_memory(WorkingSet& set) const {
    // The newest range, and those that will follow before the list is renewed.
    if (!ranges_.empty()) {
      set.add_range(&ranges_.back(), 20 * sizeof(Range));
    }
  }

 private:
  static constexpr size_t kMinRangeCount = 128;

  struct Range {
    uint64_t begin;
    uint64_t end;
  };

  std::vector<Range> ranges_;
  uint64_t floor_ = 0;
};

}  // namespace zinnia
