#include "tunnel/path/loss_locator.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// With more frequent losses, the probes cost more than prompt acknowledgements.
constexpr uint32_t kMinDatagramsPerLoss = 100;
constexpr Duration kUnusableDuration = 1s;

}  // namespace

void LossLocator::handle_interval(uint32_t last_number, uint32_t count, bool has_loss,
                                  bool is_path_short, Scheduler& scheduler, Time now) {
  if (has_loss) {
    const Interval& oldest = lossy_intervals_[lossy_interval_count_ % lossy_intervals_.size()];
    if (lossy_interval_count_ >= lossy_intervals_.size() &&
        last_number - oldest.last_number < lossy_intervals_.size() * kMinDatagramsPerLoss) {
      unusable_end_ = now + kUnusableDuration;
    }
    add_lossy_interval({last_number, count}, scheduler);
  } else {
    remove_sends(last_number, nullptr);
  }
  is_usable_ = is_path_short && now >= unusable_end_;
}

void LossLocator::handle_outage(uint32_t last_number, uint32_t count, Scheduler& scheduler,
                                Time now) {
  unusable_end_ = now + kUnusableDuration;
  if (std::exchange(is_usable_, false) || !sends_.empty()) {
    add_lossy_interval({last_number, count}, scheduler);
  }
}

void LossLocator::add_lossy_interval(Interval interval, Scheduler& scheduler) {
  lossy_intervals_[lossy_interval_count_++ % lossy_intervals_.size()] = interval;
  remove_sends(interval.last_number, &scheduler);
}

// Wakes their items unless `scheduler` is null.
void LossLocator::remove_sends(uint32_t last_number, Scheduler* scheduler) {
  const Send* end = std::ranges::partition_point(sends_, [&](const Send& send) {
    return static_cast<int32_t>(send.number - last_number) <= 0;
  });
  for (const Send* send = sends_.begin(); scheduler != nullptr && send != end; ++send) {
    scheduler->wake_task(send->task_id);
  }
  sends_.pop_front(static_cast<uint32_t>(end - sends_.begin()));
}

bool LossLocator::may_be_lost(uint32_t number, uint32_t known_count) const {
  // The item of a stream with a send in an earlier interval has run since.
  const uint32_t count = std::min<uint32_t>(lossy_interval_count_ - known_count,
                                            static_cast<uint32_t>(lossy_intervals_.size()));
  for (uint32_t age = 1; age <= count; ++age) {
    const Interval& interval =
        lossy_intervals_[(lossy_interval_count_ - age) % lossy_intervals_.size()];
    if (interval.last_number - number < interval.count) {
      return true;
    }
  }
  return false;
}

}  // namespace zinnia
