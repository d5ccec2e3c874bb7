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
      // The path may reorder more datagrams than the ranges cover.
      min_range_count_ = std::min(min_range_count_ * 9 / 8, kMaxRangeCount / 2);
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
    if (ranges_.size() == 2 * size_t{min_range_count_}) {
      floor_ = ranges_[min_range_count_ - 1].end;
      ranges_.erase(ranges_.begin(), ranges_.begin() + min_range_count_);
    }
    return true;
  }

 private:
  static constexpr uint32_t kMaxRangeCount = 4096;

  struct Range {
    uint64_t begin;
    uint64_t end;
  };

  std::vector<Range> ranges_;
  uint64_t floor_;
  // The latest ranges that are always remembered.
  uint32_t min_range_count_ = 128;
};

}  // namespace zinnia
