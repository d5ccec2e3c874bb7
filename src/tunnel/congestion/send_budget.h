#pragma once

#include <array>
#include <deque>
#include <memory>

#include "runtime/scheduler.h"
#include "tunnel/congestion/congestion_control.h"

namespace zinnia {

// In order of priority.
enum class TrafficClass : uint8_t { kLog, kPackets, kSnapshot };

// Divides the window and the pacing rate of one CongestionControl among the streams of a path.
//
// Streams that find no room wait in a queue, logs mostly ahead of the others, and get one burst
// each in turn. A stream with few bytes does not wait, so another tenant's backlog cannot delay it.
class SendBudget {
 public:
  // A stream's entry in the queue. The stream leaves the queue by releasing it.
  struct Waiter {
    TaskId task_id;
    uint64_t requested_bytes;
    // Once it is non-zero, the stream may send this much and is no longer in the queue.
    uint64_t granted_bytes = 0;
  };

  explicit SendBudget(CongestionControl& control) : control_(control) {}

  // How many bytes a stream may send without a grant, if it has `stream_bytes` in flight or due.
  uint64_t get_allowance(TrafficClass traffic_class, uint64_t stream_bytes, Time now) const;
  std::shared_ptr<Waiter> add_waiter(TrafficClass traffic_class, TaskId task_id);
  // Grants what the window and the pacing allow. Returns when to call it again, unless an
  // acknowledgement arrives earlier.
  Time wake_waiters(Scheduler& scheduler, Time now);

  // For each segment, and then once for all that a stream has sent together.
  void add_bytes_in_flight(uint64_t byte_count) { bytes_in_flight_ += byte_count; }
  void finish_transmission(uint64_t byte_count, Time now);
  // Sets `was_limited`, `was_blocked` and `was_full` itself.
  void handle_delivery(Delivery delivery, Time now);

  uint64_t get_bytes_in_flight() const { return bytes_in_flight_; }
  CongestionControl& get_control() const { return control_; }

 private:
  using WaitQueue = std::deque<std::weak_ptr<Waiter>>;

  // Of the window and the pacing, after `granted_bytes`.
  uint64_t get_free_bytes(uint64_t granted_bytes, Time now) const;

  CongestionControl& control_;
  uint64_t bytes_in_flight_ = 0;
  bool is_window_limited_ = false;
  bool is_window_full_ = false;
  uint32_t log_waiter_count_ = 0;
  WaitQueue log_waiters_;
  WaitQueue other_waiters_;
};

}  // namespace zinnia
