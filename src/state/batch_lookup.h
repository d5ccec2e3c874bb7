#pragma once

#include <array>

#include "state/table.h"

namespace zinnia {

// At most kMaxProbeCount lookups in one table, whose cache misses overlap with each other and with
// the caller's work. Add the keys, call probe_entries() once, and then find each entry. The table
// may change after probe_entries(), but not before.
template <Plain Key, Plain Value>
class BatchLookup {
 public:
  using Entry = TableEntry<Key, Value>;
  using Reference = typename Table<Key, Value>::Reference;

  explicit BatchLookup(Table<Key, Value>& table) : table_(table) {}

  // Starts loading the key's bucket.
  [[gnu::always_inline]] void add_key(const Key& key) {
    const size_t index = count_++;
    const uint32_t hash = table_.compute_hash(key);
    keys_[index] = key;
    probes_[index].hash = hash;
    probes_[index].bucket = table_.table_.get_storage().index.prefetch_bucket(hash);
  }

  // Starts loading the entries.
  void probe_entries() {
    table_.table_.probe_entries(std::span(probes_).first(count_));
    erase_count_ = table_.table_.get_erase_count();
  }

  size_t get_count() const { return count_; }
  const Key& get_key(size_t index) const { return keys_[index]; }
  uint32_t get_hash(size_t index) const { return probes_[index].hash; }

  // Returns the entry, expired or not, if probe_entries() found it and it is known to still exist.
  // Null does not prove that there is none.
  const Entry* peek_entry(size_t index) const {
    const auto* entry = reinterpret_cast<const Entry*>(probes_[index].entry);
    return entry != nullptr && table_.table_.get_erase_count() == erase_count_ &&
                   Table<Key, Value>::has_key(*entry, keys_[index])
               ? entry
               : nullptr;
  }

  // Equals Table::find_entry().
  [[gnu::always_inline]] Reference find_entry(size_t index, Tick now) {
    if (const Entry* entry = peek_entry(index); entry != nullptr && entry->deadline > now)
        [[likely]] {
      return {entry, probes_[index].slot};
    }
    return table_.find_entry(keys_[index], probes_[index].hash, now);
  }

 private:
  Table<Key, Value>& table_;
  size_t count_ = 0;
  uint64_t erase_count_ = 0;
  std::array<Key, kMaxProbeCount> keys_;
  std::array<Probe, kMaxProbeCount> probes_;
};

}  // namespace zinnia
