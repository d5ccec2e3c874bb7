#include "state/entry_copier.h"

#include <set>

#include "state/raw_table.h"

namespace zinnia {
namespace {

void append_entry(const RawTable& table, const uint8_t* entry, bool is_deletion,
                  ByteVector& output) {
  append_object(output, CopiedEntryHeader{table.get_id().function_id, table.get_id().index,
                                          static_cast<uint8_t>(is_deletion)});
  append_bytes(output, Bytes(entry, is_deletion ? table.get_key_size() : table.get_entry_size()));
}

Tick shift_deadline(Tick deadline, Duration offset) {
  return deadline == kNoDeadline
             ? deadline
             : get_tick(get_tick_time(deadline) + offset + get_tick_time(1) - 1ns);
}

}  // namespace

bool EntryCopier::scan_entries(Cursor& cursor, size_t max_count, EntryVisitor visit) const {
  const RawTable* next = store_.find_next_table(cursor.table);
  if (next == nullptr) {
    return true;
  }
  const TableId id = next->get_id();
  RawTable& table = *store_.find_table(id);
  cursor.slot =
      table.scan_entries(id == cursor.table ? cursor.slot : 0, max_count,
                         [&](Slot slot, const uint8_t* entry) { visit(table, slot, entry); });
  cursor.table = id;
  if (cursor.slot == kNoSlot) {
    // No table has the highest index.
    ++cursor.table.index;
    cursor.slot = 0;
  }
  return false;
}

bool EntryCopier::copy_entries(Cursor& cursor, size_t max_count, EntryFilter is_selected,
                               ByteVector& output) const {
  return scan_entries(cursor, max_count, [&](RawTable& table, Slot, const uint8_t* entry) {
    if (is_selected(table.get_id(), entry)) {
      append_entry(table, entry, false, output);
      ++cursor.selected_count;
    }
  });
}

void EntryCopier::copy_changes(UndoLog::Mark mark, EntryFilter is_selected,
                               ByteVector& output) const {
  std::set<std::pair<TableId, Slot>> copied_slots;
  store_.get_undo_log().visit_slots(
      mark, [&](const RawTable& table, Slot slot, const uint8_t* former) {
        const SlotArray& slots = table.get_storage().slots;
        const auto is_slot_selected = [&](Slot candidate) {
          return candidate != kNoSlot && slots.is_occupied(candidate) &&
                 is_selected(table.get_id(), slots.get_entry(candidate));
        };
        // The former key may have returned in another slot.
        if (former != nullptr && is_selected(table.get_id(), former) &&
            !is_slot_selected(table.find_slot(former))) {
          append_entry(table, former, true, output);
        }
        if (is_slot_selected(slot) && copied_slots.emplace(table.get_id(), slot).second) {
          append_entry(table, slots.get_entry(slot), false, output);
        }
      });
}

bool EntryCopier::erase_entries(Cursor& cursor, size_t max_count, EntryFilter is_selected) {
  ByteVector deletions;
  const bool is_finished =
      scan_entries(cursor, max_count, [&](RawTable& table, Slot, const uint8_t* entry) {
        if (is_selected(table.get_id(), entry)) {
          append_entry(table, entry, true, deletions);
        }
      });
  apply_entries(deletions, {}, [](TableId, uint8_t*, Duration) {});
  return is_finished;
}

bool EntryCopier::apply_entries(Bytes records, Duration clock_offset, TimeShifter shift_times) {
  ByteVector entry;
  for (ByteReader reader(records); !reader.is_empty();) {
    const auto header = reader.read_object<CopiedEntryHeader>();
    RawTable* table = store_.find_table({header.function_id, header.table_index});
    if (table == nullptr) {
      return false;
    }
    const Bytes bytes = reader.read_bytes(header.is_deletion != 0 ? table->get_key_size()
                                                                  : table->get_entry_size());
    if (reader.has_failed()) {
      return false;
    }
    if (header.is_deletion != 0) {
      table->erase_key(bytes.data());
      continue;
    }
    entry.assign(bytes.begin(), bytes.end());
    store(&entry[entry.size() - sizeof(Tick)],
          shift_deadline(table->get_deadline(entry.data()), clock_offset));
    shift_times(table->get_id(), entry.data(), clock_offset);
    if (!table->write_entry(entry.data())) {
      return false;
    }
  }
  return true;
}

}  // namespace zinnia
