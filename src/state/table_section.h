#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "state/deadline.h"
#include "state/slot.h"
#include "state/table_id.h"

namespace zinnia {

inline constexpr uint8_t kStateFormatVersion = 1;
// A section with this version changes only deadlines. It has no writes, and in place of the
// deletions one deadline and the slots that get it.
inline constexpr uint8_t kRefreshSectionVersion = 2;

// Change sets and snapshot chunks are both sequences of sections. A section is this header, then
// `write_count` pairs of a slot and an entry, then `deletion_count` slots.
struct [[gnu::packed]] SectionHeader {
  uint8_t version = kStateFormatVersion;
  uint8_t table_index = 0;
  uint16_t entry_size = 0;
  uint32_t write_count = 0;
  uint32_t deletion_count = 0;
  uint64_t function_id = 0;
};

struct TableSection {
  TableId table;
  size_t entry_size;
  size_t write_count;
  size_t deletion_count;
  const uint8_t* writes;
  const uint8_t* deletions;
  // If it is set, the slots in `deletions` get this deadline and are not deleted.
  std::optional<Tick> refreshed_deadline;

  // Positions count the writes first and then the deletions.
  size_t get_length() const { return write_count + deletion_count; }
  Slot get_slot(size_t position) const {
    return load<Slot>(position < write_count ? writes + position * (sizeof(Slot) + entry_size)
                                             : deletions + (position - write_count) * sizeof(Slot));
  }
  // Returns null for a deletion.
  const uint8_t* get_entry(size_t position) const {
    return position < write_count ? writes + position * (sizeof(Slot) + entry_size) + sizeof(Slot)
                                  : nullptr;
  }
};

// Returns nullopt if the section is truncated or has another version.
inline std::optional<TableSection> read_section(ByteReader& reader) {
  const auto header = reader.read_object<SectionHeader>();
  const Bytes writes = reader.read_bytes(header.write_count * (sizeof(Slot) + header.entry_size));
  ByteReader deletions(reader.read_bytes(header.deletion_count * sizeof(Slot)));
  const bool is_refresh = header.version == kRefreshSectionVersion && header.write_count == 0;
  const auto deadline = is_refresh ? std::optional(deletions.read_object<Tick>()) : std::nullopt;
  if (reader.has_failed() || deletions.has_failed() ||
      (!is_refresh && header.version != kStateFormatVersion)) {
    return std::nullopt;
  }
  return TableSection{{header.function_id, header.table_index},
                      header.entry_size,
                      header.write_count,
                      deletions.get_remaining().size() / sizeof(Slot),
                      writes.data(),
                      deletions.get_remaining().data(),
                      deadline};
}

}  // namespace zinnia
