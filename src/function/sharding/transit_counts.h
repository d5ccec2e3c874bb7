#pragma once

#include <absl/functional/function_ref.h>

#include "function/sharding/shard.h"

namespace zinnia {

// For each table, the number of entries in the buckets of a shard's latest transfer. While another
// shard owns those buckets, the entries are *foreign*, and no limit or statistic counts them.
class TransitCounts {
 public:
  struct Count {
    uint32_t entry_count = 0;
    // At the source, `entry_count` covers the slots below this, which its scan has passed.
    Slot end_slot = 0;
    // Any of the transfer's.
    Bucket bucket = 0;
  };

  explicit TransitCounts(StateStore& store);

  Count get_count(TableId table) const;
  void visit_counts(absl::FunctionRef<void(TableId, const Count&)> visit) const;
  void set_count(TableId table, const Count& count);
  // The count does not fall below zero.
  void add_entries(TableId table, Bucket bucket, int change);
  // With `owner`, erases only the counts of its own buckets.
  void erase_counts(const Shard* owner = nullptr);

  // Calls RawTable::set_foreign_count() for all tables. Without `shard`, no entry is foreign.
  void publish_counts(const Shard* shard) const;

 private:
  using Key = std::array<uint64_t, 2>;

  StateStore& store_;
  Table<Key, Count> counts_;
};

}  // namespace zinnia
