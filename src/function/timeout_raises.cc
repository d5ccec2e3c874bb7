#include "function/timeout_raises.h"

#include <algorithm>

#include "function/function.h"
#include "function/reassembler.h"

namespace zinnia {
namespace {

constexpr FeatureLevel kTimeoutRaiseLevel = 4;

}  // namespace

TimeoutRaises::TimeoutRaises(StateStore& store)
    : store_(store),
      raise_lists_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 4}),
      recorded_version_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 5}) {
  store.set_deadline_extender([this](TableId table, const uint8_t* entry, Tick deadline) {
    return raise_lists_.get_entry_count() == 0 ? deadline : extend_deadline(table, entry, deadline);
  });
}

void TimeoutRaises::configure(std::span<const std::pair<uint64_t, Function*>> functions,
                              uint64_t config_version) {
  std::map<uint64_t, FunctionTimeouts> updated;
  for (const auto& [id, function] : functions) {
    FunctionTimeouts& timeouts = updated[id] = timeouts_[id];
    if (!is_change_unrecorded(timeouts)) {
      timeouts.former = timeouts.current;
      timeouts.former_version = config_version_;
    }
    timeouts.function = function;
    timeouts.current = function->list_timeouts();
    if (store_.get_feature_level() < kTimeoutRaiseLevel) {
      timeouts.former.clear();
    }
  }
  timeouts_ = std::move(updated);
  config_version_ = config_version;
  has_unrecorded_raises_ = std::ranges::any_of(
      timeouts_, [&](const auto& entry) { return is_change_unrecorded(entry.second); });
}

bool TimeoutRaises::is_change_unrecorded(const FunctionTimeouts& timeouts) const {
  const auto recorded = recorded_version_.find_stored_entry(0);
  // The version falls when an update is undone.
  return timeouts.former_version < config_version_ &&
         (!recorded || recorded->value.config_version <= timeouts.former_version) &&
         !timeouts.former.empty() && timeouts.former != timeouts.current;
}

void TimeoutRaises::write_raises(Time clock) {
  has_unrecorded_raises_ = false;
  bool has_recorded = false;
  for (const auto& [id, timeouts] : timeouts_) {
    if (!is_change_unrecorded(timeouts)) {
      continue;
    }
    has_recorded = true;
    for (const auto& [timeout_id, current] : timeouts.current) {
      if (const auto former = timeouts.former.find(timeout_id);
          former != timeouts.former.end() && former->second != current) {
        write_change({id, timeout_id}, former->second, current, clock);
      }
    }
  }
  if (has_recorded) {
    recorded_version_.write_entry(recorded_version_.find_stored_entry(0), 0, {config_version_, 0},
                                  kNoDeadline);
  }
}

void TimeoutRaises::write_change(const std::array<uint64_t, 2>& key, Duration former,
                                 Duration current, Time clock) {
  const auto entry = raise_lists_.find_stored_entry(key);
  RaiseList list = entry ? entry->value : RaiseList{};
  // A bucket transfer can have added one tick.
  const Tick last_deadline = DeadlineRange(clock, former).get_latest() + 1;
  Tick extension = 0;
  if (current < former) {
    list.longer_timeout = list.longer_deadline > get_tick(clock)
                              ? std::min(list.longer_timeout, get_tick(former))
                              : get_tick(former);
    list.longer_deadline = std::max(list.longer_deadline, last_deadline);
  } else {
    // First, so that the other raise does not apply to its results.
    if (list.longer_deadline > last_deadline && get_tick(current) > list.longer_timeout) {
      const Raise raise{last_deadline, list.longer_deadline,
                        get_tick(current) - list.longer_timeout + 1, list.longer_timeout};
      append_raise(raise, list);
      list.longer_timeout = get_tick(current);
      list.longer_deadline += raise.extension;
    }
    extension = get_tick(current - former) + 1;
    append_raise({get_tick(clock), last_deadline, extension, get_tick(former)}, list);
  }
  raise_lists_.write_entry(
      entry, key, list,
      std::max({entry ? entry->deadline : 0, last_deadline + extension, list.longer_deadline}));
}

void TimeoutRaises::append_raise(const Raise& raise, RaiseList& list) {
  if (list.count >= kMaxRaiseCount) {
    const Raise& next = list.raises[1];
    Raise& oldest = list.raises[0];
    oldest.start = std::min(oldest.start, next.start);
    oldest.last_deadline = std::max(oldest.last_deadline, next.last_deadline);
    oldest.extension += next.extension;
    oldest.former_timeout = std::min(oldest.former_timeout, next.former_timeout);
    std::shift_left(list.raises.begin() + 1, list.raises.end(), 1);
    list.count = kMaxRaiseCount - 1;
  }
  list.raises[list.count++] = raise;
}

Tick TimeoutRaises::extend_deadline(TableId table, const uint8_t* entry, Tick deadline) const {
  const auto timeouts = timeouts_.find(table.function_id);
  if (timeouts == timeouts_.end()) {
    return deadline;
  }
  const std::optional<uint64_t> timeout_id =
      timeouts->second.function->find_timeout_id(table.index, entry);
  if (!timeout_id || !timeouts->second.current.contains(*timeout_id)) {
    return deadline;
  }
  if (const auto list = raise_lists_.find_stored_entry({table.function_id, *timeout_id})) {
    for (const Raise& raise :
         std::span(list->value.raises).first(std::min<size_t>(list->value.count, kMaxRaiseCount))) {
      // After a return to the former timeout, new entries have such deadlines too.
      if (get_tick(timeouts->second.current.at(*timeout_id)) > raise.former_timeout &&
          deadline > raise.start && deadline <= raise.last_deadline) {
        deadline += raise.extension;
      }
    }
  }
  return deadline;
}

}  // namespace zinnia
