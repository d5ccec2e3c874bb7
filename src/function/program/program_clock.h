#pragma once

#include <optional>

#include "function/batch_time.h"
#include "function/sharding/table_owner.h"
#include "state/table.h"

namespace zinnia {

// The time that a program reads: the arrival of its packet at the gateway, so that a pause causes
// no burst. Each bucket has its own, which never decreases and transfers with the bucket's entries.
// The times in those therefore stay comparable after a failover, and on the clock of another shard.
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
    // From the vswitch's clock, modulo 2^64.
    uint64_t offset_ns;
    uint64_t latest_ns;
    uint32_t reserved;
  };

  // By bucket, or with the only key kMaxBucketCount.
  Table<uint64_t, Value> entries_;
};

}  // namespace zinnia
