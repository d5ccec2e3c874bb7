#include "state/state_store.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "state/raw_table.h"

namespace zinnia {
namespace {

constexpr int kMaxFreedPagesPerStep = 32;
constexpr size_t kMaxPrefetchedSectionCount = 64;
constexpr size_t kIndexBytesPerEntry = 16;

// However much is due, packets are served between two steps.
constexpr Duration kExpiryStepInterval = 50us;
// For each batch. Twice as many as free an entry for each of its packets.
constexpr int kMaxReclaimStepCount = 16;
constexpr uint64_t kInsertionsPerPeriod = uint64_t{1} << 20;

}  // namespace

StateStore::StateStore(PageAllocator& allocator, uint64_t hash_seed)
    : allocator_(allocator), hash_seed_(hash_seed) {}

StateStore::StateStore(PageAllocator& allocator, const StateStore& base)
    : state_loss_clock_(base.state_loss_clock_),
      state_loss_count_(base.state_loss_count_),
      feature_level_(base.feature_level_),
      allocator_(allocator),
      hash_seed_(base.hash_seed_),
      base_(&base) {}

StateStore::~StateStore() = default;

RawTable& StateStore::open_table(TableId id, size_t key_size, size_t entry_size) {
  register_function(id.function_id);
  std::unique_ptr<RawTable>& table = tables_[id];
  if (table == nullptr) {
    table = std::make_unique<RawTable>(allocator_, undo_log_, summary_, times_,
                                       KeyHasher(hash_seed_), id, key_size, entry_size);
    if (base_ != nullptr && base_->tables_.contains(id)) {
      table->set_base(*base_->tables_.at(id));
    }
    if (mirror_ != nullptr) {
      mirror_->open_table(id, key_size, entry_size);
    }
  }
  return *table;
}

void StateStore::register_function(uint64_t function_id) {
  if (function_ids_.insert(function_id).second && mirror_ != nullptr) {
    mirror_->register_function(function_id);
  }
}

const RawTable* StateStore::find_next_table(TableId id) const {
  const auto found = tables_.lower_bound(id);
  return found == tables_.end() ? nullptr : found->second.get();
}

void StateStore::drop_tables(uint64_t function_id) {
  if (mirror_ != nullptr) {
    mirror_->drop_tables(function_id);
  }
  function_ids_.erase(function_id);
  auto table = tables_.lower_bound({function_id, 0});
  while (table != tables_.end() && table->first.function_id == function_id) {
    table->second->mark_unused();
    if (undo_log_.is_recording()) {
      undo_log_.record_drop(std::move(table->second));
    } else {
      dropped_storage_.push_back(table->second->detach_storage());
    }
    table = tables_.erase(table);
  }
}

void StateStore::commit_changes(UndoLog::Mark mark) {
  for (const auto& table : undo_log_.commit(mark)) {
    dropped_storage_.push_back(table->detach_storage());
  }
}

void StateStore::undo_changes(UndoLog::Mark mark) {
  for (auto& table : undo_log_.undo(mark)) {
    const TableId id = table->get_id();
    register_function(id.function_id);
    table->mark_used();
    if (const auto replacement = std::exchange(tables_[id], std::move(table))) {
      replacement->mark_unused();
    }
  }
}

void StateStore::drop_all_tables() {
  for (const auto& [id, table] : tables_) {
    dropped_storage_.push_back(table->detach_storage());
  }
}

bool StateStore::run_maintenance() {
  for (int step = 0; step < kMaxFreedPagesPerStep && !dropped_storage_.empty(); ++step) {
    TableStorage& storage = *dropped_storage_.back();
    if (!storage.slots.free_last_page() && !storage.index.free_last_page()) {
      dropped_storage_.pop_back();
    }
  }
  return !dropped_storage_.empty();
}

bool StateStore::has_changes() const {
  return summary_.may_have_changes &&
         std::ranges::any_of(summary_.used_tables, &RawTable::has_changes);
}

void StateStore::write_changes(ByteVector& output) {
  if (!std::exchange(summary_.may_have_changes, false)) {
    return;
  }
  for (RawTable* table : summary_.used_tables) {
    if (table->has_changes()) {
      table->write_changes(output);
    }
  }
}

RawTable* StateStore::find_table(TableId id) const {
  // Unlike the nodes of the map, these can be loaded in parallel.
  if (const auto used = std::ranges::find(summary_.used_tables, id, &RawTable::get_id);
      used != summary_.used_tables.end()) {
    return *used;
  }
  const auto entry = tables_.find(id);
  return entry == tables_.end() ? nullptr : entry->second.get();
}

bool StateStore::validate_sections(Bytes sections, bool is_snapshot) const {
  for (ByteReader reader(sections); !reader.is_empty();) {
    const std::optional<TableSection> section = read_section(reader);
    if (!section ||
        (is_snapshot && (section->deletion_count != 0 || section->refreshed_deadline))) {
      return false;
    }
    const RawTable* table = find_table(section->table);
    if (table == nullptr ? !is_snapshot || function_ids_.contains(section->table.function_id)
                         : !table->is_valid_section(*section)) {
      return false;
    }
  }
  return true;
}

bool StateStore::apply_changes(Bytes changes) {
  const bool is_valid = validate_changes(changes);
  if (is_valid) {
    apply_valid_changes(changes);
  }
  return is_valid;
}

void StateStore::apply_valid_changes(Bytes changes) {
  if (mirror_ != nullptr) [[unlikely]] {
    mirror_->apply_valid_changes(changes);
    return;
  }
  const auto source = learning_ ? RawTable::Source::kLogWhileLearning : RawTable::Source::kLog;
  IndexUpdates updates;
  absl::InlinedVector<std::pair<RawTable*, TableSection>, kMaxPrefetchedSectionCount> sections;
  for (ByteReader reader(changes); !reader.is_empty(); sections.clear()) {
    for (size_t change_count = 0; !reader.is_empty() && change_count < RawTable::kApplyBatchSize &&
                                  sections.size() < kMaxPrefetchedSectionCount;) {
      const TableSection section = *read_section(reader);
      sections.emplace_back(find_table(section.table), section);
      change_count += section.get_length();
    }
    for (const auto& [table, section] : sections) {
      table->prefetch_section(section);
    }
    for (const auto& [table, section] : sections) {
      table->apply_prefetched_section(section, source, updates);
    }
  }
  updates.apply_updates();
}

bool StateStore::read_snapshot(SnapshotCursor& cursor, size_t max_bytes, ByteVector& output) const {
  if (cursor.end_slots.empty()) {
    for (const auto& [id, table] : tables_) {
      cursor.end_slots[id] = table->get_end_slot();
    }
  }
  auto table = tables_.lower_bound(cursor.table);
  const auto is_table_finished = [&] {
    return table->second->get_entry_count() == 0 ||
           (table->first == cursor.table ? cursor.slot : 0) >= cursor.end_slots[table->first];
  };
  const auto skip_finished_tables = [&] {
    while (table != tables_.end() && is_table_finished()) {
      ++table;
    }
    return table == tables_.end();
  };
  if (skip_finished_tables()) {
    return true;
  }
  if (table->first != cursor.table) {
    cursor.table = table->first;
    cursor.slot = 0;
  }
  const size_t max_count = (max_bytes - std::min(max_bytes, sizeof(SectionHeader))) /
                           (sizeof(Slot) + table->second->get_entry_size());
  cursor.slot = table->second->write_entries(cursor.slot, std::max<size_t>(max_count, 1), output);
  return skip_finished_tables();
}

void StateStore::begin_learning() {
  drop_all_tables();
  learning_ = true;
}

std::optional<size_t> StateStore::apply_snapshot(Bytes chunk) {
  if (!learning_ || !validate_sections(chunk, true)) {
    return std::nullopt;
  }
  size_t entry_count = 0;
  for (ByteReader reader(chunk); !reader.is_empty();) {
    const TableSection section = *read_section(reader);
    // The log has removed an unknown function already, or will add it and carry all its entries.
    if (RawTable* table = find_table(section.table)) {
      table->apply_section(section, RawTable::Source::kSnapshot);
    }
    entry_count += section.write_count;
  }
  return entry_count;
}

void StateStore::finish_learning() {
  learning_ = false;
  for (RawTable* table : summary_.used_tables) {
    table->finish_learning();
  }
}

void StateStore::set_mirror(Mirror* mirror) {
  mirror_ = mirror;
  if (mirror == nullptr) {
    return;
  }
  for (const uint64_t function_id : function_ids_) {
    mirror->register_function(function_id);
  }
  for (const auto& [id, table] : tables_) {
    mirror->open_table(id, table->get_key_size(), table->get_entry_size());
  }
}

void StateStore::take_tables(StateStore& source) {
  ZINNIA_CHECK(source.hash_seed_ == hash_seed_ && source.tables_.size() == tables_.size());
  for (const auto& [id, table] : source.tables_) {
    tables_.at(id)->take_entries(*table);
  }
}

void StateStore::set_times(Time clock, Time watermark) {
  if (times_.insertion_count >= kInsertionsPerPeriod) {
    times_.insertion_count = 0;
    const Time former_begin = std::exchange(period_begin_, clock);
    if (allocator_.is_over_capacity()) {
      min_watermark_ = former_begin;
    }
  }
  times_.clock = clock;
  times_.watermark = get_tick(std::min(clock, std::max(watermark, min_watermark_)));
  times_.reclaim_step_count = kMaxReclaimStepCount;
}

void StateStore::expire_entries(Time clock, Time watermark) {
  set_times(clock, watermark);
  // An expiry handler may add to summary_.used_tables.
  for (size_t index = 0; index < summary_.used_tables.size(); ++index) {
    RawTable* table = summary_.used_tables[index];
    if (table->get_next_expiry(times_.watermark) <= clock) {
      table->expire_entries();
      next_expiry_step_ = clock + kExpiryStepInterval;
    }
  }
  repay_sweep_debt();
}

void StateStore::repay_sweep_debt() {
  if (get_earliest_expiry() != Time::min()) {
    return;
  }
  // An expiry handler may add to summary_.used_tables.
  for (size_t index = 0; index < summary_.used_tables.size(); ++index) {
    while (summary_.used_tables[index]->is_sweep_behind()) {
      summary_.used_tables[index]->expire_entries();
    }
  }
}

bool StateStore::reclaim_flows(std::optional<uint64_t> function_id) {
  bool has_run = false;
  // An expiry handler may add to summary_.used_tables.
  for (size_t index = 0; index < summary_.used_tables.size(); ++index) {
    const TableId id = summary_.used_tables[index]->get_id();
    if (id.index < kFirstAuxiliaryTableIndex &&
        id.function_id == function_id.value_or(id.function_id)) {
      has_run |= summary_.used_tables[index]->reclaim_entries();
    }
  }
  return has_run;
}

Time StateStore::find_next_expiry(Tick watermark) const {
  Time next = kNever;
  for (const RawTable* table : summary_.used_tables) {
    next = std::min(next, table->get_next_expiry(watermark));
  }
  return next;
}

Time StateStore::update_earliest_expiry() const {
  const Time next = find_next_expiry(get_tick(kNever));
  if (!summary_.may_have_changes) {
    summary_.next_expiry = next;
  }
  return next;
}

Time StateStore::get_next_expiry(Time watermark) const {
  return std::max(watermark == kNever
                      ? get_earliest_expiry()
                      : find_next_expiry(get_tick(std::max(watermark, min_watermark_))),
                  next_expiry_step_);
}

size_t StateStore::get_entry_count() const {
  size_t count = 0;
  for (RawTable* table : summary_.used_tables) {
    count += table->get_entry_count();
  }
  return count;
}

size_t StateStore::get_flow_count() const {
  size_t count = 0;
  for (RawTable* table : summary_.used_tables) {
    count += table->get_id().index < kFirstAuxiliaryTableIndex ? table->get_own_entry_count() : 0;
  }
  return count;
}

size_t StateStore::get_charged_bytes() const {
  size_t bytes = 0;
  for (RawTable* table : summary_.used_tables) {
    if (table->get_id().index < kFirstAuxiliaryTableIndex) {
      bytes += table->get_own_entry_count() * (table->get_entry_size() + kIndexBytesPerEntry);
    }
  }
  return bytes;
}

size_t StateStore::get_memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [id, table] : tables_) {
    bytes += table->get_storage().get_memory_bytes();
  }
  for (const auto& storage : dropped_storage_) {
    bytes += storage->get_memory_bytes();
  }
  return bytes;
}

