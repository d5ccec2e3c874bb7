#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace zinnia {

// Remembers the nonces received from one sender. The sender's counter is shared by all its peers
// and slices, so the nonces seen here are sparse and are stored as ranges rather than as a bitmap.
class ReplayWindow {
 public:
  explicit ReplayWindow(uint64_t min_nonce = 0) : floor_(min_nonce) {}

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

 private:
  static constexpr size_t kMinRangeCount = 128;

  struct Range {
    uint64_t begin;
    uint64_t end;
  };

  std::vector<Range> ranges_;
  uint64_t floor_;
};

}  // namespace zinnia
