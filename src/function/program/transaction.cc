#include "function/program/transaction.h"

namespace zinnia {
namespace {

// The sizes are known only at run time, and a library call costs more than these few words.
bool have_equal_words(const uint8_t* left, const uint8_t* right, size_t begin, size_t end) {
  uint64_t difference = 0;
  for (size_t offset = begin; offset < end; offset += 8) {
    difference |= load<uint64_t>(left + offset) ^ load<uint64_t>(right + offset);
  }
  return difference == 0;
}

void copy_words(uint8_t* destination, const uint8_t* source, size_t begin, size_t end) {
  for (size_t offset = begin; offset < end; offset += 8) {
    auto word = load<uint64_t>(source + offset);
    // Keeps the compiler from replacing the loop with a call.
    asm("" : "+r"(word));
    store(destination + offset, word);
  }
}

Transaction::Change find_change(const Transaction::Entry& entry) {
  using enum Transaction::Change;
  const RawTable& storage = *entry.table->get_storage();
  const uint8_t* bytes = entry.bytes.data();
  if (!entry.exists) {
    return entry.stored != nullptr ? kDeletion : kNone;
  }
  const bool is_unchanged = have_equal_words(
      bytes, entry.stored != nullptr ? entry.stored : ProgramTable::kZeroEntry.data(),
      storage.get_key_size(), storage.get_entry_size());
  if (entry.stored == nullptr) {
    return entry.table->is_array() && is_unchanged ? kNone : kInsertion;
  }
  if (!is_unchanged) {
    return kUpdate;
  }
  return entry.table->needs_refresh(storage.get_deadline(bytes)) ? kRefresh : kNone;
}

}  // namespace

Transaction::Entry* Transaction::open_entry(ProgramTable& table, const uint8_t* key, Bucket bucket,
                                            Tick now) {
  RawTable& storage = *table.get_storage();
  const size_t key_size = storage.get_key_size();
  Entry& entry = entries_[entry_count_];
  uint8_t* bytes = entry.bytes.data();
  table.encode_key(key, bucket, bytes);
  for (Entry& earlier : get_entries()) {
    if (earlier.table == &table && have_equal_words(earlier.bytes.data(), bytes, 0, key_size)) {
      return &earlier;
    }
  }
  if (entry_count_ == kMaxEntryCount) {
    return nullptr;
  }
  ++entry_count_;
  const TableStorage& memory = storage.get_storage();
  uint8_t* stored = nullptr;
  entry.hash = storage.get_hasher().compute_hash(bytes, key_size);
  entry.slot = memory.index.find_slot(entry.hash, [&](Slot candidate) {
    stored = memory.slots.get_entry(candidate);
    return have_equal_words(stored, bytes, 0, key_size);
  });
  if (entry.slot == kNoSlot && storage.has_base()) [[unlikely]] {
    entry.slot = storage.copy_base_entry(bytes, entry.hash);
    stored = entry.slot == kNoSlot ? nullptr : memory.slots.get_entry(entry.slot);
  }
  entry.erase_count = storage.get_erase_count();
  if (entry.slot == kNoSlot || (storage.get_deadline(stored) <= now &&
                                storage.expire_or_hide_slot(entry.slot, entry.hash, now))) {
    stored = nullptr;
  }
  copy_words(bytes, stored != nullptr ? stored : ProgramTable::kZeroEntry.data(), key_size,
             storage.get_entry_size());
  entry.table = &table;
  entry.stored = stored;
  entry.exists = stored != nullptr || table.is_array();
  return &entry;
}

size_t Transaction::find_changes() {
  size_t byte_count = 0;
  for (Entry& entry : get_entries()) {
    RawTable& storage = *entry.table->get_storage();
    // A limit may have reclaimed an overdue entry that this packet uses.
    if (entry.erase_count != storage.get_erase_count() && entry.slot != kNoSlot) [[unlikely]] {
      entry.slot = storage.find_slot(entry.bytes.data());
      entry.stored = entry.slot != kNoSlot ? entry.stored : nullptr;
    }
    entry.change = find_change(entry);
    if (entry.change == Change::kInsertion || entry.change == Change::kUpdate) {
      byte_count += storage.get_entry_size();
    }
  }
  return byte_count;
}

void Transaction::commit_changes() {
  for (Entry& entry : get_entries()) {
    if (entry.change == Change::kNone) {
      continue;
    }
    RawTable& storage = *entry.table->get_storage();
    const size_t size = storage.get_entry_size();
    const Tick deadline = entry.table->get_new_deadline();
    if (entry.change == Change::kDeletion) {
      storage.erase_slot(entry.slot, entry.hash);
      continue;
    }
    const bool has_slot = entry.slot != kNoSlot;
    const Slot slot = has_slot ? entry.slot : storage.insert_slot(entry.hash, deadline);
    // Invocation::admit_entry() keeps a table far below the last slot.
    ZINNIA_CHECK(slot != kNoSlot);
    uint8_t* stored =
        entry.stored != nullptr ? entry.stored : storage.get_storage().slots.get_entry(slot);
    if (entry.change == Change::kRefresh) {
      storage.prepare_refresh(slot, {stored, size}, deadline);
    } else {
      if (has_slot) {
        storage.prepare_update(slot, {stored, size}, deadline);
      }
      copy_words(stored, entry.bytes.data(), 0, size);
    }
    store(stored + size - sizeof(Tick), deadline);
  }
}

}  // namespace zinnia
