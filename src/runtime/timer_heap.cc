#include "runtime/timer_heap.h"

namespace zinnia {

TimerHeap::TimerId TimerHeap::add_timer() {
  if (free_ids_.empty()) {
    indexes_.push_back(kStopped);
    return static_cast<TimerId>(indexes_.size() - 1);
  }
  const TimerId id = free_ids_.back();
  free_ids_.pop_back();
  return id;
}

void TimerHeap::remove_timer(TimerId id) {
  set_deadline(id, kNever);
  free_ids_.push_back(id);
}

void TimerHeap::set_deadline(TimerId id, Time deadline) {
  size_t index = indexes_[id];
  if (deadline != kNever) {
    if (index == kStopped) {
      index = entries_.size();
      entries_.emplace_back();
    }
    replace_entry(index, {deadline, id});
  } else if (index != kStopped) {
    const Entry last = entries_.back();
    entries_.pop_back();
    if (index < entries_.size()) {
      replace_entry(index, last);
    }
    indexes_[id] = kStopped;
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
