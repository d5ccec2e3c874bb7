#pragma once

// What a bucket transfer needs to know about tables. See journal/state-in-a-transfer.md.

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/bytes.h"
#include "function/sharding/entry_scope.h"
#include "state/deadline.h"
#include "state/slot.h"

namespace zinnia {

// Converts the times in a record from the source's clock to the target's.
struct ImportTime {
  // No deadline becomes earlier.
  Tick shift_deadline(Tick deadline) const {
    return deadline == kNoDeadline
               ? deadline
               : get_tick(get_tick_time(deadline) + offset + get_tick_time(1) - 1ns);
  }
  // The bounds keep the arithmetic on a malformed time within 64 bits.
  Time shift_past_time(Time time) const {
    const Time source_clock = clock - offset;
    return std::clamp(time, source_clock - get_tick_time(kNoDeadline - 1), source_clock) + offset;
  }

  // Of the target.
  Time clock;
  // The target's clock minus the source's.
  Duration offset;
};

// A function, or the reassembler. Any bytes that come from another shard may be malformed.
class TableOwner {
 public:
  virtual ~TableOwner() = default;

  virtual EntryScope get_entry_scope(uint8_t /*table_index*/, const uint8_t* /*entry*/,
                                     const EntrySteering& /*steering*/) const {
    return kShardScope;
  }
  // At the source: appends what `entry` refers to in tables with kShardScope.
  virtual void append_entry_context(uint8_t /*table_index*/, const uint8_t* /*entry*/,
                                    ByteVector& /*output*/) const {}
  // At the target: adapts `entry`, whose deadline is already shifted, and updates derived tables.
  // Returns false if the caller is not to write it, which only kCommonScope allows.
  virtual bool import_entry(uint8_t /*table_index*/, uint8_t* /*entry*/, Bytes /*context*/,
                            const ImportTime& /*time*/) {
    return true;
  }
  // Updates derived tables before a transfer erases or replaces `entry`.
  virtual void release_entry(uint8_t /*table_index*/, const uint8_t* /*entry*/) {}

  // The *residue* is the state without a bucket that must outlive its shard, such as counters.
  // Removes a bounded part of it from `cursor` on, and passes that to `emit` in records for
  // add_residue(). Returns the next cursor, or kNoSlot at the end.
  using ResidueSink = absl::FunctionRef<void(Bytes record)>;
  virtual Slot take_unsharded_state(Slot /*cursor*/, ResidueSink /*emit*/) { return kNoSlot; }
  virtual void add_residue(Bytes /*record*/, const ImportTime& /*time*/) {}
};

}  // namespace zinnia
