#include "function/sharding/transit_counts.h"

#include <algorithm>

#include "function/reassembler.h"

namespace zinnia {

TransitCounts::TransitCounts(StateStore& store)
    : store_(store), counts_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 3}) {}

TransitCounts::Count TransitCounts::get_count(TableId table) const {
  const auto entry = counts_.find_stored_entry({table.function_id, table.index});
  return entry ? entry->value : Count{};
}

void TransitCounts::visit_counts(absl::FunctionRef<void(TableId, const Count&)> visit) const {
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = counts_.scan_entries(cursor, kNoSlot, [&](const auto& entry) {
      const auto& [function_id, index] = entry.key;
      visit({function_id, static_cast<uint8_t>(index)}, entry.value);
    });
  }
}

void TransitCounts::set_count(TableId table, const Count& count) {
  const Key key = {table.function_id, table.index};
  counts_.write_entry(counts_.find_stored_entry(key), key, count, kNoDeadline);
}

void TransitCounts::add_entries(TableId table, Bucket bucket, int change) {
  const Count count = get_count(table);
  const auto sum = static_cast<uint32_t>(std::max<int64_t>(int64_t{count.entry_count} + change, 0));
  set_count(table, {sum, count.end_slot, bucket});
}

void TransitCounts::erase_counts(const Shard* owner) {
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = counts_.erase_entries_if(cursor, kNoSlot, [&](const auto& entry) {
      return owner == nullptr || owner->owns_bucket(entry.value.bucket % kMaxBucketCount);
    });
  }
}

void TransitCounts::publish_counts(const Shard* shard) const {
  for (RawTable* table : store_.get_used_tables()) {
    const Count count = shard != nullptr ? get_count(table->get_id()) : Count{};
    const bool is_foreign = shard != nullptr && !shard->owns_bucket(count.bucket % kMaxBucketCount);
    table->set_foreign_count(is_foreign ? count.entry_count : 0);
  }
}

}  // namespace zinnia
