#include "simulation/checkers/lane_fault_windows.h"

#include <ranges>

namespace zinnia::simulation {
namespace {

// A lane that leaves without a drain or a fault carries egress until this long before its ingress
// ends.
constexpr Duration kMaxLaneChangeSkew = 1s;

bool has_overlap(const TimeInterval& left, const TimeInterval& right) {
  return left.earliest <= right.latest && right.earliest <= left.latest;
}

}  // namespace

void LaneFaultWindows::open_windows(const Processes& targets) {
  const size_t gateway_count = cluster_.environment.profile.gateway_count;
  const bool had_open_window = has_open_window();
  last_fault_time_ = cluster_.environment.get_time();
  for (size_t index = 0; index < gateway_count; ++index) {
    if (std::ranges::any_of(targets, [&](const Process* target) {
          return target->index == index || target->index >= gateway_count;
        })) {
      windows_.push_back({index, {last_fault_time_, kNever}});
    }
  }
  if (!had_open_window) {
    close_windows();
  }
}

void LaneFaultWindows::close_windows() {
  const Time now = cluster_.environment.get_time();
  last_fault_time_ = cluster_.active_fault_count > 0 ? now : last_fault_time_;
  if (now < last_fault_time_ + settling_time_) {
    cluster_.environment.schedule_action(kTickInterval, [this] { close_windows(); });
    return;
  }
  for (Window& window : windows_) {
    window.interval.latest = std::min(window.interval.latest, now);
  }
}

void LaneFaultWindows::record_used_lanes(const std::vector<size_t>& gateway_indexes) {
  const Time now = cluster_.environment.get_time();
  for (size_t index = 0; index < cluster_.environment.profile.gateway_count; ++index) {
    const bool was_used = std::ranges::count(used_lanes_, index) != 0;
    const bool is_used = std::ranges::count(gateway_indexes, index) != 0;
    if (is_used && !was_used) {
      use_intervals_[index].push_back({now, kNever});
    } else if (was_used && !is_used) {
      const bool has_failed = std::ranges::any_of(windows_, [&](const Window& window) {
        return window.gateway_index == index && !is_closed(window);
      });
      end_lane_use(index, has_failed ? now : now - kMaxLaneChangeSkew);
    }
  }
  used_lanes_ = gateway_indexes;
}

void LaneFaultWindows::end_lane_use(size_t gateway_index, Time time) {
  std::vector<TimeInterval>& intervals = use_intervals_[gateway_index];
  if (!intervals.empty() && intervals.back().latest == kNever) {
    intervals.back().latest = time;
  }
}

bool LaneFaultWindows::was_lane_used(size_t gateway_index, TimeInterval interval) const {
  return use_intervals_.contains(gateway_index) &&
         std::ranges::any_of(use_intervals_.at(gateway_index), [&](const TimeInterval& use) {
           return use.earliest <= interval.earliest && interval.latest <= use.latest;
         });
}

bool LaneFaultWindows::is_loss_excused(std::span<const LanePacket* const> flow,
                                       size_t lost_index) const {
  const LanePacket& lost = *flow[lost_index];
  // The packet was in flight until a later one arrived.
  const LanePacket& next = **std::ranges::find_if(
      flow.subspan(lost_index),
      [](const LanePacket* packet) { return packet->delivery_time != kNever; });
  return std::ranges::any_of(windows_, [&](const Window& window) {
    if (!has_overlap(window.interval, {lost.send_time, next.delivery_time})) {
      return false;
    }
    if (lost.ingress_lane.value_or(window.gateway_index) == window.gateway_index) {
      return true;
    }
    // A flow that preferred another lane while both were in use stays there while that is in use.
    // After an earlier fault the gateway may have been evicted, or have a new lane ID.
    const auto earlier = flow.first(lost_index) | std::views::reverse;
    const auto witness = std::ranges::find_if(earlier, [&](const LanePacket* packet) {
      return packet->delivery_time < window.interval.earliest;
    });
    if (witness == earlier.end() || (*witness)->host_index != lost.host_index ||
        (*witness)->egress_lane == window.gateway_index) {
      return true;
    }
    const TimeInterval passage{(*witness)->send_time, (*witness)->delivery_time};
    const size_t other_lane = (*witness)->egress_lane.value_or(0);
    return !was_lane_used(window.gateway_index, passage) ||
           !was_lane_used(other_lane, {passage.earliest, next.delivery_time}) ||
           std::ranges::any_of(windows_, [&](const Window& other) {
             return other.gateway_index == window.gateway_index &&
                    other.interval.earliest < window.interval.earliest &&
                    passage.earliest <= other.interval.latest;
           });
  });
}

}  // namespace zinnia::simulation
