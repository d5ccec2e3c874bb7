#pragma once

#include <array>
#include <span>
#include <utility>

#include "state/table.h"

namespace zinnia {

inline constexpr size_t kMaxProbeCount = 128;
static_assert(RawTable::kMaxHandledEntryCount <= kMaxProbeCount);

// At most kMaxProbeCount lookups in one table, whose cache misses overlap. Add the keys, call
// probe_entries() once, and then find each entry. The table may change after probe_entries(), but
// not between the constructor and that call.
template <Plain Key, Plain Value>
class BatchLookup {
 public:
  using Entry = TableEntry<Key, Value>;
  using Reference = typename Table<Key, Value>::Reference;

  explicit BatchLookup(Table<Key, Value>& table)
      : table_(table), raw_table_(table.table_), erase_count_(raw_table_.get_erase_count()) {}

  [[gnu::always_inline]] void add_key(const Key& key) { keys_[count_++] = key; }

  // Starts loading the entries. Each round reads one bucket of every chain that is not decided yet.
  [[gnu::noinline]] void probe_entries() {
    const TableStorage& storage = raw_table_.get_storage();
    const KeyHasher hasher = raw_table_.get_hasher();
    const HashIndex::Locator locator = storage.index.get_locator();
    const size_t count = count_;
    std::array<const HashIndex::Bucket*, kMaxProbeCount> buckets;
    for (size_t index = 0; index < count; ++index) {
      hashes_[index] = hasher.compute_hash(view_object(keys_[index]).data(), sizeof(Key));
      buckets[index] = &locator.get_bucket(hashes_[index]);
    }
    prefetch_all(buckets.data(), count);
    std::array<uint16_t, kMaxProbeCount> pending;
    size_t pending_count = 0;
    std::array<const uint8_t*, kMaxProbeCount> found;
    size_t found_count = 0;
    const auto read_bucket = [&](size_t index) __attribute__((always_inline)) {
      const HashIndex::Bucket& bucket = *buckets[index];
      if (const uint32_t position = bucket.find_hash(hashes_[index]); position < bucket.count) {
        slots_[index] = bucket.slots[position];
        const uint8_t* entry = storage.slots.get_entry(slots_[index], sizeof(Entry));
        found[found_count++] = entry;
        entries_[index] = reinterpret_cast<const Entry*>(entry);
        return;
      }
      entries_[index] = nullptr;
      if (bucket.next != HashIndex::kNoBucket) {
        buckets[index] = storage.index.prefetch_next_bucket(bucket);
        pending[pending_count++] = index;
      }
    };
    for (size_t index = 0; index < count; ++index) {
      read_bucket(index);
    }
    do {
      for (const uint8_t* entry : std::span(found).first(std::exchange(found_count, 0))) {
        prefetch_entry(entry, sizeof(Entry));
      }
      for (const size_t index : std::span(pending).first(std::exchange(pending_count, 0))) {
        read_bucket(index);
      }
    } while (found_count + pending_count > 0);
  }

  size_t get_count() const { return count_; }
  const Key& get_key(size_t index) const { return keys_[index]; }
  uint32_t get_hash(size_t index) const { return hashes_[index]; }
  // Requires that peek_entry() finds the entry.
  Slot get_slot(size_t index) const { return slots_[index]; }

  // Returns the entry, expired or not, if probe_entries() found it and it is known to still exist.
  // Null does not prove that there is none.
  [[gnu::always_inline]] const Entry* peek_entry(size_t index) const {
    const Entry* entry = entries_[index];
    return entry != nullptr && raw_table_.get_erase_count() == erase_count_ &&
                   Table<Key, Value>::has_key(*entry, keys_[index])
               ? entry
               : nullptr;
  }

  // Equals Table::find_entry().
  [[gnu::always_inline]] Reference find_entry(size_t index, Tick now) {
    if (const Entry* entry = peek_entry(index); entry != nullptr && entry->deadline > now)
        [[likely]] {
      return {entry, slots_[index]};
    }
    return search_index(index, now);
  }

 private:
  [[gnu::noinline, gnu::flatten]] Reference search_index(size_t index, Tick now) {
    return table_.find_entry(keys_[index], hashes_[index], now);
  }

  std::array<Key, kMaxProbeCount> keys_;
  std::array<uint32_t, kMaxProbeCount> hashes_;
  // The first entry that has the hash, which is nearly always that of the key. Null, and the slot
  // is unspecified, if there is none.
  std::array<const Entry*, kMaxProbeCount> entries_;
  std::array<Slot, kMaxProbeCount> slots_;
  size_t count_ = 0;
  Table<Key, Value>& table_;
  const RawTable& raw_table_;
  uint64_t erase_count_;
};

}  // namespace zinnia
