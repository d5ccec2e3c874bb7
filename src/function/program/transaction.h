#pragma once

#include <array>
#include <span>

#include "function/program/program_table.h"

namespace zinnia {

// The entries that one packet has used. The program sees only these copies, so it holds no address
// in a table, and a trap leaves nothing to undo.
class Transaction {
 public:
  static constexpr size_t kMaxEntryCount = 32;

  enum class Change : uint8_t { kNone, kInsertion, kUpdate, kRefresh, kDeletion };

  struct Entry {
    uint8_t* get_value() { return bytes.data() + table->get_storage()->get_key_size(); }
    // The effect on the entry count of a hash map.
    int get_count_change() const {
      return static_cast<int>(exists) - static_cast<int>(stored != nullptr);
    }

    ProgramTable* table;
    // Null if the table has no visible entry with the key. It may have a hidden one in `slot`.
    uint8_t* stored;
    Slot slot;
    uint32_t hash;
    // Of the table. `stored` and `slot` are valid while it is unchanged.
    uint64_t erase_count;
    bool exists;
    Change change;
    alignas(8) std::array<uint8_t, ProgramTable::kMaxEntrySize> bytes;
  };

  std::span<Entry> get_entries() { return std::span(entries_).first(entry_count_); }
  size_t get_index(const Entry& entry) const { return &entry - entries_.data(); }
  void clear_entries() { entry_count_ = 0; }

  // Returns null if that would exceed kMaxEntryCount. Entries that have expired by `now` are
  // absent.
  Entry* open_entry(ProgramTable& table, const uint8_t* key, Bucket bucket, Tick now);

  // Sets each Entry::change. Returns the size of the entries that the log will hold.
  size_t find_changes();
  // Follows find_changes(), and writes through the calls that Table uses.
  void commit_changes();

 private:
  size_t entry_count_ = 0;
  // The last element holds only the key of a lookup beyond the limit.
  std::array<Entry, kMaxEntryCount + 1> entries_;
};

}  // namespace zinnia
