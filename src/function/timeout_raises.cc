#include "function/timeout_raises.h"

#include "function/function.h"
#include "function/reassembler.h"

namespace zinnia {
namespace {

constexpr FeatureLevel kTimeoutRaiseLevel = 4;

}  // namespace

TimeoutRaises::TimeoutRaises(StateStore& store)
    : store_(store),
      timeout_lists_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 4}),
      recorded_version_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 5}) {
  store.set_deadline_extender([this](TableId table, const uint8_t* entry, Tick deadline) {
    return timeout_lists_.get_entry_count() == 0 ? deadline
                                                 : extend_deadline(table, entry, deadline);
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
  const auto entry = timeout_lists_.find_stored_entry(key);
  const TimeoutList stored = entry ? entry->value : TimeoutList{};
  const Tick now = get_tick(clock);
  std::vector<FormerTimeout> timeouts = {{.length = get_tick(former), .start = now, .end = now}};
  for (FormerTimeout timeout : stored.get_timeouts()) {
    // Entries that have expired stay expired.
    timeout.start = std::max(timeout.start, now - std::min(now, timeout.get_extension(former)));
    if (now <= timeout.get_last_deadline(std::max(former, get_tick_time(timeout.length)))) {
      timeouts.push_back(timeout);
    }
  }
  if (timeouts.size() > kMaxFormerTimeoutCount) {
    merge_closest_timeouts(timeouts);
  }
  TimeoutList list{.count = static_cast<uint32_t>(timeouts.size()), .timeouts = {}};
  std::ranges::copy(timeouts, list.timeouts.begin());
  Tick deadline = 0;
  for (const FormerTimeout& timeout : timeouts) {
    deadline = std::max(
        deadline, timeout.get_last_deadline(std::max(current, get_tick_time(timeout.length))));
  }
  timeout_lists_.write_entry(entry, key, list, deadline);
}

void TimeoutRaises::merge_closest_timeouts(std::vector<FormerTimeout>& timeouts) {
  std::ranges::sort(timeouts, {}, &FormerTimeout::length);
  auto shorter = timeouts.begin();
  for (auto other = timeouts.begin(); other + 1 != timeouts.end(); ++other) {
    if (other[1].length - other[0].length < shorter[1].length - shorter[0].length) {
      shorter = other;
    }
  }
  shorter->start = std::min(shorter->start, shorter[1].start);
  shorter->end = std::max(shorter->end, shorter[1].end);
  timeouts.erase(shorter + 1);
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
  const Duration current = timeouts->second.current.at(*timeout_id);
  Tick extended = deadline;
  if (const auto list = timeout_lists_.find_stored_entry({table.function_id, *timeout_id})) {
    for (const FormerTimeout& former : list->value.get_timeouts()) {
      if (deadline > former.start) {
        extended = std::max(extended, std::min(deadline + former.get_extension(current),
                                               former.get_last_deadline(current)));
      }
    }
  }
  return extended;
}

}  // namespace zinnia
