#include "function/sharding/entry_copier.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "function/function.h"
#include "function/reassembler.h"

namespace zinnia {
namespace {

// No table has this ID. Its count is nonzero once a scan has met a steering exception, of which
// a successor would not know.
constexpr TableId kExceptionFlagId = {0, UINT8_MAX};
// Of one write in the undo log.
constexpr size_t kTypicalImageSize = 40;

const uint8_t* get_entry(const RawTable& table, Slot slot) {
  return table.get_storage().slots.get_entry(slot);
}

void append_copy_record(TableId table, CopiedEntryHeader::Kind kind, ByteVector& output,
                        absl::FunctionRef<void()> append_body) {
  const size_t body_offset = output.size() + sizeof(CopiedEntryHeader);
  output.resize(body_offset);
  append_body();
  store(&output[body_offset - sizeof(CopiedEntryHeader)],
        CopiedEntryHeader{table.function_id, table.index, kind,
                          static_cast<uint16_t>(output.size() - body_offset)});
}

struct SlotChange {
  const RawTable* table;
  Slot slot;
  // The entry before the first write, or null if the slot was free.
  const uint8_t* former;
};

bool is_scanned(const EntryCopier::Cursor* scan, TableId table, Slot slot) {
  return scan == nullptr || std::pair(table, slot) < std::pair(scan->table, scan->slot);
}

// Returns one element for each slot that `scan` has passed.
std::vector<SlotChange> list_changes(const UndoLog& log, UndoLog::Mark mark,
                                     const EntryCopier::Cursor* scan) {
  std::map<TableId, std::vector<SlotChange>> changes_by_table;
  absl::flat_hash_map<std::pair<const RawTable*, Slot>, size_t> indexes;
  indexes.reserve((log.get_mark() - mark) / kTypicalImageSize);
  log.visit_slots(mark, [&](const RawTable& table, Slot slot, const uint8_t* former) {
    if (!is_scanned(scan, table.get_id(), slot)) {
      return;
    }
    std::vector<SlotChange>& table_changes = changes_by_table[table.get_id()];
    const auto [entry, is_new] = indexes.try_emplace({&table, slot}, table_changes.size());
    (is_new ? table_changes.emplace_back() : table_changes[entry->second]) = {&table, slot, former};
  });
  std::vector<SlotChange> changes;
  for (const auto& [id, table_changes] : changes_by_table) {
    changes.insert(changes.end(), table_changes.begin(), table_changes.end());
  }
  return changes;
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
  store_.set_foreign_filter([this](TableId table, const uint8_t* entry) {
    const std::optional<Bucket> bucket = find_bucket(table, entry);
    return bucket.has_value() && !shard_->owns_bucket(*bucket);
  });
}

TableOwner* EntryCopier::find_owner(uint64_t function_id) const {
  for (const auto& [id, function] : functions_) {
    if (id == function_id) {
      return function;
    }
  }
  return function_id == Reassembler::kTableOwnerId ? reassembler_ : nullptr;
}

EntryScope EntryCopier::get_scope(TableId table, const uint8_t* entry) const {
  const TableOwner* owner = find_owner(table.function_id);
  return owner != nullptr ? owner->get_entry_scope(table.index, entry) : ShardScope{};
}

std::optional<Bucket> EntryCopier::find_bucket(TableId table, const EntryScope& scope) const {
  if (const Bucket* bucket = std::get_if<Bucket>(&scope)) {
    return *bucket;
  }
  const auto* addresses = std::get_if<EntryAddresses>(&scope);
  if (addresses == nullptr) {
    return std::nullopt;
  }
  const Steering& steering = shard_->get_steering();
  for (auto earlier = functions_.begin();
       addresses->address_size == 4 && table.function_id != Reassembler::kTableOwnerId &&
       earlier->first != table.function_id;
       ++earlier) {
    if (const auto address = earlier->second->find_bucket_address(
            load_be32(addresses->bytes.data()), addresses->inside_port, addresses->protocol)) {
      return steering.get_address_bucket(*address);
    }
  }
  return steering.get_pair_bucket(Bytes(addresses->bytes).first(2 * addresses->address_size),
                                  Side::kInside);
}

std::optional<Bucket> EntryCopier::find_bucket_in(const BucketSet& buckets, TableId table,
                                                  const uint8_t* entry) const {
  const std::optional<Bucket> bucket = find_bucket(table, entry);
  return bucket.has_value() && buckets[*bucket] ? bucket : std::nullopt;
}

RawTable* EntryCopier::scan_entries(Cursor& cursor, size_t max_count, EntryVisitor visit) const {
  const RawTable* next = store_.find_next_table(cursor.table);
  if (next == nullptr) {
    return nullptr;
  }
  RawTable& table = *store_.find_table(next->get_id());
  cursor.slot = table.scan_entries(table.get_id() == cursor.table ? cursor.slot : 0, max_count,
                                   [&](Slot slot, const uint8_t*) { visit(table, slot); });
  cursor.table = table.get_id();
  if (cursor.slot == kNoSlot) {
    // No table has the highest index.
    ++cursor.table.index;
    cursor.slot = 0;
  }
  return &table;
}

std::optional<Bucket> EntryCopier::copy_entry(const BucketSet& buckets, const RawTable& table,
                                              const uint8_t* entry, ByteVector& output) {
  const TableId id = table.get_id();
  const EntryScope scope = get_scope(id, entry);
  const std::optional<Bucket> bucket = find_bucket(id, scope);
  const bool is_selected = bucket.has_value() && buckets[*bucket];
  if (const auto* addresses = std::get_if<EntryAddresses>(&scope);
      addresses != nullptr && addresses->paired_address.has_value()) {
    const Bucket paired = shard_->get_steering().get_address_bucket(*addresses->paired_address);
    if (buckets[paired] != is_selected &&
        steering_exceptions_.size() <= kMaxSteeringExceptionCount) {
      steering_exceptions_[load_be32(addresses->bytes.data())] = paired;
      has_new_exception_ = true;
    }
  }
  if (is_selected || std::holds_alternative<CommonScope>(scope)) {
    append_copy_record(id, Kind::kEntry, output, [&] {
      append_bytes(output, Bytes(entry, table.get_entry_size()));
      find_owner(id.function_id)->append_entry_context(id.index, entry, output);
    });
  }
  return is_selected ? bucket : std::nullopt;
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
  const RawTable* table = scan_entries(cursor, max_count, [&](RawTable& scanned, Slot slot) {
    if (const auto bucket = copy_entry(buckets, scanned, get_entry(scanned, slot), output)) {
      ++step.entry_count;
      step.bucket = *bucket;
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
  for (const auto& [table, slot, former] : list_changes(store_.get_undo_log(), mark, first_scan)) {
    const TableId id = table->get_id();
    const uint8_t* entry =
        table->get_storage().slots.is_occupied(slot) ? get_entry(*table, slot) : nullptr;
    // Most changes only refresh the deadline, on which no bucket depends.
    if (entry != nullptr && former != nullptr &&
        std::equal(entry, entry + table->get_entry_size() - sizeof(Tick), former)) {
      copy_entry(buckets, *table, entry, output);
      continue;
    }
    const std::optional<Bucket> former_bucket =
        former != nullptr ? find_bucket_in(buckets, id, former) : std::nullopt;
    if (former_bucket.has_value()) {
      const Bytes key(former, table->get_key_size());
      // The former key may have returned in another slot.
      const Slot successor = entry != nullptr && std::equal(key.begin(), key.end(), entry)
                                 ? slot
                                 : table->find_slot(former);
      if (successor == kNoSlot || !is_scanned(first_scan, id, successor) ||
          !find_bucket_in(buckets, id, get_entry(*table, successor))) {
        append_copy_record(id, Kind::kDeletion, output, [&] { append_bytes(output, key); });
      }
    }
    const std::optional<Bucket> bucket =
        entry != nullptr ? copy_entry(buckets, *table, entry, output) : std::nullopt;
    if (bucket.has_value() != former_bucket.has_value() && slot < counts_.get_count(id).end_slot) {
      count_entry(id, bucket.value_or(former_bucket.value_or(0)), bucket.has_value() ? 1 : -1);
    }
  }
  write_counts();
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
  std::vector<const uint8_t*> keys;
  RawTable* table = scan_entries(cursor, max_count, [&](RawTable& scanned, Slot slot) {
    if (find_bucket_in(buckets, scanned.get_id(), get_entry(scanned, slot))) {
      slots.push_back(slot);
      keys.push_back(get_entry(scanned, slot));
    }
  });
  if (table == nullptr) {
    counts_.erase_counts();
  } else {
    for (size_t index = 0; index < slots.size(); ++index) {
      if (index % RawTable::kMaxPrefetchCount == 0) {
        table->prefetch_keys(std::span(keys).subspan(
            index, std::min(RawTable::kMaxPrefetchCount, keys.size() - index)));
      }
      erase_foreign_entry(*table, slots[index]);
    }
    write_counts();
  }
  publish_counts();
  return table == nullptr;
}

bool EntryCopier::erase_foreign_entry(RawTable& table, Slot slot) {
  const TableId id = table.get_id();
  const uint8_t* entry = get_entry(table, slot);
  const std::optional<Bucket> bucket = find_bucket(id, entry);
  if (!bucket.has_value() || shard_->owns_bucket(*bucket)) {
    return false;
  }
  find_owner(id.function_id)->release_entry(id.index, entry);
  table.erase_key(entry);
  count_entry(id, *bucket, -1);
  return true;
}

bool EntryCopier::take_residue(ByteVector& output) {
  if (residue_index_ == functions_.size()) {
    return true;
  }
  const uint64_t id = functions_[residue_index_].first;
  residue_cursor_ =
      functions_[residue_index_].second->take_residue(residue_cursor_, [&](Bytes record) {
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
    TableOwner* owner = reader.has_failed() ? nullptr : find_owner(header.function_id);
    RawTable* table = store_.find_table({header.function_id, header.table_index});
    if (owner != nullptr && header.kind == Kind::kResidue) {
      owner->add_residue(body, time);
    } else if (owner == nullptr || table == nullptr) {
      is_valid = false;
    } else if (header.kind == Kind::kDeletion && body.size() == table->get_key_size()) {
      if (const Slot slot = table->find_slot(body.data()); slot != kNoSlot) {
        erase_foreign_entry(*table, slot);
      }
    } else {
      is_valid = header.kind == Kind::kEntry && body.size() >= table->get_entry_size() &&
                 apply_entry(*table, body, time);
    }
  }
  write_counts();
  // After a cut-over, the counts change only together with the siblings' shared values.
  if (is_transferring_) {
    publish_counts();
  }
  return is_valid;
}

bool EntryCopier::apply_entry(RawTable& table, Bytes body, const ImportTime& time) {
  const TableId id = table.get_id();
  const size_t size = table.get_entry_size();
  imported_entry_.assign(body.data(), body.data() + size);
  uint8_t* entry = imported_entry_.data();
  const EntryScope scope = get_scope(id, entry);
  const std::optional<Bucket> bucket = find_bucket(id, scope);
  if (bucket.has_value() ? shard_->owns_bucket(*bucket)
                         : !std::holds_alternative<CommonScope>(scope)) {
    return false;
  }
  TableOwner& owner = *find_owner(id.function_id);
  const Slot former_slot = bucket.has_value() ? table.find_slot(entry) : kNoSlot;
  if (former_slot != kNoSlot) {
    owner.release_entry(id.index, get_entry(table, former_slot));
  }
  store(entry + size - sizeof(Tick), time.shift_deadline(table.get_deadline(entry)));
  if (owner.import_entry(id.index, entry, body.subspan(size), time) && !table.write_entry(entry)) {
    return false;
  }
  if (bucket.has_value() && former_slot == kNoSlot) {
    count_entry(id, *bucket, 1);
  }
  return true;
}

}  // namespace zinnia
