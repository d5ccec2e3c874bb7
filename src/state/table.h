#pragma once

#include <cstring>
#include <type_traits>
#include <utility>
#include <vector>

#include "state/raw_table.h"
#include "state/state_store.h"

namespace zinnia {

// The layout of an entry in memory, in the log and in snapshots.
template <Plain Key, Plain Value>
struct TableEntry {
  Key key;
  Value value;
  Tick deadline;
};

template <Plain Key, Plain Value>
class BatchLookup;

// A function's view of one replicated table. Every write reaches the backups and learners, and
// entries are deleted after their deadline, with no code in the function.
template <Plain Key, Plain Value>
class Table {
 public:
  using Entry = TableEntry<Key, Value>;
  static_assert(std::has_unique_object_representations_v<Entry>, "Entry must have no padding");
  static_assert(sizeof(Key) % 8 == 0 && sizeof(Entry) >= kMinEntrySize &&
                sizeof(Entry) < kPageSize);

  // An entry, valid until it is erased or the batch ends. False if there is no entry.
  struct Reference {
    const Entry* entry = nullptr;
    Slot slot = kNoSlot;

    explicit operator bool() const { return entry != nullptr; }
    const Entry* operator->() const { return entry; }
  };

  Table(StateStore& store, TableId id) : table_(store.open_table(id, sizeof(Key), sizeof(Entry))) {}

  // Includes expired entries that are not deleted yet. Like scans, it omits the foreign entries of
  // a bucket transfer.
  size_t get_entry_count() const { return table_.get_own_entry_count(); }

  uint32_t compute_hash(const Key& key) const {
    return table_.get_hasher().compute_hash(view_object(key).data(), sizeof(Key));
  }

  // An entry that has expired by `now` is reported as absent. It is erased, unless an earlier
  // packet may still refresh it. BatchLookup is faster for many keys.
  Reference find_entry(const Key& key, uint32_t hash, Tick now) {
    const Reference found = search_index(key, hash);
    if (found && found->deadline <= now && table_.expire_or_hide_slot(found.slot, hash, now)) {
      return {};
    }
    return found;
  }

  Tick get_extended_deadline(const Entry& entry) const {
    return table_.get_extended_deadline(view_object(entry).data());
  }

  // Ignores the deadline, so it changes nothing and may run on any replica.
  Reference find_stored_entry(const Key& key) const { return search_index(key, compute_hash(key)); }

  // The same, with one cache miss less if the entry is in `likely_slot`, a valid slot.
  Reference find_stored_entry(const Key& key, Slot likely_slot) const {
    const SlotArray& slots = table_.get_storage().slots;
    if (slots.has_metadata(likely_slot) && slots.is_occupied(likely_slot) &&
        has_key(*get_entry(likely_slot), key)) [[likely]] {
      return {get_entry(likely_slot), likely_slot};
    }
    return find_stored_entry(key);
  }
  // Starts loading what that reads.
  [[gnu::always_inline]] void prefetch_slot(Slot slot) const {
    const SlotArray& slots = table_.get_storage().slots;
    if (slots.has_metadata(slot) && !slots.is_page_empty(slot)) {
      __builtin_prefetch(&slots.get_group(slot));
      prefetch_entry(slots.get_entry(slot, sizeof(Entry)), sizeof(Entry));
    }
  }

  // Calls `handler(entry, now)` on the primary just before an expired entry is erased. The handler
  // may write any table but this one, and its writes join the same change set.
  template <typename Handler>
  void set_expiry_handler(Handler handler) {
    table_.set_expiry_handler([handler](const uint8_t* entry, Tick now) {
      handler(*reinterpret_cast<const Entry*>(entry), now);
    });
  }

  // `prefetcher(entries)` starts loading what the handler will read for a sweep's next entries.
  void set_expiry_prefetcher(RawTable::ExpiryPrefetcher prefetcher) {
    table_.set_expiry_prefetcher(std::move(prefetcher));
  }

  // Updates `reference`, the result of a lookup of `key`, or inserts an entry if that is false.
  Reference write_entry(Reference reference, const Key& key, const Value& value, Tick deadline) {
    if (!reference) {
      return insert_entry(key, compute_hash(key), value, deadline);
    }
    update_entry(reference, value, deadline);
    return reference;
  }

