#include "tunnel/congestion/send_budget.h"

#include <algorithm>

namespace zinnia {
namespace {

// A stream does not wait while it has less than this fraction of the window in flight or due.
constexpr uint64_t kThinStreamDivisor = 32;
// Thin streams may together get this far ahead of the pacing.
constexpr Duration kMaxPacingDebt = 8ms;
// Logs that fill a path must not starve its packets.
constexpr uint32_t kLogTurnsPerPacketTurn = 16;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

uint64_t SendBudget::get_free_bytes(uint64_t granted_bytes, Time now) const {
  if (now < control_.get_next_send_time()) {
    return 0;
  }
  const uint64_t free_window = subtract_saturating(control_.get_window(), bytes_in_flight_);
  return subtract_saturating(std::min(free_window, control_.get_burst_size()), granted_bytes);
}

uint64_t SendBudget::get_allowance(TrafficClass traffic_class, uint64_t stream_bytes,
                                   Time now) const {
  const uint64_t window = control_.get_window();
  if (traffic_class != TrafficClass::kSnapshot && stream_bytes <= window / kThinStreamDivisor &&
      control_.get_next_send_time() <= now + kMaxPacingDebt) {
    // Thin streams may together exceed the window by an eighth.
    return subtract_saturating(window + window / 8, bytes_in_flight_);
  }
  const bool is_first =
      log_waiters_.empty() && (traffic_class == TrafficClass::kLog || other_waiters_.empty());
  return is_first ? get_free_bytes(0, now) : 0;
}

std::shared_ptr<SendBudget::Waiter> SendBudget::add_waiter(TrafficClass traffic_class,
                                                           TaskId task_id) {
  auto waiter = std::make_shared<Waiter>(Waiter{task_id});
  (traffic_class == TrafficClass::kLog ? log_waiters_ : other_waiters_).push_back(waiter);
  if (traffic_class == TrafficClass::kLog && ++log_waiter_count_ % kLogTurnsPerPacketTurn == 0 &&
      !other_waiters_.empty()) {
    log_waiters_.push_back(std::move(other_waiters_.front()));
    other_waiters_.pop_front();
  }
  return waiter;
}

Time SendBudget::wake_waiters(Scheduler& scheduler, Time now) {
  uint64_t granted_bytes = 0;
  for (WaitQueue* waiters : {&log_waiters_, &other_waiters_}) {
    for (; !waiters->empty(); waiters->pop_front()) {
      const uint64_t free_bytes = get_free_bytes(granted_bytes, now);
      if (free_bytes == 0) {
        const Time send_time = control_.get_next_send_time();
        return granted_bytes > 0 || send_time > now ? std::max(send_time, now) : kNever;
      }
      if (const std::shared_ptr<Waiter> waiter = waiters->front().lock()) {
        waiter->granted_bytes = std::min(free_bytes, waiter->requested_bytes);
        granted_bytes += waiter->granted_bytes;
        scheduler.wake_task(waiter->task_id);
      }
    }
  }
  return kNever;
}

void SendBudget::finish_transmission(uint64_t byte_count, Time now) {
  control_.handle_transmission(byte_count, now);
  is_window_limited_ = 2 * bytes_in_flight_ >= control_.get_window();
  is_window_full_ = bytes_in_flight_ >= control_.get_window() - control_.get_window() / 16;
}

void SendBudget::handle_delivery(Delivery delivery, Time now) {
  if (delivery.byte_count == 0) {
    return;
  }
  bytes_in_flight_ -= delivery.byte_count;
  delivery.was_limited = is_window_limited_;
  delivery.was_blocked = is_window_limited_ && !(log_waiters_.empty() && other_waiters_.empty());
  delivery.was_full = is_window_full_;
  control_.handle_delivery(delivery, now);
}

}  // namespace zinnia
