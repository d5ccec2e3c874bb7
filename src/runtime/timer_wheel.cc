#include "runtime/timer_wheel.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace zinnia {

TimerWheel::TimerId TimerWheel::add_timer() {
  const TimerId id = distant_timers_.add_timer();
  timers_.resize(std::max<size_t>(timers_.size(), id + 1));
  return id;
}

void TimerWheel::remove_timer(TimerId id) {
  timers_[id] = {};
  distant_timers_.remove_timer(id);
}

void TimerWheel::insert_entry(TimerId id) {
  Timer& timer = timers_[id];
  timer.key = timer.deadline;
  if (timer.key < earliest_.deadline) {
    earliest_ = {timer.key, id};
  }
  const int64_t tick = get_entry_tick(timer.key);
  if (tick >= first_tick_ + kSlotCount) {
    distant_timers_.set_deadline(id, timer.key);
    return;
  }
  const size_t index = get_slot_index(tick);
  slots_[index].push_back(id);
  occupied_slots_[index / kBitsPerWord] |= uint64_t{1} << (index % kBitsPerWord);
}

int64_t TimerWheel::find_occupied_tick() const {
  for (int64_t tick = first_tick_; tick < first_tick_ + kSlotCount;
       tick = (tick | (kBitsPerWord - 1)) + 1) {
    const size_t index = get_slot_index(tick);
    if (const uint64_t bits = occupied_slots_[index / kBitsPerWord] >> (index % kBitsPerWord);
        bits != 0) {
      return tick + std::countr_zero(bits);
    }
  }
  return first_tick_ + kSlotCount;
}

inline void TimerWheel::remove_entry(TimerId id) {
  timers_[id].key = kNever;
  if (timers_[id].deadline != kNever) {
    removed_ids_.push_back(id);
  }
}

void TimerWheel::remove_entries(int64_t tick) {
  const size_t index = get_slot_index(tick);
  for (const TimerId id : slots_[index]) {
    if (get_entry_tick(timers_[id].key) == tick) {
      remove_entry(id);
    }
  }
  slots_[index].clear();
  occupied_slots_[index / kBitsPerWord] &= ~(uint64_t{1} << (index % kBitsPerWord));
}

void TimerWheel::remove_distant_entry() {
  const TimerId id = distant_timers_.get_earliest_id();
  if (timers_[id].key == distant_timers_.get_deadline(id)) {
    remove_entry(id);
  }
  distant_timers_.set_deadline(id, kNever);
}

void TimerWheel::insert_removed_entries() {
  for (const TimerId id : removed_ids_) {
    insert_entry(id);
  }
  removed_ids_.clear();
}

Time TimerWheel::find_earliest_deadline() {
  if (earliest_.deadline == kNever || get_deadline(earliest_.id) == earliest_.deadline) {
    return earliest_.deadline;
  }
  earliest_.deadline = kNever;
  // Each insertion lowers `earliest_`, so the search ends after the slot of the result.
  for (int64_t tick = find_occupied_tick(); tick < first_tick_ + kSlotCount;
       tick = find_occupied_tick()) {
    remove_entries(tick);
    insert_removed_entries();
    if (get_entry_tick(earliest_.deadline) == tick) {
      break;
    }
  }
  while (distant_timers_.get_earliest_deadline() < earliest_.deadline) {
    remove_distant_entry();
    insert_removed_entries();
  }
  return earliest_.deadline;
}

std::span<const TimerWheel::Expiry> TimerWheel::advance_wheel(Time now) {
  expiries_.clear();
  const int64_t last_tick = get_entry_tick(now);
  for (int64_t tick = find_occupied_tick(); tick <= last_tick && tick < first_tick_ + kSlotCount;
       tick = find_occupied_tick()) {
    remove_entries(tick);
  }
  while (distant_timers_.get_earliest_deadline() <= now) {
    remove_distant_entry();
  }
  first_tick_ = last_tick;
  std::erase_if(removed_ids_, [&](TimerId id) {
    Time& deadline = timers_[id].deadline;
    if (deadline > now) {
      return false;
    }
    expiries_.push_back({std::exchange(deadline, kNever), id});
    return true;
  });
  insert_removed_entries();
  std::ranges::sort(expiries_);
  if (earliest_.deadline <= now) {
    find_earliest_deadline();
  }
  return expiries_;
}

}  // namespace zinnia
