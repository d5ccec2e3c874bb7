#include "switch/query_queue.h"

namespace zinnia {
namespace {

// The pause after a query, as a multiple of its cost.
constexpr int kPauseFactor = 3;

}  // namespace

bool QueryQueue::add_query(uint64_t subject_id, std::function<void()> start) {
  auto& waiting = queries_[subject_id];
  if (waiting.size() == kMaxQueriesPerSubject) {
    return false;
  }
  waiting.push_back(std::move(start));
  if (!is_busy_) {
    start_next_query();
  }
  return true;
}

void QueryQueue::finish_query(Duration cost) {
  timer_.start(kPauseFactor * cost, [this] { start_next_query(); });
}

void QueryQueue::start_next_query() {
  is_busy_ = !queries_.empty();
  if (!is_busy_) {
    return;
  }
  auto next = queries_.upper_bound(last_subject_id_);
  if (next == queries_.end()) {
    next = queries_.begin();
  }
  last_subject_id_ = next->first;
  const std::function<void()> start = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) {
    queries_.erase(next);
  }
  start();
}

}  // namespace zinnia