  // find_entry() must have reported `key` as absent. Returns false if the table holds 4 GiB.
  Reference insert_entry(const Key& key, uint32_t hash, const Value& value, Tick deadline) {
    // An invalid argument must fault before the index has a slot without a key.
    const Key key_copy = key;
    const Value value_copy = value;
    if (table_.has_hidden_entries()) [[unlikely]] {
      erase_hidden_entry(key_copy, hash);
    }
    const Slot slot = table_.insert_slot(hash, deadline);
    if (slot == kNoSlot) {
      return {};
    }
    Entry* entry = get_entry(slot);
    entry->key = key_copy;
    entry->value = value_copy;
    entry->deadline = deadline;
    return {entry, slot};
  }

  [[gnu::always_inline]] void update_entry(Reference reference, const Value& value, Tick deadline) {
    auto* entry = const_cast<Entry*>(reference.entry);
    table_.prepare_update(reference.slot, view_object(*entry), deadline);
    entry->value = value;
    entry->deadline = deadline;
  }

  // Equals update_entry(), but the log holds only the slot if `value` is unchanged.
  [[gnu::always_inline]] void refresh_entry(Reference reference, const Value& value,
                                            Tick deadline) {
    auto* entry = const_cast<Entry*>(reference.entry);
    if (std::memcmp(&entry->value, &value, sizeof(Value)) != 0) {
      update_entry(reference, value, deadline);
      return;
    }
    table_.prepare_refresh(reference.slot, view_object(*entry), deadline);
    entry->deadline = deadline;
  }

  void erase_entry(Reference reference) {
    table_.erase_slot(reference.slot, compute_hash(reference->key));
  }

  // For a table at a limit: deletes a bounded number of entries whose deadline the clock has
  // passed, although a waiting packet might refresh them. It invalidates references to such
  // entries. Returns false if further calls in this batch will do nothing.
  bool reclaim_entries() { return table_.reclaim_entries(); }

  // Calls `visit(entry)`, which must not change the table, for at most `max_count` entries from
  // `cursor` (0 at first) on. Returns the next cursor, or kNoSlot at the end.
  template <typename Visitor>
  Slot scan_entries(Slot cursor, size_t max_count, Visitor visit) const {
    return table_.scan_entries(cursor, max_count, [&](Slot, const uint8_t* entry) {
      if (!table_.is_foreign(entry)) {
        visit(*reinterpret_cast<const Entry*>(entry));
      }
    });
  }

  // The same, and then erases the entries for which `is_selected(entry)` has returned true.
  template <typename Predicate>
  Slot erase_entries_if(Slot cursor, size_t max_count, Predicate is_selected) {
    std::vector<Key> keys;
    const Slot next = scan_entries(cursor, max_count, [&](const Entry& entry) {
      if (is_selected(entry)) {
        keys.push_back(entry.key);
      }
    });
    for (const Key& key : keys) {
      erase_entry(find_stored_entry(key));
    }
    return next;
  }

  // What get_entry_count() reads of a table that has never had an entry.
  void list_count_memory(WorkingSet& set) const { set.add_range(&table_, 1); }
  void list_lookup_memory(WorkingSet& set) const { table_.list_lookup_memory(set); }

 private:
  friend class BatchLookup<Key, Value>;

  static bool has_key(const Entry& entry, const Key& key) {
    return std::memcmp(&entry.key, &key, sizeof(Key)) == 0;
  }

  Reference search_index(const Key& key, uint32_t hash) const {
    const Entry* entry = nullptr;
    const Slot slot = table_.get_storage().index.find_slot(hash, [&](Slot candidate) {
      entry = get_entry(candidate);
      return has_key(*entry, key);
    });
    if (slot != kNoSlot) {
      return {entry, slot};
    }
    const Slot copy =
        table_.has_base() ? table_.copy_base_entry(view_object(key).data(), hash) : kNoSlot;
    return copy == kNoSlot ? Reference() : Reference{get_entry(copy), copy};
  }

  [[gnu::noinline]] void erase_hidden_entry(const Key& key, uint32_t hash) {
    if (const Reference hidden = search_index(key, hash)) {
      table_.expire_slot(hidden.slot, hash, hidden->deadline);
    }
  }

  Entry* get_entry(Slot slot) const {
    return reinterpret_cast<Entry*>(table_.get_storage().slots.get_entry(slot, sizeof(Entry)));
  }

  RawTable& table_;
};

}  // namespace zinnia
