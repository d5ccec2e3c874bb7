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
// The primary records each raise in a table. A deadline then counts as later by the difference to
// the longest timeout since, but at most as that of a packet at the time of the raise. Of several,
// the latest result applies, so an entry needs no record of the timeout that it was written with.
// The extended deadline of an entry never falls once its stored deadline has passed.
class TimeoutRaises {
 public:
  explicit TimeoutRaises(StateStore& store);

  // Runs on every replica, after the functions have been configured with `config_version`.
  void configure(std::span<const std::pair<uint64_t, Function*>> functions,
                 uint64_t config_version);
  // Precedes each batch and each step of the timers.
  void record_raises(Time clock) {
    if (has_new_config_) [[unlikely]] {
      write_raises(clock);
    }
  }
  bool has_unrecorded_raises() const { return has_unrecorded_raises_; }

  // For `entry` from another shard, where it had the stored `deadline` and `extended_deadline`.
  // Returns the deadline to store, whose extended deadline here is the earliest that is not below
  // `extended_deadline`. No later reduction makes the entry expire before `deadline`.
  Tick select_imported_deadline(TableId table, const uint8_t* entry, Tick deadline,
                                Tick extended_deadline, Tick now) const;

 private:
  // Further ones are merged, which only delays an expiry.
  static constexpr size_t kMaxFormerTimeoutCount = 32;

  // A timeout that a raise has replaced.
  struct FormerTimeout {
    Tick length = 0;
    // The longest timeout since.
    Tick max_length = 0;
    // Its entries that have not expired have deadlines above this.
    Tick start = 0;
    // When it was replaced.
    Tick end = 0;
    // Deadlines above this can be from after a reduction, and are not extended.
    Tick limit = kNoDeadline;

    // Of an entry whose last packet came before `end`. Both terms are rounded down.
    Tick get_last_deadline() const { return end + max_length + 2; }
    Tick get_extension() const { return max_length - length + 1; }
    bool operator==(const FormerTimeout&) const = default;
  };
  struct TimeoutList {
    uint32_t count = 0;
    // In the order of the raises.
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
  // Writes nothing if `former` is not below `current` and the list already reflects `current`.
  void write_change(const std::array<uint64_t, 2>& key, Duration former, Duration current,
                    Time clock);
  static void merge_closest_timeouts(std::vector<FormerTimeout>& timeouts);
  std::span<const FormerTimeout> find_former_timeouts(TableId table, const uint8_t* entry) const;
  // See ExpiryTimes::extend_deadline.
  static Tick extend_deadline(std::span<const FormerTimeout> timeouts, Tick deadline);

  bool has_new_config_ = false;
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
