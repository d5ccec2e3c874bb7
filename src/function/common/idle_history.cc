#include "function/common/idle_history.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace zinnia {

IdleHistory::IdleHistory(const Encoding& encoding) {
  for (size_t index = 0; index < encoding.size(); index += 2) {
    const Segment segment{std::bit_cast<float>(encoding[index]),
                          std::bit_cast<float>(encoding[index + 1])};
    if (segment.length_ns > 0 && segment.idle_ns >= 0) {
      segments_[segment_count_++] = segment;
    }
  }
}

IdleHistory::Encoding IdleHistory::encode_segments() const {
  std::array<float, 2 * kMaxSegmentCount> values{};
  for (size_t index = 0; index < segment_count_; ++index) {
    values[2 * index] = static_cast<float>(segments_[index].length_ns);
    values[2 * index + 1] = static_cast<float>(segments_[index].idle_ns);
  }
  return std::bit_cast<Encoding>(values);
}

void IdleHistory::append_segment(Duration length, Duration idle_time) {
  if (length > 0ns) {
    insert_segment(0, {static_cast<double>(length.count()),
                       static_cast<double>(std::clamp(idle_time, 0ns, length).count())});
    merge_excess_segments();
  }
}

bool IdleHistory::consume_idle_time(Duration age, Duration cost) {
  IdleHistory next = *this;
  size_t index = 0;
  for (auto age_ns = static_cast<double>(age.count()); age_ns > 0 && index < segment_count_;
       age_ns -= segments_[index++].length_ns) {
    next.split_segment(index, age_ns / segments_[index].length_ns);
  }
  for (auto cost_ns = static_cast<double>(cost.count()); index-- > 0;) {
    const double idle_ns = next.segments_[index].idle_ns;
    if (idle_ns >= cost_ns) {
      const size_t former_count = next.segment_count_;
      next.split_segment(index, 1 - cost_ns / idle_ns);
      next.segments_[index + next.segment_count_ - former_count].idle_ns = 0;
      next.merge_excess_segments();
      *this = next;
      return true;
    }
    cost_ns -= std::exchange(next.segments_[index].idle_ns, 0);
  }
  return false;
}

void IdleHistory::insert_segment(size_t index, Segment segment) {
  std::copy_backward(segments_.begin() + index, segments_.begin() + segment_count_,
                     segments_.begin() + segment_count_ + 1);
  segments_[index] = segment;
  ++segment_count_;
}

void IdleHistory::split_segment(size_t index, double fraction) {
  if (fraction > 0 && fraction < 1) {
    const auto [length_ns, idle_ns] = segments_[index];
    segments_[index] = {length_ns * (1 - fraction), idle_ns * (1 - fraction)};
    insert_segment(index, {length_ns * fraction, idle_ns * fraction});
  }
}

// Removes the boundaries that displace the least idle time in relation to their age.
void IdleHistory::merge_excess_segments() {
  for (; segment_count_ > kMaxSegmentCount; --segment_count_) {
    std::pair<double, size_t> best(HUGE_VAL, 1);
    double age_ns = 0;
    for (size_t index = 1; index < segment_count_; ++index) {
      const Segment& newer = segments_[index - 1];
      const Segment& older = segments_[index];
      age_ns += newer.length_ns;
      const double error =
          std::abs(newer.idle_ns * older.length_ns - older.idle_ns * newer.length_ns) /
          ((newer.length_ns + older.length_ns) * age_ns);
      best = std::min(best, {error, index});
    }
    const size_t index = best.second;
    segments_[index - 1].length_ns += segments_[index].length_ns;
    segments_[index - 1].idle_ns += segments_[index].idle_ns;
    std::copy(segments_.begin() + index + 1, segments_.begin() + segment_count_,
              segments_.begin() + index);
  }
}

}  // namespace zinnia
