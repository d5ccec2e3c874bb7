#include "runtime/timer_heap.h"

namespace zinnia {

TimerHeap::TimerId TimerHeap::add_timer() {
  if (free_ids_.empty()) {
    timers_.emplace_back();
    return static_cast<TimerId>(timers_.size() - 1);
  }
  const TimerId id = free_ids_.back();
  free_ids_.pop_back();
  return id;
}

void TimerHeap::remove_timer(TimerId id) {
  set_deadline(id, kNever);
  free_ids_.push_back(id);
}

void TimerHeap::advance_entry(TimerId id) {
  Timer& timer = timers_[id];
  if (timer.index == kStopped) {
    timer.index = static_cast<uint32_t>(entries_.size());
    entries_.emplace_back();
  }
  timer.key = timer.deadline;
  replace_entry(timer.index, {timer.key, id});
}

void TimerHeap::update_root() {
  while (!entries_.empty()) {
    const TimerId id = entries_[0].id;
    Timer& timer = timers_[id];
    if (timer.key == timer.deadline) {
      return;
    }
    timer.key = timer.deadline;
    if (timer.key != kNever) {
      replace_entry(0, {timer.key, id});
      continue;
    }
    timer.index = kStopped;
    const Entry last = entries_.back();
    entries_.pop_back();
    if (!entries_.empty()) {
      replace_entry(0, last);
    }
  }
}

void TimerHeap::replace_entry(size_t index, Entry entry) {
  for (; index > 0 && entry.is_before(entries_[(index - 1) / 2]); index = (index - 1) / 2) {
    store_entry(index, entries_[(index - 1) / 2]);
  }
  for (size_t child = 2 * index + 1; child < entries_.size(); child = 2 * index + 1) {
    child += child + 1 < entries_.size() && entries_[child + 1].is_before(entries_[child]) ? 1 : 0;
    if (!entries_[child].is_before(entry)) {
      break;
    }
    store_entry(index, entries_[child]);
    index = child;
  }
  store_entry(index, entry);
}

}  // namespace zinnia
