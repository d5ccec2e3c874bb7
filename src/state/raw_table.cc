#include "state/raw_table.h"

#include <array>
#include <cstring>
#include <utility>

namespace zinnia {
namespace {

constexpr Duration kSweepInterval = 1s;
// A sweep is spread over this time, because a burst of steps overloads a busy primary.
constexpr Duration kSweepDuration = kSweepInterval * 7 / 8;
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

// Calls `visit(index)` for each bit that is set.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_bits(uint64_t bits, Visitor visit) {
  for (; bits != 0; bits &= bits - 1) {
    visit(static_cast<uint32_t>(std::countr_zero(bits)));
  }
}

}  // namespace

RawTable::RawTable(PageAllocator& allocator, UndoLog& undo_log, TableSummary& summary,
                   ExpiryTimes& times, KeyHasher hasher, TableId id, size_t key_size,
                   size_t entry_size)
    : hasher_(hasher),
      storage_(std::make_unique<TableStorage>(allocator, entry_size)),
      id_(id),
      key_size_(key_size),
      entry_size_(entry_size),
      undo_log_(undo_log),
      summary_(summary),
      times_(times),
      allocator_(allocator) {}

[[gnu::flatten]] Slot RawTable::insert_slot(uint32_t hash, Tick deadline) {
  const Slot slot = storage_->slots.allocate_slot();
  if (slot != kNoSlot) {
    // Later insertions usually take the next slots.
    __builtin_prefetch(storage_->slots.get_entry(slot) + kWritePrefetchDistance);
    mark_used();
    undo_log_.record_slot(*this, slot, {});
    record_deadline(slot, deadline);
    mark_dirty(slot);
    sweep_debt_ += kInsertionDebt;
    ++times_.insertion_count;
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

Slot RawTable::find_slot(const uint8_t* key) const {
  return storage_->index.find_slot(hash_entry(key), [&](Slot candidate) {
    return have_equal_keys(storage_->slots.get_entry(candidate), key, key_size_);
  });
}

void RawTable::prefetch_keys(std::span<const uint8_t* const> keys) const {
  if (get_entry_count() == 0) {
    return;
  }
  std::array<uint32_t, kMaxPrefetchCount> buffer;
  const std::span hashes = std::span(buffer).first(keys.size());
  std::ranges::transform(keys, hashes.begin(), [&](const uint8_t* key) { return hash_entry(key); });
  storage_->index.prefetch_chains(hashes);
  for (const uint32_t hash : hashes) {
    if (const Slot slot = storage_->index.find_slot(hash, [](Slot) { return true; });
        slot != kNoSlot) {
      prefetch_entry(storage_->slots.get_entry(slot), entry_size_);
    }
  }
}

bool RawTable::write_entry(const uint8_t* entry) {
  Slot slot = find_slot(entry);
  if (slot != kNoSlot) {
    prepare_update(slot, {storage_->slots.get_entry(slot), entry_size_}, get_deadline(entry));
  } else if (slot = insert_slot(hash_entry(entry), get_deadline(entry)); slot == kNoSlot) {
    return false;
  }
  copy_entry(storage_->slots.get_entry(slot), entry, entry_size_);
  return true;
}

void RawTable::erase_key(const uint8_t* key) {
  if (const Slot slot = find_slot(key); slot != kNoSlot) {
    erase_slot(slot, hash_entry(key));
  }
}

void RawTable::expire_slot(Slot slot, uint32_t hash, Tick now) {
  if (expiry_handler_) {
    expiry_handler_(storage_->slots.get_entry(slot), now);
  }
  erase_slot(slot, hash);
}

bool RawTable::expire_or_hide_slot(Slot slot, uint32_t hash, Tick now) {
  const uint8_t* entry = storage_->slots.get_entry(slot);
  const Tick deadline = get_extended_deadline(entry);
  if (deadline > now) {
    // A sweep may have taken the extended deadline as a lower bound, and an update can precede it.
    record_deadline(slot, get_deadline(entry));
    summary_.next_expiry.reset();
    return false;
  }
  if (id_.index < kFirstAuxiliaryTableIndex && deadline > times_.watermark) {
    has_hidden_entries_ = true;
  } else {
    expire_slot(slot, hash, now);
  }
  return true;
}

void RawTable::write_header(size_t offset, size_t write_count, size_t deletion_count,
                            ByteVector& output, uint8_t version) const {
  store(&output[offset], SectionHeader{.version = version,
                                       .table_index = id_.index,
                                       .entry_size = static_cast<uint16_t>(entry_size_),
                                       .write_count = static_cast<uint32_t>(write_count),
                                       .deletion_count = static_cast<uint32_t>(deletion_count),
                                       .function_id = id_.function_id});
}

// Writes the slots and their entries as in a section, and returns the end of the output.
inline uint8_t* RawTable::copy_slots(SlotSet set, uint8_t* output) const {
  const uint8_t* entries = storage_->slots.get_entry(set.first_slot);
  visit_bits(set.bits, [&, entry_size = size_t{entry_size_}](uint32_t index) {
    store(output, set.first_slot + index);
    copy_entry(output + sizeof(Slot), entries + index * entry_size, entry_size);
    output += sizeof(Slot) + entry_size;
  });
  return output;
}

void RawTable::write_changes(ByteVector& output) {
  has_hidden_entries_ = false;
  sweep_debt_ = std::min(sweep_debt_, kMaxCarriedStepCount * get_step_credit());
  // First, so that a write or a deletion of the same slot prevails.
  write_refreshes(output);
  if (!dirty_slots_.empty()) {
    write_dirty_slots(output);
  }
}

// Takes one pass for each deadline, of which a turn has about one per timeout.
void RawTable::write_refreshes(ByteVector& output) {
  const SlotArray& slots = storage_->slots;
  std::erase_if(refreshes_,
                [&](const Refresh& refresh) { return !slots.is_occupied(refresh.slot); });
  // A refresh may have been repeated or undone.
  for (Refresh& refresh : refreshes_) {
    refresh.deadline = get_deadline(slots.get_entry(refresh.slot));
  }
  while (!refreshes_.empty()) {
    const size_t start = output.size();
    output.resize(start + sizeof(SectionHeader));
    const Tick deadline = refreshes_.front().deadline;
    append_object(output, deadline);
    const size_t slot_count = std::erase_if(refreshes_, [&](const Refresh& refresh) {
      if (refresh.deadline == deadline) {
        append_object(output, refresh.slot);
      }
      return refresh.deadline == deadline;
    });
    write_header(start, 0, 1 + slot_count, output, kRefreshSectionVersion);
  }
}

[[gnu::target("popcnt")]] void RawTable::write_dirty_slots(ByteVector& output) {
  const SlotArray& slots = storage_->slots;
  const size_t entry_size = entry_size_;
  for (const SlotSet& dirty : dirty_slots_) {
    __builtin_prefetch(&slots.get_group(dirty.first_slot));
  }
  size_t write_count = 0;
  size_t unique_count = 0;
  for (SlotSet& dirty : dirty_slots_) {
    SlotGroup& group = slots.get_group(dirty.first_slot);
    dirty.bits &= ~group.dirty;
    group.dirty |= dirty.bits;
    write_count += std::popcount(dirty.bits & group.occupied);
    unique_count += std::popcount(dirty.bits);
  }
  const size_t start = output.size();
  output.resize(start + sizeof(SectionHeader) + unique_count * sizeof(Slot) +
                write_count * entry_size);
  write_header(start, write_count, unique_count - write_count, output);
  uint8_t* write = output.data() + start + sizeof(SectionHeader);
  uint8_t* deletion = write + write_count * (sizeof(Slot) + entry_size);
  for (const SlotSet dirty : dirty_slots_) {
    SlotGroup& group = slots.get_group(dirty.first_slot);
    group.dirty = 0;
    if (const uint64_t written_bits = dirty.bits & group.occupied) {
      write = copy_slots({dirty.first_slot, written_bits}, write);
    }
    visit_bits(dirty.bits & ~group.occupied, [&](uint32_t index) {
      store(deletion, dirty.first_slot + index);
      deletion += sizeof(Slot);
    });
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
  IndexUpdates updates;
  prefetch_section(section);
  apply_prefetched_section(section, source, updates);
  updates.apply_updates();
}

void RawTable::apply_prefetched_section(const TableSection& section, Source source,
                                        IndexUpdates& updates) {
  mark_used();
  summary_.next_expiry.reset();
  for (size_t begin = 0; begin < section.get_length(); begin += kApplyBatchSize) {
    const size_t end = std::min(begin + kApplyBatchSize, section.get_length());
    if (begin != 0) {
      prefetch_range(section, begin, end);
    }
    section.refreshed_deadline ? apply_refreshes(section, begin, end, source)
                               : apply_range(section, begin, end, source, updates);
  }
}

void RawTable::apply_refreshes(const TableSection& section, size_t begin, size_t end,
                               Source source) {
  SlotArray& slots = storage_->slots;
  const Tick deadline = section.refreshed_deadline.value_or(0);
  for (size_t position = begin; position < end; ++position) {
    const Slot slot = section.get_slot(position);
    if (slots.is_occupied(slot)) {
      set_deadline(slot, deadline);
    } else if (source == Source::kLogWhileLearning) {
      std::vector<Tick>& deadlines = uncopied_deadlines_[get_page_number(slot)];
      deadlines.resize(kPageSize / entry_size_);
      deadlines[slot - get_first_slot(get_page_number(slot))] = deadline;
    }
  }
}

Tick RawTable::find_uncopied_deadline(Slot slot) const {
  const auto page = uncopied_deadlines_.find(get_page_number(slot));
  return page == uncopied_deadlines_.end() ? 0 : page->second[slot - get_first_slot(page->first)];
}

void RawTable::prefetch_range(const TableSection& section, size_t begin, size_t end) {
  SlotArray& slots = storage_->slots;
  for (size_t position = begin; position < end; ++position) {
    const Slot slot = section.get_slot(position);
    slots.prepare_slot(slot);
    __builtin_prefetch(&slots.get_group(slot));
    if (!slots.is_page_empty(slot)) {
      prefetch_entry(slots.get_entry(slot), entry_size_);
    }
  }
}

// The index is never searched by key here, so a key may be in two slots meanwhile.
[[gnu::flatten]] void RawTable::apply_range(const TableSection& section, size_t begin, size_t end,
                                            Source source, IndexUpdates& updates) {
  SlotArray& slots = storage_->slots;
  const auto queue_update = [&](Slot slot, const uint8_t* entry, bool is_insertion) {
    updates.add_update(storage_->index, hash_entry(entry), slot, is_insertion);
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
    if (const Tick deadline = source == Source::kSnapshot ? find_uncopied_deadline(slot) : 0) {
      set_deadline(slot, deadline);
    }
  }
}

// Returns a bit for each expired slot of the group, and sets the group's bound to the earliest of
// the other deadlines.
uint64_t RawTable::find_expired_slots(Slot first_slot, Tick now) {
  SlotGroup& group = storage_->slots.get_group(first_slot);
  const uint8_t* entries = storage_->slots.get_entry(first_slot);
  visit_bits(group.occupied, [&](uint32_t index) __attribute__((always_inline)) {
    __builtin_prefetch(entries + index * entry_size_);
  });
  uint64_t expired_bits = 0;
  Tick earliest = kNoDeadline;
  visit_bits(group.occupied, [&](uint32_t index) {
    const Tick deadline = get_deadline(entries + index * entry_size_);
    const auto is_expired = static_cast<uint32_t>(deadline <= now);
    expired_bits |= uint64_t{is_expired} << index;
    earliest = std::min(earliest, deadline | -is_expired);
  });
  visit_bits(expired_bits, [&](uint32_t index) {
    const uint8_t* entry = entries + index * entry_size_;
    if (const Tick deadline = is_foreign(entry) ? now + 1 : get_extended_deadline(entry);
        deadline > now) [[unlikely]] {
      expired_bits &= ~(uint64_t{1} << index);
      earliest = std::min(earliest, deadline);
    }
  });
  group.earliest_deadline = earliest;
  return expired_bits;
}

void RawTable::expire_slots(std::span<const SlotSet> sets, Tick now) {
  SlotArray& slots = storage_->slots;
  std::array<uint32_t, HashIndex::kMaxPrefetchCount> hashes;
  static_assert(kMaxDeletionsPerStep + kSlotsPerGroup <= hashes.size());
  std::array<const uint8_t*, hashes.size()> expired_entries;
  size_t count = 0;
  for (const SlotSet set : sets) {
    const uint8_t* entries = slots.get_entry(set.first_slot);
    visit_bits(set.bits, [&](uint32_t index) {
      expired_entries[count] = entries + index * entry_size_;
      hashes[count] = hash_entry(expired_entries[count]);
      ++count;
    });
  }
  storage_->index.prefetch_chains(std::span(hashes).first(count));
  if (count != 0 && expiry_prefetcher_) {
    expiry_prefetcher_(std::span(expired_entries).first(std::min(count, kMaxHandledEntryCount)));
  }
  const uint32_t* hash = hashes.data();
  for (const SlotSet set : sets) {
    if (expiry_handler_) {
      visit_bits(set.bits,
                 [&](uint32_t index) { expire_slot(set.first_slot + index, *hash++, now); });
      continue;
    }
    // Equals erase_slot() for each slot.
    const uint32_t* first_hash = hash;
    visit_bits(set.bits, [&](uint32_t index) {
      storage_->index.erase_slot(*hash++, set.first_slot + index);
    });
    const auto slot_count = static_cast<uint32_t>(hash - first_hash);
    if (uint8_t* writes =
            undo_log_.record_slots(*this, slot_count * (sizeof(Slot) + entry_size_))) {
      copy_slots(set, writes);
    }
    slots.release_slots(set.first_slot, set.bits, slot_count);
    erase_count_ += slot_count;
    summary_.record_change();
    dirty_slots_.push_back(set);
  }
}

void RawTable::expire_entries() { run_sweep_step(times_.watermark); }

bool RawTable::reclaim_entries() {
  const Tick now = get_tick(times_.clock);
  if (times_.reclaim_step_count == 0 || get_next_expiry(now) == kNever) {
    return false;
  }
  --times_.reclaim_step_count;
  run_sweep_step(now);
  return true;
}

void RawTable::run_sweep_step(Tick now) {
  const Time clock = times_.clock;
  summary_.next_expiry.reset();
  if (sweep_cursor_ == kNoSlot) {
    sweep_debt_ = 0;
    sweep_cursor_ = 0;
    earliest_deadline_ = kNoDeadline;
    next_sweep_ = get_tick(get_tick_time(times_.watermark) + kSweepInterval) + 1;
    previous_step_count_ = std::exchange(step_count_, 0);
  }
  ++step_count_;
  next_step_ = clock + std::min(kSweepDuration / std::max(step_count_, previous_step_count_),
                                kMaxStepInterval);
  SlotArray& slots = storage_->slots;
  std::array<SlotSet, kMaxGroupsPerStep / kGroupReadCost> expired;
  size_t set_count = 0;
  size_t count = 0;
  const size_t max_count = get_step_size();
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
      if (const uint64_t bits = find_expired_slots(slot, now)) {
        expired[set_count++] = {slot, bits};
        count += std::popcount(bits);
      }
      budget -= kGroupReadCost;
    }
    record_deadline(slot, slots.get_group(slot).earliest_deadline);
    sweep_cursor_ = slots.get_next_group(slot);
  }
  if (sweep_cursor_ >= slots.get_end_slot()) {
    sweep_cursor_ = kNoSlot;
  }
  // The last group may have more than doubled the step.
  sweep_debt_ -= std::min(sweep_debt_, kDeletionCredit * std::max(count, max_count));
  expire_slots(std::span(expired).first(set_count), now);
}

Time RawTable::get_next_expiry(Tick watermark) const {
  if (get_entry_count() == 0) {
    return kNever;
  }
  if (sweep_cursor_ != kNoSlot) {
    return is_sweep_behind() ? Time::min() : next_step_;
  }
  const Tick start = std::max(next_sweep_, earliest_deadline_);
  return start > watermark ? kNever : get_tick_time(start);
}

void RawTable::set_base(const RawTable& base) {
  mark_used();
  base_ = &base;
  uncopied_count_ = base.get_own_entry_count();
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
  summary_.next_expiry.reset();
  dirty_slots_.clear();
  refreshes_.clear();
  uncopied_deadlines_.clear();
  earliest_deadline_ = kNoDeadline;
  sweep_cursor_ = kNoSlot;
  return std::exchange(storage_, std::make_unique<TableStorage>(allocator_, entry_size_));
}

void RawTable::take_entries(RawTable& source) {
  ZINNIA_CHECK(get_entry_count() == 0 && source.entry_size_ == entry_size_);
  if (source.is_used_) {
    mark_used();
    summary_.next_expiry.reset();
    earliest_deadline_ = source.earliest_deadline_;
    storage_ = source.detach_storage();
    storage_->slots.set_allocator(allocator_);
    storage_->index.set_allocator(allocator_);
  }
}

void RawTable::list_lookup_memory(WorkingSet& set) const {
  if (get_entry_count() != 0) {
    set.add_members(is_used_, base_);
    storage_->list_hot_memory(set);
  }
}

void RawTable::list_hot_memory(WorkingSet& set) const {
  list_lookup_memory(set);
  set.add_members(id_, next_step_);
  set.add_storage(dirty_slots_);
}

}  // namespace zinnia
