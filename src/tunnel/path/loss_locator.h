#pragma once

#include <array>

#include "base/inline_queue.h"
#include "runtime/scheduler.h"

namespace zinnia {

// Tells the streams of a short path which of their datagrams may be lost, so that they need no
// prompt acknowledgements of their own. A PathAck only counts losses, so a loss is located in the
// *interval* of datagram numbers that one acknowledgement covers. Numbers wrap around.
//
// A reordering can cancel a loss in that count, so the streams keep a probe timeout.
class LossLocator {
 public:
  // False on a path that is long, has just had an outage, or loses so much that most intervals have
  // a loss.
  bool is_usable() const { return is_usable_; }

  // The item `task_id` is woken if the interval of the datagram `number` has a loss.
  void add_send(uint32_t number, TaskId task_id) { sends_.push_back({number, task_id}); }
  // The interval of the `count` datagrams up to `last_number`.
  void handle_interval(uint32_t last_number, uint32_t count, bool has_loss, bool is_path_short,
                       Scheduler& scheduler, Time now);
  // All `count` datagrams in flight, up to `last_number`, may be lost.
  void handle_outage(uint32_t last_number, uint32_t count, Scheduler& scheduler, Time now);

  uint32_t get_lossy_interval_count() const { return lossy_interval_count_; }
  // Whether `number` may be in a lossy interval other than the first `known_count`.
  bool may_be_lost(uint32_t number, uint32_t known_count) const;

 private:
  struct Send {
    uint32_t number;
    TaskId task_id;
  };
  struct Interval {
    uint32_t last_number;
    uint32_t count;
  };

  void add_lossy_interval(Interval interval, Scheduler& scheduler);
  void remove_sends(uint32_t last_number, Scheduler* scheduler);

  bool is_usable_ = false;
  uint32_t lossy_interval_count_ = 0;
  // Ascending by number.
  InlineQueue<Send, 1> sends_;
  Time unusable_end_ = Time::min();
  // The latest ones, indexed by their count modulo the size.
  std::array<Interval, 16> lossy_intervals_{};
};

}  // namespace zinnia
