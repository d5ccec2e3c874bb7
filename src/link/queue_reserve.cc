#include "link/queue_reserve.h"

#include "base/page_allocator.h"

namespace zinnia {
namespace {

constexpr Duration kInterval = 1s;

}  // namespace

uint64_t QueueReserve::get_size(uint64_t limit) const {
  const uint64_t max_size = kMaxFactor * limit + get_extension(limit);
  return notifier_.get_period_count() != ended_period_count_ ? max_size
                                                             : std::min(max_size, min_backlog_);
}

void QueueReserve::update_backlog(ByteRange retained, Time now) {
  if (notifier_.get_period_count() != ended_period_count_) {
    min_backlog_ = UINT64_MAX;
    peak_size_ = 0;
    interval_end_ = now + kInterval;
    ended_period_count_ = notifier_.get_period_count() - (notifier_.is_move_recent() ? 1 : 0);
  }
  if (now >= last_time_ + kInterval) {
    min_backlog_ = std::min(min_backlog_, last_retained_.end - last_retained_.begin);
  }
  if (now >= interval_end_) {
    min_backlog_ = std::min(min_backlog_, std::exchange(peak_size_, 0));
    interval_end_ = now + kInterval;
  }
  peak_size_ = std::max(peak_size_, retained.end - retained.begin);
  last_retained_ = retained;
  last_time_ = now;
}

bool QueueReserve::update_queue_size(uint64_t queue_size, uint64_t limit, Time now) {
  is_full_ = std::min(queue_size, get_size(limit)) > kMaxFactor * limit - limit / 2;
  has_overflowed_ &= is_full_;
  // Consecutive moves hide a rise of the drain rate, so further growth repeats the calibration.
  if (is_full_ && queue_size > calibration_size_ + limit / 2) {
    calibration_size_ = queue_size;
    meter_.start_calibration(last_retained_.begin, now);
  } else if (queue_size <= limit) {
    calibration_size_ = 0;
  } else if (calibration_size_ != 0) {
    meter_.update_cost(last_retained_.begin, notifier_.is_pause_recent(), now);
  }
  if (!is_full_) {
    // The reserve itself covers every byte of the queue.
    inherit_extension_use(0);
  }
  is_drained_ = min_backlog_ <= kPageSize && calibration_size_ == 0 && !is_full_;
  if (!is_full_ || has_overflowed_) {
    return false;
  }
  if (!is_extended_) {
    initial_size_ = queue_size;
  }
  // The cost may be overstated. If the queue has really grown, moves also add to its delay.
  const uint64_t extension = std::min(limit, kMaxExtension);
  const uint64_t max_cost = extension / (queue_size > initial_size_ + extension / 8 ? 8 : 2);
  if (meter_.is_calibrating(now) || meter_.get_cost() > max_cost) {
    return true;
  }
  is_extended_ |= notifier_.is_pause_recent();
  return false;
}

uint64_t QueueReserve::estimate_extension_use() const {
  return is_extended_ || (is_full_ && !has_overflowed_)
             ? std::max<uint64_t>(meter_.get_cost() + meter_.estimate_move_cost(), 1)
             : 0;
}

void QueueReserve::inherit_extension_use(uint64_t byte_count) {
  is_extended_ = byte_count != 0;
  is_drained_ &= !is_extended_;
  meter_.set_cost(std::min(byte_count, kMaxExtension));
}

}  // namespace zinnia
