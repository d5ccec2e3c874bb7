#pragma once

#include <array>
#include <span>
#include <utility>

#include "state/table.h"

namespace zinnia {

inline constexpr size_t kMaxProbeCount = 128;

// At most kMaxProbeCount lookups in one table, whose cache misses overlap with each other and with
// the caller's work. Add the keys, call probe_entries() once, and then find each entry. The table
// may change after probe_entries(), but not between the constructor and that call.
template <Plain Key, Plain Value>
class BatchLookup {
 public:
  using Entry = TableEntry<Key, Value>;
  using Reference = typename Table<Key, Value>::Reference;

  explicit BatchLookup(Table<Key, Value>& table)
      : table_(table),
        raw_table_(table.table_),
        hasher_(raw_table_.get_hasher()),
        locator_(raw_table_.get_storage().index.get_locator()),
        erase_count_(raw_table_.get_erase_count()) {}

  // Starts loading the key's bucket.
  [[gnu::always_inline]] void add_key(const Key& key) {
    Probe& probe = probes_[count_++];
    const uint32_t hash = hasher_.compute_hash(view_object(key).data(), sizeof(Key));
    probe.bucket = locator_.prefetch_bucket(hash);
    probe.hash = hash;
    probe.key = key;
  }

  // Starts loading the entries. Each round reads one bucket of every chain that is not decided yet.
  [[gnu::noinline]] void probe_entries() {
    const TableStorage& storage = raw_table_.get_storage();
    std::array<Probe*, kMaxProbeCount> pending;
    size_t pending_count = 0;
    const auto read_bucket = [&](Probe& probe) __attribute__((always_inline)) {
      const HashIndex::Bucket& bucket = *probe.bucket;
      if (const uint32_t position = bucket.find_hash(probe.hash); position < bucket.count) {
        const Slot slot = bucket.slots[position];
        const uint8_t* entry = storage.slots.get_entry(slot, sizeof(Entry));
        prefetch_entry(entry, sizeof(Entry));
        probe.slot = slot;
        probe.entry = reinterpret_cast<const Entry*>(entry);
        return;
      }
      probe.entry = nullptr;
      if (bucket.next != HashIndex::kNoBucket) {
        probe.bucket = storage.index.prefetch_next_bucket(bucket);
        pending[pending_count++] = &probe;
      }
    };
    for (Probe& probe : std::span(probes_).first(count_)) {
      read_bucket(probe);
    }
    while (pending_count > 0) {
      for (Probe* probe : std::span(pending).first(std::exchange(pending_count, 0))) {
        read_bucket(*probe);
      }
    }
  }

  size_t get_count() const { return count_; }
  const Key& get_key(size_t index) const { return probes_[index].key; }
  uint32_t get_hash(size_t index) const { return probes_[index].hash; }

  // Returns the entry, expired or not, if probe_entries() found it and it is known to still exist.
  // Null does not prove that there is none.
  [[gnu::always_inline]] const Entry* peek_entry(size_t index) const {
    const Probe& probe = probes_[index];
    return probe.entry != nullptr && raw_table_.get_erase_count() == erase_count_ &&
                   Table<Key, Value>::has_key(*probe.entry, probe.key)
               ? probe.entry
               : nullptr;
  }

  // Equals Table::find_entry().
  [[gnu::always_inline]] Reference find_entry(size_t index, Tick now) {
    if (const Entry* entry = peek_entry(index); entry != nullptr && entry->deadline > now)
        [[likely]] {
      return {entry, probes_[index].slot};
    }
    return search_index(probes_[index], now);
  }

 private:
  // A probe yields the first entry that has the hash, which is nearly always that of the key.
  struct Probe {
    Key key;
    uint32_t hash;
    Slot slot;
    const HashIndex::Bucket* bucket;
    // Null, and `slot` is unspecified, if there is no entry.
    const Entry* entry;
  };

  [[gnu::noinline, gnu::flatten]] Reference search_index(const Probe& probe, Tick now) {
    return table_.find_entry(probe.key, probe.hash, now);
  }

  std::array<Probe, kMaxProbeCount> probes_;
  size_t count_ = 0;
  Table<Key, Value>& table_;
  const RawTable& raw_table_;
  KeyHasher hasher_;
  HashIndex::Locator locator_;
  uint64_t erase_count_;
};

}  // namespace zinnia
