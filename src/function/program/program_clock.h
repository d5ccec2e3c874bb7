#pragma once

#include <optional>

#include "function/batch_time.h"
#include "function/sharding/table_owner.h"
#include "state/table.h"

namespace zinnia {

// The time that a program reads: the arrival of its packet at the gateway, so that a pause causes
// no burst. It never decreases, also across a failover. Each bucket has an offset that transfers
// with its entries, so the times in those stay comparable on the clock of another shard.
class ProgramClock {
 public:
  ProgramClock(StateStore& store, uint64_t function_id)
      : entries_(store, {function_id, kFirstAuxiliaryTableIndex}) {}

  // Without a bucket, the program's entries never transfer.
  Time read_time(const BatchTime& time, std::optional<Bucket> bucket);

  // For the methods of TableOwner.
  static EntryScope get_entry_scope(const uint8_t* entry);
  static void import_entry(uint8_t* entry, const ImportTime& time);

 private:
  struct [[gnu::packed]] Value {
    // Wraps around, because it may come from another shard.
    uint64_t nanoseconds;
    uint32_t reserved;
  };
  // The key of the latest time. Each other key is a bucket, and has its offset.
  static constexpr uint64_t kLatestTimeKey = kMaxBucketCount;

  Table<uint64_t, Value> entries_;
};

}  // namespace zinnia
