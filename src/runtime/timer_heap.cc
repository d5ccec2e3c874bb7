#include "runtime/timer_heap.h"

#include <bit>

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
  timer.key = timer.deadline;
  if (timer.index < kInBucket) {
    replace_entry(timer.index, {timer.key, id});
    return;
  }
  drained_number_ = get_bucket_number(get_earliest_deadline());
  insert_entry(id);
}

void TimerHeap::insert_entry(TimerId id) {
  Timer& timer = timers_[id];
  const int64_t number = get_bucket_number(timer.key);
  if (timer.key == kNever) {
    timer.index = kStopped;
  } else if (number > drained_number_ && number < drained_number_ + kBucketCount) {
    timer.index = kInBucket;
    buckets_[get_slot(number)].push_back(id);
    used_slots_ |= uint64_t{1} << get_slot(number);
  } else {
    entries_.emplace_back();
    replace_entry(entries_.size() - 1, {timer.key, id});
  }
}

void TimerHeap::update_root() {
  remove_outdated_roots();
  while (used_slots_ != 0) {
    const int64_t first_number = drained_number_ + 1;
    const int64_t number =
        first_number + std::countr_zero(std::rotr(used_slots_, get_slot(first_number)));
    if (number > get_bucket_number(get_earliest_deadline())) {
      return;
    }
    drain_bucket(number);
  }
}

void TimerHeap::drain_bucket(int64_t number) {
  const int slot = get_slot(number);
  drained_number_ = number;
  for (const TimerId id : buckets_[slot]) {
    Timer& timer = timers_[id];
    if (timer.index == kInBucket && get_slot(get_bucket_number(timer.key)) == slot) {
      timer.key = timer.deadline;
      insert_entry(id);
    }
  }
  buckets_[slot].clear();
  used_slots_ &= ~(uint64_t{1} << slot);
}

void TimerHeap::remove_outdated_roots() {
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