size_t StateStore::get_memory_bytes(uint64_t function_id) const {
  size_t bytes = 0;
  for (auto table = tables_.lower_bound({function_id, 0});
       table != tables_.end() && table->first.function_id == function_id; ++table) {
    bytes += table->second->get_storage().get_memory_bytes();
  }
  return bytes;
}

uint64_t StateStore::compute_digest() const {
  uint64_t digest = 0;
  const auto add_word = [&](uint64_t word) {
    digest = KeyHasher::multiply_and_fold(digest ^ word ^ 0x2545f4914f6cdd1d, 0x9e3779b97f4a7c15);
  };
  for (const auto& pair : tables_) {
    const RawTable& table = *pair.second;
    for (Slot cursor = 0; cursor != kNoSlot;) {
      cursor = table.scan_entries(cursor, kNoSlot, [&](Slot slot, const uint8_t* entry) {
        add_word(pair.first.function_id);
        add_word(uint64_t{pair.first.index} << 32 | slot);
        // Entry sizes are multiples of the deadline's size.
        for (size_t offset = 0; offset < table.get_entry_size(); offset += sizeof(Tick)) {
          add_word(load<uint32_t>(entry + offset));
        }
      });
    }
  }
  return digest;
}

void StateStore::list_hot_memory(WorkingSet& set) const {
  set.add_members(undo_log_, times_.insertion_count);
}

void StateStore::list_tables(uint64_t function_id, WorkingSet& set) const {
  for (const RawTable* table : summary_.used_tables) {
    if (table->get_id().function_id == function_id) {
      table->list_hot_memory(set);
    }
  }
}

void StateStore::prefetch_tables() const {
  for (const RawTable* table : summary_.used_tables) {
    table->prefetch_members();
  }
  for (const RawTable* table : summary_.used_tables) {
    table->prefetch_storage();
  }
  // Without a side effect, GCC would remove the calls of this function.
  asm volatile("");
}

}  // namespace zinnia
