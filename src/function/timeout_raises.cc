#include "function/timeout_raises.h"

#include <ranges>

#include "function/function.h"
#include "function/reassembler.h"

namespace zinnia {
namespace {

// About 1 s: how much later than its sibling a shard usually records a raise, at most.
constexpr Tick kRaiseSkew = 15;

}  // namespace

TimeoutRaises::TimeoutRaises(StateStore& store)
    : timeout_lists_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 4}),
      recorded_version_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 5}) {
  store.set_deadline_extender([this](TableId table, const uint8_t* entry, Tick deadline) {
    return extend_deadline(find_former_timeouts(table, entry), deadline);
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
  }
  timeouts_ = std::move(updated);
  config_version_ = config_version;
  has_new_config_ = true;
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
  has_new_config_ = false;
  has_unrecorded_raises_ = false;
  bool has_recorded = false;
  for (const auto& [id, timeouts] : timeouts_) {
    const bool is_unrecorded = is_change_unrecorded(timeouts);
    has_recorded |= is_unrecorded;
    // A timeout without a former value can have a list from before its removal.
    for (const auto& [timeout_id, current] : timeouts.current) {
      const bool has_former = is_unrecorded && timeouts.former.contains(timeout_id);
      write_change({id, timeout_id}, has_former ? timeouts.former.at(timeout_id) : current, current,
                   clock);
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
  const Tick length = get_tick(current);
  std::vector<FormerTimeout> timeouts;
  for (FormerTimeout timeout : stored.get_timeouts()) {
    // Entries that have expired stay expired.
    if (now >= timeout.get_last_deadline() && (former < current || timeout.max_length < length)) {
      continue;
    }
    if (timeout.max_length < length) {
      timeout.start = std::max(timeout.start, now - std::min(now, timeout.get_extension()));
      timeout.max_length = length;
    } else if (timeout.max_length > length) {
      timeout.limit = std::min(timeout.limit, get_tick(clock + current));
    }
    timeouts.push_back(timeout);
  }
  if (former < current) {
    timeouts.push_back(
        {.length = get_tick(former), .max_length = length, .start = now, .end = now});
  }
  if (std::ranges::equal(timeouts, stored.get_timeouts())) {
    return;
  }
  if (timeouts.size() > kMaxFormerTimeoutCount) {
    merge_closest_timeouts(timeouts);
  }
  TimeoutList list{.count = static_cast<uint32_t>(timeouts.size()), .timeouts = {}};
  std::ranges::copy(timeouts, list.timeouts.begin());
  Tick deadline = now;
  for (const FormerTimeout& timeout : timeouts) {
    deadline = std::max(deadline, timeout.get_last_deadline());
  }
  timeout_lists_.write_entry(entry, key, list, deadline);
}

void TimeoutRaises::merge_closest_timeouts(std::vector<FormerTimeout>& timeouts) {
  const auto get_distance = [](auto first) {
    return std::abs(int64_t{first[0].length} - first[1].length) +
           std::abs(int64_t{first[0].max_length} - first[1].max_length);
  };
  auto first = timeouts.begin();
  for (auto other = timeouts.begin(); other + 1 != timeouts.end(); ++other) {
    if (get_distance(other) < get_distance(first)) {
      first = other;
    }
  }
  first[0] = {.length = std::min(first[0].length, first[1].length),
              .max_length = std::max(first[0].max_length, first[1].max_length),
              .start = std::min(first[0].start, first[1].start),
              .end = std::max(first[0].end, first[1].end),
              .limit = std::max(first[0].limit, first[1].limit)};
  timeouts.erase(first + 1);
}

auto TimeoutRaises::find_former_timeouts(TableId table, const uint8_t* entry) const
    -> std::span<const FormerTimeout> {
  if (timeout_lists_.get_entry_count() == 0) {
    return {};
  }
  const auto timeouts = timeouts_.find(table.function_id);
  if (timeouts == timeouts_.end()) {
    return {};
  }
  const std::optional<uint64_t> timeout_id =
      timeouts->second.function->find_timeout_id(table.index, entry);
  if (!timeout_id) {
    return {};
  }
  const auto list = timeout_lists_.find_stored_entry({table.function_id, *timeout_id});
  return list ? list->value.get_timeouts() : std::span<const FormerTimeout>();
}

Tick TimeoutRaises::extend_deadline(std::span<const FormerTimeout> timeouts, Tick deadline) {
  Tick extended = deadline;
  for (const FormerTimeout& former : timeouts) {
    if (deadline > former.start && deadline <= former.limit) {
      extended = std::max(extended,
                          std::min(deadline + former.get_extension(), former.get_last_deadline()));
    }
  }
  return extended;
}

Tick TimeoutRaises::select_imported_deadline(TableId table, const uint8_t* entry, Tick deadline,
                                             Tick extended_deadline, Tick now) const {
  const std::span<const FormerTimeout> timeouts = find_former_timeouts(table, entry);
  Tick selected = std::max(deadline, extended_deadline);
  Tick selected_end = extend_deadline(timeouts, selected);
  for (const FormerTimeout& former : timeouts) {
    const Tick unextended = std::max(
        former.start + 1, extended_deadline - std::min(extended_deadline, former.get_extension()));
    // A new shard stores extended deadlines. Lowering any other, such as one that counts from the
    // raise, could let a later change of the timeout end the entry too early.
    const bool precedes_raise =
        unextended <= now || extended_deadline + kRaiseSkew < former.get_last_deadline();
    const bool may_lower_deadline =
        extended_deadline <= now || (precedes_raise && former.limit == kNoDeadline);
    for (const Tick candidate : {may_lower_deadline ? unextended : std::max(deadline, unextended),
                                 std::max(deadline, former.limit + 1)}) {
      if (const Tick end = extend_deadline(timeouts, candidate);
          end >= extended_deadline && end < selected_end) {
        selected = candidate;
        selected_end = end;
      }
    }
  }
  // An entry that has expired stays expired.
  for (const FormerTimeout& former : std::views::reverse(timeouts)) {
    if (extended_deadline <= now && extend_deadline(timeouts, selected) > now) {
      selected = std::min(selected, former.start);
    }
  }
  return selected;
}

}  // namespace zinnia
