#pragma once

// The format of a vswitch's log.

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace zinnia {

enum class RecordType : uint32_t {
  // BatchHeader, `link_count` times LinkUpdate, LiteralHeader and bytes repeatedly, edits
  // (output_edit.h), then the changed table entries (section_codec.h).
  kBatch = 1,
  // proto::Checkpoint
  kCheckpoint,
  // proto::Handoff
  kHandoff,
};

struct [[gnu::packed]] RecordHeader {
  RecordType type;
  int64_t clock_ns;
};

struct BatchHeader {
  uint32_t link_count;
  uint32_t literal_size;
  uint32_t edit_size;
  // How far before this record the first edit lies that a successor may need.
  uint32_t edit_distance;
};

// How far each direction of a link has progressed.
struct LinkCursors {
  uint64_t input = 0;
  uint64_t output = 0;

  bool operator==(const LinkCursors&) const = default;
};

struct [[gnu::packed]] LinkUpdate {
  uint32_t link_index;
  uint64_t input_cursor;
  uint64_t output_cursor;
  uint64_t freed;
};

struct LiteralHeader {
  uint32_t link_index;
  uint32_t size;
  uint64_t offset;
};

struct BatchRecord {
  uint32_t edit_distance;
  Bytes link_updates;
  Bytes literals;
  Bytes edits;
  Bytes changes;
};

// `reader` is behind the RecordHeader.
inline std::optional<BatchRecord> parse_batch(ByteReader reader) {
  const auto header = reader.read_object<BatchHeader>();
  const BatchRecord batch{header.edit_distance,
                          reader.read_bytes(header.link_count * sizeof(LinkUpdate)),
                          reader.read_bytes(header.literal_size),
                          reader.read_bytes(header.edit_size), reader.get_remaining()};
  return reader.has_failed() ? std::nullopt : std::optional(batch);
}

}  // namespace zinnia
