#pragma once

#include <deque>
#include <map>

#include "transport/event_loop.h"

namespace zinnia {

// Paces the queries whose cost a tenant's configuration determines, so that they take at most a
// quarter of the packet thread. One runs at a time, and their subjects take turns. It belongs to
// the thread of its EventLoop.
class QueryQueue {
 public:
  static constexpr size_t kMaxQueriesPerSubject = 64;

  explicit QueryQueue(EventLoop& loop) : timer_(loop) {}

  // Returns false, and never calls `start`, if too many queries of `subject_id` are waiting.
  bool add_query(uint64_t subject_id, std::function<void()> start);
  // Call it once after each `start`, with the time that the query took on the packet thread.
  void finish_query(Duration cost);

 private:
  void start_next_query();

  Timer timer_;
  std::map<uint64_t, std::deque<std::function<void()>>> queries_;
  uint64_t last_subject_id_ = 0;
  bool is_busy_ = false;
};

}  // namespace zinnia
