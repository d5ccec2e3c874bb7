#include "state/raw_table.h"

#include <array>
#include <cstring>
#include <utility>

namespace zinnia {
namespace {

// Cache misses of this many changes overlap.
constexpr size_t kApplyBatchSize = 128;

constexpr Duration kSweepInterval = 1s;
// A sweep is spread over this time, because a burst of steps overloads a busy primary.
constexpr Duration kSweepDuration = kSweepInterval * 3 / 4;
constexpr Duration kMaxStepInterval = 1ms;
// Reading a group's entries costs about as much as skipping this many groups.
constexpr int kGroupReadCost = 32;

// Entry sizes are known only at run time, and a call to memcpy costs more than these few moves.
void copy_entry(uint8_t* destination, const uint8_t* source, size_t size) {
  std::memcpy(destination, source, kMinEntrySize);
  for (size_t offset = kMinEntrySize; offset + kMinEntrySize < size; offset += kMinEntrySize) {
    std::memcpy(destination + offset, source + offset, kMinEntrySize);
  }
  std::memcpy(destination + size - kMinEntrySize, source + size - kMinEntrySize, kMinEntrySize);
}

bool have_equal_keys(const uint8_t* left, const uint8_t* right, size_t key_size) {
  uint64_t difference = 0;
  for (size_t offset = 0; offset < key_size; offset += sizeof(uint64_t)) {
    difference |= load<uint64_t>(left + offset) ^ load<uint64_t>(right + offset);
  }
  return difference == 0;
}

}  // namespace

RawTable::RawTable(PageAllocator& allocator, UndoLog& undo_log, std::vector<RawTable*>& used_tables,
                   KeyHasher hasher, TableId id, size_t key_size, size_t entry_size)
    : allocator_(allocator),
      undo_log_(undo_log),
      used_tables_(used_tables),
      hasher_(hasher),
      id_(id),
      key_size_(key_size),
      entry_size_(entry_size),
      storage_(std::make_unique<TableStorage>(allocator, entry_size)) {}

[[gnu::flatten]] Slot RawTable::insert_slot(uint32_t hash, Tick deadline) {
  const Slot slot = storage_->slots.allocate_slot();
  if (slot != kNoSlot) {
    mark_used();
    undo_log_.record_slot(*this, slot, {});
    record_deadline(slot, deadline);
    mark_dirty(slot);
    sweep_debt_ += kInsertionDebt;
    storage_->index.insert_slot(hash, slot);
  }
  return slot;
}

void RawTable::erase_slot(Slot slot, uint32_t hash) {
  undo_log_.record_slot(*this, slot, {storage_->slots.get_entry(slot), entry_size_});
  storage_->index.erase_slot(hash, slot);
  storage_->slots.release_slot(slot);
  ++erase_count_;
  mark_dirty(slot);
}

void RawTable::expire_slot(Slot slot, uint32_t hash, Tick now) {
  if (expiry_handler_) {
    expiry_handler_(storage_->slots.get_entry(slot), now);
  }
  erase_slot(slot, hash);
}

void RawTable::write_header(size_t offset, size_t write_count, size_t deletion_count,
                            ByteVector& output) const {
  store(&output[offset], SectionHeader{.table_index = id_.index,
                                       .entry_size = static_cast<uint16_t>(entry_size_),
                                       .write_count = static_cast<uint32_t>(write_count),
                                       .deletion_count = static_cast<uint32_t>(deletion_count),
                                       .function_id = id_.function_id});
}

void RawTable::write_changes(ByteVector& output) {
  const SlotArray& slots = storage_->slots;
  const size_t entry_size = entry_size_;
  size_t write_count = 0;
  size_t unique_count = 0;
  for (DirtySlot dirty : dirty_slots_) {
    const uint64_t new_bit = get_slot_bit(dirty.slot) & ~dirty.group->dirty;
    dirty.group->dirty |= new_bit;
    dirty.is_occupied = (dirty.group->occupied & new_bit) != 0 ? 1 : 0;
    write_count += dirty.is_occupied;
    dirty_slots_[unique_count] = dirty;
    unique_count += new_bit != 0 ? 1 : 0;
  }
  const size_t start = output.size();
  output.resize(start + sizeof(SectionHeader) + unique_count * sizeof(Slot) +
                write_count * entry_size);
  write_header(start, write_count, unique_count - write_count, output);
  uint8_t* write = output.data() + start + sizeof(SectionHeader);
  uint8_t* deletion = write + write_count * (sizeof(Slot) + entry_size);
  for (const DirtySlot dirty : std::span(dirty_slots_).first(unique_count)) {
    dirty.group->dirty = 0;
    if (dirty.is_occupied != 0) {
      copy_entry(write + sizeof(Slot), slots.get_entry(dirty.slot, entry_size), entry_size);
      store(write, dirty.slot);
      write += sizeof(Slot) + entry_size;
    } else {
      store(deletion, dirty.slot);
      deletion += sizeof(Slot);
    }
  }
  dirty_slots_.clear();
}

Slot RawTable::write_entries(Slot cursor, size_t max_count, ByteVector& output) const {
  max_count = std::min({max_count, get_entry_count(), size_t{kMaxGroupsPerStep} * kSlotsPerGroup});
  const size_t start = output.size();
  const size_t entry_size = entry_size_;
  const size_t stride = sizeof(Slot) + entry_size;
  output.resize(start + sizeof(SectionHeader) + max_count * stride);
  uint8_t* const writes = output.data() + start + sizeof(SectionHeader);
  size_t count = 0;
  cursor = scan_entries(cursor, max_count, [&](Slot slot, const uint8_t* entry) {
    store(writes + count * stride, slot);
    copy_entry(writes + count * stride + sizeof(Slot), entry, entry_size);
    ++count;
  });
  write_header(start, count, 0, output);
  output.resize(count == 0 ? start : start + sizeof(SectionHeader) + count * stride);
  return cursor;
}

bool RawTable::is_valid_section(const TableSection& section) const {
  bool valid = section.entry_size == entry_size_;
  for (size_t position = 0; valid && position < section.get_length(); ++position) {
    valid = storage_->slots.is_valid_slot(section.get_slot(position));
  }
  return valid;
}

void RawTable::apply_section(const TableSection& section, Source source) {
  mark_used();
  for (size_t begin = 0; begin < section.get_length(); begin += kApplyBatchSize) {
    apply_range(section, begin, std::min(begin + kApplyBatchSize, section.get_length()), source);
  }
}

// Three passes, each of which prefetches for the next: locate the entries, change them, and update
// the index. The index is never searched by key here, so a key may be in two slots meanwhile.
void RawTable::apply_range(const TableSection& section, size_t begin, size_t end, Source source) {
  SlotArray& slots = storage_->slots;
  HashIndex& index = storage_->index;
  for (size_t position = begin; position < end; ++position) {
    const Slot slot = section.get_slot(position);
    slots.prepare_slot(slot);
    __builtin_prefetch(&slots.get_group(slot));
    if (!slots.is_page_empty(slot)) {
      prefetch_entry(slots.get_entry(slot), entry_size_);
    }
  }

  struct IndexUpdate {
    uint32_t hash;
    Slot slot;
    bool is_insertion;
  };
  std::array<IndexUpdate, 2 * kApplyBatchSize> updates;
  size_t update_count = 0;
  const HashIndex::Locator locator = index.get_locator();
  const auto queue_update = [&](Slot slot, const uint8_t* entry, bool is_insertion) {
    const uint32_t hash = hash_entry(entry);
    locator.prefetch_bucket(hash);
    updates[update_count++] = {hash, slot, is_insertion};
  };
  for (size_t position = begin; position < end; ++position) {
    const Slot slot = section.get_slot(position);
    const uint8_t* entry = section.get_entry(position);
    SlotGroup& group = slots.get_group(slot);
    if (source == Source::kLogWhileLearning) {
      group.touched |= get_slot_bit(slot);
    } else if (source == Source::kSnapshot && (group.touched & get_slot_bit(slot)) != 0) {
      continue;
    }
    const bool was_occupied = slots.is_occupied(slot);
    if (entry == nullptr) {
      if (was_occupied) {
        queue_update(slot, slots.get_entry(slot), false);
        slots.release_slot(slot);
      }
      continue;
    }
    if (!was_occupied) {
      slots.occupy_slot(slot);
      queue_update(slot, entry, true);
    } else if (!have_equal_keys(slots.get_entry(slot), entry, key_size_)) {
      queue_update(slot, slots.get_entry(slot), false);
      queue_update(slot, entry, true);
    }
    copy_entry(slots.get_entry(slot), entry, entry_size_);
    record_deadline(slot, get_deadline(entry));
  }

  for (const IndexUpdate& update : std::span(updates).first(update_count)) {
    if (update.is_insertion) {
      index.insert_slot(update.hash, update.slot);
    } else {
      index.erase_slot(update.hash, update.slot);
    }
  }
}

// Stores the group's expired slots in `expired`, returns their count, and sets the group's bound to
// the earliest of the other deadlines.
size_t RawTable::collect_expired(Slot first_slot, Tick now, Slot* expired) {
  SlotGroup& group = storage_->slots.get_group(first_slot);
  const uint8_t* entries = storage_->slots.get_entry(first_slot);
  size_t count = 0;
  Tick earliest = kNoDeadline;
  for (uint64_t bits = group.occupied; bits != 0; bits &= bits - 1) {
    const uint32_t offset = std::countr_zero(bits);
    const Tick deadline = get_deadline(entries + offset * entry_size_);
    const auto is_expired = static_cast<uint32_t>(deadline <= now);
    expired[count] = first_slot + offset;
    count += is_expired;
    earliest = std::min(earliest, deadline | -is_expired);
  }
  group.earliest_deadline = earliest;
  return count;
}

void RawTable::expire_entries(Time clock) {
  if (sweep_cursor_ == kNoSlot) {
    sweep_debt_ = 0;
    sweep_cursor_ = 0;
    earliest_deadline_ = kNoDeadline;
    next_sweep_ = clock + kSweepInterval;
    previous_step_count_ = std::exchange(step_count_, 0);
  }
  ++step_count_;
  next_step_ = clock + std::min(kSweepDuration / std::max(step_count_, previous_step_count_),
                                kMaxStepInterval);
  SlotArray& slots = storage_->slots;
  const Tick now = get_tick(clock);
  std::array<Slot, kMaxDeletionsPerStep + kSlotsPerGroup> expired;
  size_t count = 0;
  const size_t max_count = get_step_size();
  sweep_debt_ -= std::min(sweep_debt_, get_step_credit());
  for (int budget = kMaxGroupsPerStep;
       budget > 0 && count < max_count && sweep_cursor_ < slots.get_end_slot(); --budget) {
    const Slot slot = sweep_cursor_;
    const uint32_t page_number = get_page_number(slot);
    const bool is_page_start = slot == get_first_slot(page_number);
    Tick& page_deadline = slots.get_page_deadline(slot);
    if (slots.is_page_empty(slot) || (is_page_start && page_deadline > now)) {
      earliest_deadline_ = std::min(earliest_deadline_, page_deadline);
      sweep_cursor_ = get_first_slot(page_number + 1);
      continue;
    }
    if (is_page_start) {
      // The page's groups and concurrent writes lower it again.
      page_deadline = kNoDeadline;
    }
    if (slots.get_group(slot).earliest_deadline <= now) {
      count += collect_expired(slot, now, &expired[count]);
      budget -= kGroupReadCost;
    }
    record_deadline(slot, slots.get_group(slot).earliest_deadline);
    sweep_cursor_ = slots.get_next_group(slot);
  }
  if (sweep_cursor_ >= slots.get_end_slot()) {
    sweep_cursor_ = kNoSlot;
  }

  std::array<uint32_t, expired.size()> hashes;
  const HashIndex::Locator locator = storage_->index.get_locator();
  for (size_t position = 0; position < count; ++position) {
    hashes[position] = hash_entry(slots.get_entry(expired[position]));
    locator.prefetch_bucket(hashes[position]);
  }
  for (size_t position = 0; position < count; ++position) {
    expire_slot(expired[position], hashes[position], now);
  }
}

Time RawTable::get_next_expiry() const {
  if (get_entry_count() == 0) {
    return kNever;
  }
  return sweep_cursor_ != kNoSlot ? next_step_
                                  : std::max(next_sweep_, get_tick_time(earliest_deadline_));
}

void RawTable::set_base(const RawTable& base) {
  mark_used();
  base_ = &base;
  uncopied_count_ = base.get_entry_count();
}

Slot RawTable::copy_base_entry(const uint8_t* key, uint32_t hash) {
  const TableStorage& base = base_->get_storage();
  const Slot base_slot = base.index.find_slot(hash, [&](Slot candidate) {
    return have_equal_keys(base.slots.get_entry(candidate), key, key_size_);
  });
  if (base_slot == kNoSlot || std::ranges::count(copied_base_slots_, base_slot) > 0) {
    return kNoSlot;
  }
  copied_base_slots_.push_back(base_slot);
  --uncopied_count_;
  const uint8_t* entry = base.slots.get_entry(base_slot);
  const Slot slot = insert_slot(hash, get_deadline(entry));
  copy_entry(storage_->slots.get_entry(slot), entry, entry_size_);
  return slot;
}

std::unique_ptr<TableStorage> RawTable::detach_storage() {
  dirty_slots_.clear();
  earliest_deadline_ = kNoDeadline;
  sweep_cursor_ = kNoSlot;
  return std::exchange(storage_, std::make_unique<TableStorage>(allocator_, entry_size_));
}

void RawTable::list_hot_memory(WorkingSet& set) const {
  set.add_owned(storage_);
  set.add_storage(dirty_slots_);
}

}  // namespace zinnia
