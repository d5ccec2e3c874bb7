#pragma once

#include <array>
#include <map>
#include <span>
#include <utility>

#include "state/table.h"

namespace zinnia {

class Function;

// Applies a raised idle timeout to the entries that were written before, without rewriting them.
// The primary records each raise in a table. A deadline that the former timeout can have produced
// then counts as later by the difference.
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
  // Further ones of the same timeout are merged, which only delays an expiry.
  static constexpr size_t kMaxRaiseCount = 4;

  struct Raise {
    // It extends the deadlines above `start` and up to `last_deadline`.
    Tick start = 0;
    Tick last_deadline = 0;
    Tick extension = 0;
    Tick former_timeout = 0;
  };
  struct RaiseList {
    // Entries from before a reduction have at least this timeout, and at most this deadline.
    Tick longer_timeout = 0;
    Tick longer_deadline = 0;
    uint32_t count = 0;
    // The oldest first.
    std::array<Raise, kMaxRaiseCount> raises;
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
  static void append_raise(const Raise& raise, RaiseList& list);
  // See ExpiryTimes::extend_deadline.
  Tick extend_deadline(TableId table, const uint8_t* entry, Tick deadline) const;

  const StateStore& store_;
  bool has_unrecorded_raises_ = false;
  // By function ID and the ID in Function::list_timeouts().
  Table<std::array<uint64_t, 2>, RaiseList> raise_lists_;
  // Its only entry keeps a successor from recording the same raises again.
  Table<uint64_t, RecordedVersion> recorded_version_;
  uint64_t config_version_ = 0;
  // By function ID.
  std::map<uint64_t, FunctionTimeouts> timeouts_;
};

}  // namespace zinnia
