#include "function/sharding/entry_copier.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "function/function.h"
#include "function/reassembler.h"
#include "function/timeout_raises.h"

namespace zinnia {
namespace {

// No table has this ID. Its count is nonzero once a scan has met a steering exception, of which
// a successor would not know.
constexpr TableId kExceptionFlagId = {0, UINT8_MAX};
// The hardware does not prefetch across the end of a 4 KiB page.
constexpr size_t kScanPrefetchDistance = 1024;
// The cache misses of this many erasures overlap.
constexpr size_t kErasureBatchSize = 64;
constexpr size_t kOutdatedEntriesPerStep = 256;
constexpr Duration kOutdatedStepInterval = 250us;

const uint8_t* get_entry(const RawTable& table, Slot slot) {
  return table.get_storage().slots.get_entry(slot);
}

template <typename Appender>
void append_copy_record(TableId table, CopiedEntryHeader::Kind kind, ByteVector& output,
                        Appender append_body) {
  const size_t body_offset = output.size() + sizeof(CopiedEntryHeader);
  output.resize(body_offset);
  append_body();
  store(&output[body_offset - sizeof(CopiedEntryHeader)],
        CopiedEntryHeader{table.function_id, table.index, kind,
                          static_cast<uint16_t>(output.size() - body_offset)});
}

struct SlotWrite {
  Slot slot;
  // The entry before the write, or null if the slot was free.
  const uint8_t* former;
};

struct TableWrites {
  const RawTable* table;
  std::vector<SlotWrite> writes;
};

bool is_scanned(const EntryCopier::Cursor* scan, TableId table, Slot slot) {
  return scan == nullptr || std::pair(table, slot) < std::pair(scan->table, scan->slot);
}

// Returns the writes since `mark` to the slots that `scan` has passed, the latest first.
std::vector<TableWrites> list_writes(const UndoLog& log, UndoLog::Mark mark,
                                     const EntryCopier::Cursor* scan) {
  std::vector<TableWrites> tables;
  log.visit_slots(mark, [&](const RawTable& table, Slot slot, const uint8_t* former) {
    if (!is_scanned(scan, table.get_id(), slot)) {
      return;
    }
    auto entry = std::ranges::find(tables, &table, &TableWrites::table);
    if (entry == tables.end()) {
      entry = tables.insert(entry, {&table, {}});
    }
    entry->writes.push_back({slot, former});
    __builtin_prefetch(&table.get_storage().slots.get_group(slot));
  });
  std::ranges::sort(tables, {}, [](const TableWrites& entry) { return entry.table->get_id(); });
  return tables;
}

// Visits the earliest write to each slot.
template <typename Visitor>
void visit_first_writes(const TableWrites& table_writes, Visitor visit) {
  const SlotArray& slots = table_writes.table->get_storage().slots;
  for (const SlotWrite& write : std::views::reverse(table_writes.writes)) {
    uint64_t& visited_bits = slots.get_group(write.slot).dirty;
    if ((visited_bits & get_slot_bit(write.slot)) == 0) {
      visited_bits |= get_slot_bit(write.slot);
      visit(write);
    }
  }
  for (const SlotWrite& write : table_writes.writes) {
    slots.get_group(write.slot).dirty = 0;
  }
}

}  // namespace

void EntryCopier::configure(std::vector<std::pair<uint64_t, Function*>> functions,
                            TableOwner& reassembler, const Shard* shard) {
  functions_ = std::move(functions);
  reassembler_ = &reassembler;
  shard_ = shard;
  set_transferring(is_transferring_ && shard != nullptr);
  if (shard == nullptr) {
    publish_counts();
    is_outdated_ = false;
    outdated_cursor_.reset();
  }
}

void EntryCopier::set_transferring(bool is_transferring) {
  is_transferring_ = is_transferring;
  residue_index_ = 0;
  residue_cursor_ = 0;
  if (!is_transferring) {
    store_.set_foreign_filter(nullptr);
    return;
  }
  store_.set_foreign_filter(
      [this](TableId table, const uint8_t* entry) { return is_entry_foreign(table, entry); });
}

bool EntryCopier::is_entry_foreign(TableId table, const uint8_t* entry) const {
  return shard_ != nullptr && is_foreign(get_table_scopes(table).get_scope(entry));
}

EntryCopier::TableScopes EntryCopier::get_table_scopes(TableId table) const {
  const auto function =
      std::ranges::find(functions_, table.function_id, &std::pair<uint64_t, Function*>::first);
  if (function != functions_.end()) {
    return {
        function->second, table.index, {shard_->get_steering(), {functions_.begin(), function}}};
  }
  return {table.function_id == Reassembler::kTableOwnerId ? reassembler_ : nullptr,
          table.index,
          {shard_->get_steering(), {}}};
}

template <typename Visitor>
RawTable* EntryCopier::scan_entries(Cursor& cursor, size_t max_count, Visitor visit) const {
  const RawTable* next = store_.find_next_table(cursor.table);
  if (next == nullptr) {
    return nullptr;
  }
  RawTable& table = *store_.find_table(next->get_id());
  const TableScopes scopes = get_table_scopes(table.get_id());
  cursor.slot = table.scan_entries(table.get_id() == cursor.table ? cursor.slot : 0, max_count,
                                   [&](Slot slot, const uint8_t* entry) {
                                     __builtin_prefetch(entry + kScanPrefetchDistance);
                                     visit(table, scopes, slot, entry);
                                   });
  cursor.table = table.get_id();
  if (cursor.slot == kNoSlot) {
    // No table has the highest index.
    ++cursor.table.index;
    cursor.slot = 0;
  }
  return &table;
}

EntryScope EntryCopier::copy_entry(const BucketSet& buckets, const RawTable& table,
                                   const TableScopes& scopes, const uint8_t* entry,
                                   ByteVector& output) {
  const EntryScope scope = scopes.get_scope(entry);
  if (scope.paired_bucket != scope.bucket &&
      buckets[scope.paired_bucket] != buckets[scope.bucket] &&
      steering_exceptions_.size() <= kMaxSteeringExceptionCount) {
    steering_exceptions_[scope.subscriber] = scope.paired_bucket;
    has_new_exception_ = true;
  }
  if (scope.is_in(buckets) || scope.bucket == kCommonScope.bucket) {
    const Tick extended_deadline = table.get_extended_deadline(entry);
    const bool is_extended = extended_deadline != table.get_deadline(entry);
    const Kind kind = is_extended ? Kind::kExtendedEntry : Kind::kEntry;
    append_copy_record(table.get_id(), kind, output, [&] {
      append_bytes(output, Bytes(entry, table.get_entry_size()));
      scopes.owner->append_entry_context(scopes.table_index, entry, output);
      if (is_extended) {
        append_object(output, extended_deadline);
      }
    });
  }
  return scope;
}

std::optional<EntryCopier::Cursor> EntryCopier::resume_scan() {
  steering_exceptions_.clear();
  if (counts_.get_count(kExceptionFlagId).entry_count != 0) {
    return std::nullopt;
  }
  Cursor cursor;
  counts_.visit_counts([&](TableId table, const TransitCounts::Count& count) {
    cursor.selected_count += count.entry_count;
    if (count.end_slot != 0 && table >= cursor.table) {
      cursor.table = table;
      cursor.slot = count.end_slot;
    }
  });
  return cursor;
}

bool EntryCopier::copy_entries(const BucketSet& buckets, Cursor& cursor, size_t max_count,
                               ByteVector& output) {
  if (cursor.table == TableId{} && cursor.slot == 0) {
    const TransitCounts::Count flag = counts_.get_count(kExceptionFlagId);
    counts_.erase_counts();
    if (flag.entry_count != 0) {
      counts_.set_count(kExceptionFlagId, flag);
    }
    steering_exceptions_.clear();
  }
  TransitCounts::Count step;
  const RawTable* table = scan_entries(
      cursor, max_count,
      [&](const RawTable& scanned, const TableScopes& scopes, Slot, const uint8_t* entry) {
        if (const EntryScope scope = copy_entry(buckets, scanned, scopes, entry, output);
            scope.is_in(buckets)) {
          ++step.entry_count;
          step.bucket = scope.bucket;
        }
      });
  if (table == nullptr) {
    return true;
  }
  write_counts();
  cursor.selected_count += step.entry_count;
  const TransitCounts::Count former = counts_.get_count(table->get_id());
  counts_.set_count(table->get_id(), {former.entry_count + step.entry_count,
                                      cursor.table == table->get_id() ? cursor.slot : kNoSlot,
                                      step.entry_count != 0 ? step.bucket : former.bucket});
  return false;
}

void EntryCopier::count_entry(TableId table, Bucket bucket, int change) {
  auto& [last_bucket, sum] = count_changes_[table];
  last_bucket = bucket;
  sum += change;
}

void EntryCopier::write_counts() {
  if (std::exchange(has_new_exception_, false)) {
    counts_.set_count(kExceptionFlagId, {.entry_count = 1});
  }
  for (const auto& [id, change] : std::exchange(count_changes_, {})) {
    counts_.add_entries(id, change.first, change.second);
  }
}

void EntryCopier::copy_changes(const BucketSet& buckets, UndoLog::Mark mark, ByteVector& output,
                               const Cursor* first_scan) {
  for (const TableWrites& table_writes : list_writes(store_.get_undo_log(), mark, first_scan)) {
    const RawTable& table = *table_writes.table;
    const TableScopes scopes = get_table_scopes(table.get_id());
    visit_first_writes(table_writes, [&](const SlotWrite& write) {
      copy_change(buckets, table, scopes, write.slot, write.former, first_scan, output);
    });
  }
  write_counts();
}

void EntryCopier::copy_change(const BucketSet& buckets, const RawTable& table,
                              const TableScopes& scopes, Slot slot, const uint8_t* former,
                              const Cursor* first_scan, ByteVector& output) {
  const TableId id = table.get_id();
  const uint8_t* entry =
      table.get_storage().slots.is_occupied(slot) ? get_entry(table, slot) : nullptr;
  // Most changes only refresh the deadline, on which no bucket depends.
  if (entry != nullptr && former != nullptr &&
      std::equal(entry, entry + table.get_entry_size() - sizeof(Tick), former)) {
    copy_entry(buckets, table, scopes, entry, output);
    return;
  }
  const EntryScope former_scope = former != nullptr ? scopes.get_scope(former) : kShardScope;
  if (former_scope.is_in(buckets)) {
    const Bytes key(former, table.get_key_size());
    // The former key may have returned in another slot.
    const Slot successor = entry != nullptr && std::equal(key.begin(), key.end(), entry)
                               ? slot
                               : table.find_slot(former);
    if (successor == kNoSlot || !is_scanned(first_scan, id, successor) ||
        !scopes.get_scope(get_entry(table, successor)).is_in(buckets)) {
      append_copy_record(id, Kind::kDeletion, output, [&] { append_bytes(output, key); });
    }
  }
  const EntryScope scope =
      entry != nullptr ? copy_entry(buckets, table, scopes, entry, output) : kShardScope;
  const bool is_selected = scope.is_in(buckets);
  if (is_selected != former_scope.is_in(buckets) && slot < counts_.get_count(id).end_slot) {
    count_entry(id, (is_selected ? scope : former_scope).bucket, is_selected ? 1 : -1);
  }
}

SteeringRanges EntryCopier::list_steering_exceptions() const {
  SteeringRanges ranges;
  for (const auto& [subscriber, bucket] : steering_exceptions_) {
    proto::Steering::Range& range = *ranges.Add();
    range.set_first(subscriber);
    range.set_last(subscriber);
    range.set_first_bucket(bucket);
  }
  return ranges;
}

bool EntryCopier::erase_entries(const BucketSet& buckets, Cursor& cursor, size_t max_count) {
  std::vector<Slot> slots;
  std::vector<uint32_t> hashes;
  Bucket last_bucket = 0;
  RawTable* table = scan_entries(
      cursor, max_count,
      [&](const RawTable& scanned, const TableScopes& scopes, Slot slot, const uint8_t* entry) {
        if (const EntryScope scope = scopes.get_scope(entry);
            scope.is_in(buckets) && is_foreign(scope)) {
          slots.push_back(slot);
          hashes.push_back(scanned.get_hasher().compute_hash(entry, scanned.get_key_size()));
          last_bucket = scope.bucket;
        }
      });
  if (table == nullptr) {
    counts_.erase_counts();
  } else if (!slots.empty()) {
    const TableScopes scopes = get_table_scopes(table->get_id());
    for (size_t index = 0; index < slots.size(); ++index) {
      if (index % kErasureBatchSize == 0) {
        table->get_storage().index.prefetch_chains(
            std::span(hashes).subspan(index, std::min(kErasureBatchSize, hashes.size() - index)));
      }
      scopes.owner->release_entry(scopes.table_index, get_entry(*table, slots[index]));
      table->erase_slot(slots[index], hashes[index]);
    }
    counts_.add_entries(table->get_id(), last_bucket, -static_cast<int>(slots.size()));
  }
  publish_counts();
  return table == nullptr;
}

void EntryCopier::mark_outdated() {
  if (shard_ != nullptr) {
    is_outdated_ = true;
    outdated_cursor_ = Cursor{};
  }
}

void EntryCopier::handle_cut_over() {
  if (is_outdated_ && (!is_transferring_ || outdated_cursor_.has_value())) {
    outdated_cursor_ = Cursor{};
  }
}

void EntryCopier::erase_outdated_entries(Time clock) {
  if (get_next_erasure() > clock) {
    return;
  }
  next_erasure_ = clock + kOutdatedStepInterval;
  std::vector<Slot> slots;
  RawTable* table = scan_entries(
      *outdated_cursor_, kOutdatedEntriesPerStep,
      [&](const RawTable&, const TableScopes& scopes, Slot slot, const uint8_t* entry) {
        // No bucket has an owner while the shard map is unknown.
        if (const EntryScope scope = scopes.get_scope(entry);
            is_foreign(scope) && shard_->get_owner(scope.bucket) < kMaxShardCount) {
          slots.push_back(slot);
        }
      });
  if (table == nullptr) {
    outdated_cursor_.reset();
    return;
  }
  const TableScopes scopes = get_table_scopes(table->get_id());
  for (const Slot slot : slots) {
    const uint8_t* entry = get_entry(*table, slot);
    scopes.owner->release_entry(scopes.table_index, entry);
    table->erase_slot(slot, table->get_hasher().compute_hash(entry, table->get_key_size()));
  }
}

void EntryCopier::apply_deletion(RawTable& table, const TableScopes& scopes, const uint8_t* key) {
  const Slot slot = table.find_slot(key);
  const EntryScope scope = slot != kNoSlot ? scopes.get_scope(get_entry(table, slot)) : kShardScope;
  if (is_foreign(scope)) {
    scopes.owner->release_entry(scopes.table_index, get_entry(table, slot));
    table.erase_key(key);
    count_entry(table.get_id(), scope.bucket, -1);
  }
}

bool EntryCopier::take_unsharded_state(ByteVector& output) {
  if (residue_index_ == functions_.size()) {
    return true;
  }
  const uint64_t id = functions_[residue_index_].first;
  residue_cursor_ =
      functions_[residue_index_].second->take_unsharded_state(residue_cursor_, [&](Bytes record) {
        append_copy_record({id, 0}, Kind::kResidue, output, [&] { append_bytes(output, record); });
      });
  if (residue_cursor_ == kNoSlot) {
    ++residue_index_;
    residue_cursor_ = 0;
  }
  return false;
}

size_t EntryCopier::prefetch_records(Bytes records) const {
  const auto first = ByteReader(records).read_object<CopiedEntryHeader>();
  const RawTable* table = store_.find_table({first.function_id, first.table_index});
  if (table == nullptr) {
    return 1;
  }
  std::array<const uint8_t*, RawTable::kMaxPrefetchCount> keys;
  size_t count = 0;
  for (ByteReader reader(records); count < keys.size() && !reader.is_empty();) {
    const auto header = reader.read_object<CopiedEntryHeader>();
    const Bytes body = reader.read_bytes(header.body_size);
    if (reader.has_failed() || body.size() < table->get_key_size() ||
        TableId{header.function_id, header.table_index} != table->get_id()) {
      break;
    }
    keys[count++] = body.data();
  }
  table->prefetch_keys(std::span(keys).first(count));
  return std::max<size_t>(count, 1);
}

bool EntryCopier::apply_entries(Bytes records, const ImportTime& time) {
  timeout_raises_.record_raises(time.clock);
  // Those of an earlier transfer.
  counts_.erase_counts(shard_);
  bool is_valid = true;
  size_t prefetched_count = 0;
  for (ByteReader reader(records); is_valid && !reader.is_empty(); --prefetched_count) {
    if (prefetched_count == 0) {
      prefetched_count = prefetch_records(reader.get_remaining());
    }
    const auto header = reader.read_object<CopiedEntryHeader>();
    const Bytes body = reader.read_bytes(header.body_size);
    const TableScopes scopes = get_table_scopes({header.function_id, header.table_index});
    TableOwner* owner = reader.has_failed() ? nullptr : scopes.owner;
    RawTable* table = store_.find_table({header.function_id, header.table_index});
    if (owner != nullptr && header.kind == Kind::kResidue) {
      owner->add_residue(body, time);
    } else if (owner == nullptr || table == nullptr) {
      is_valid = false;
    } else if (header.kind == Kind::kDeletion && body.size() == table->get_key_size()) {
      apply_deletion(*table, scopes, body.data());
    } else if (header.kind == Kind::kExtendedEntry) {
      is_valid = body.size() >= table->get_entry_size() + sizeof(Tick) &&
                 apply_entry(*table, scopes, body.first(body.size() - sizeof(Tick)),
                             load<Tick>(body.last(sizeof(Tick)).data()), time);
    } else {
      is_valid = header.kind == Kind::kEntry && body.size() >= table->get_entry_size() &&
                 apply_entry(*table, scopes, body, table->get_deadline(body.data()), time);
    }
  }
  write_counts();
  // After a cut-over, the counts change only together with the siblings' shared values.
  if (is_transferring_) {
    publish_counts();
  }
  return is_valid;
}

bool EntryCopier::apply_entry(RawTable& table, const TableScopes& scopes, Bytes body,
                              Tick extended_deadline, const ImportTime& time) {
  const TableId id = table.get_id();
  const size_t size = table.get_entry_size();
  imported_entry_.assign(body.data(), body.data() + size);
  uint8_t* entry = imported_entry_.data();
  const EntryScope scope = scopes.get_scope(entry);
  if (!is_foreign(scope) && scope.bucket != kCommonScope.bucket) {
    return false;
  }
  TableOwner& owner = *scopes.owner;
  const Slot former_slot = scope.has_bucket() ? table.find_slot(entry) : kNoSlot;
  if (former_slot != kNoSlot) {
    owner.release_entry(id.index, get_entry(table, former_slot));
  }
  store(entry + size - sizeof(Tick),
        timeout_raises_.select_imported_deadline(
            id, entry, time.shift_deadline(table.get_deadline(entry)),
            time.shift_deadline(extended_deadline), get_tick(time.clock)));
  if (owner.import_entry(id.index, entry, body.subspan(size), time) && !table.write_entry(entry)) {
    return false;
  }
  if (scope.has_bucket() && former_slot == kNoSlot) {
    count_entry(id, scope.bucket, 1);
  }
  return true;
}

}  // namespace zinnia
