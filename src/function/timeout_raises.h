#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "state/table.h"

namespace zinnia {

class Function;

// Applies a raised idle timeout to the entries that were written before, without rewriting them.
// The primary records each former timeout in a table. A deadline then counts as later by the
// difference, but at most as that of a packet at the end of the former timeout. Of several, the
// latest result applies, so an entry needs no record of the timeout that it was written with.
class TimeoutRaises {
 public:
  explicit TimeoutRaises(StateStore& store);

  // Runs on every replica, after the functions have been configured with `config_version`.
  void configure(std::span<const std::pair<uint64_t, Function*>> functions,
                 uint64_t config_version);
  // Precedes each batch and each step of the timers.
  void record_raises(Time clock) {
    if (has_unrecorded_raises_) [[unlikely]] {
      write_raises(clock);
    }
  }
  bool has_unrecorded_raises() const { return has_unrecorded_raises_; }

 private:
  // Further ones are merged, which only delays an expiry.
  static constexpr size_t kMaxFormerTimeoutCount = 8;

  struct FormerTimeout {
    Tick length = 0;
    // Its entries that have not expired have deadlines above this.
    Tick start = 0;
    // When it was replaced.
    Tick end = 0;

    // Of an entry whose last packet came before `end`. Both terms are rounded down.
    Tick get_last_deadline(Duration timeout) const { return end + get_tick(timeout) + 2; }
    Tick get_extension(Duration timeout) const {
      return get_tick(timeout) > length ? get_tick(timeout) - length + 1 : 0;
    }
  };
  struct TimeoutList {
    uint32_t count = 0;
    std::array<FormerTimeout, kMaxFormerTimeoutCount> timeouts;

    std::span<const FormerTimeout> get_timeouts() const {
      return std::span(timeouts).first(std::min<size_t>(count, timeouts.size()));
    }
  };
  struct [[gnu::packed]] RecordedVersion {
    uint64_t config_version;
    uint32_t reserved;
  };
  struct FunctionTimeouts {
    const Function* function = nullptr;
    std::map<uint64_t, Duration> current;
    // The timeouts before any change that is not recorded yet, and their configuration.
    std::map<uint64_t, Duration> former;
    uint64_t former_version = 0;
  };

  bool is_change_unrecorded(const FunctionTimeouts& timeouts) const;
  void write_raises(Time clock);
  void write_change(const std::array<uint64_t, 2>& key, Duration former, Duration current,
                    Time clock);
  static void merge_closest_timeouts(std::vector<FormerTimeout>& timeouts);
  // See ExpiryTimes::extend_deadline.
  Tick extend_deadline(TableId table, const uint8_t* entry, Tick deadline) const;

  const StateStore& store_;
  bool has_unrecorded_raises_ = false;
  // By function ID and the ID in Function::list_timeouts().
  Table<std::array<uint64_t, 2>, TimeoutList> timeout_lists_;
  // Its only entry keeps a successor from recording the same raises again.
  Table<uint64_t, RecordedVersion> recorded_version_;
  uint64_t config_version_ = 0;
  // By function ID.
  std::map<uint64_t, FunctionTimeouts> timeouts_;
};

}  // namespace zinnia
