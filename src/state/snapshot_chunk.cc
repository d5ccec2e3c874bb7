#include "state/snapshot_chunk.h"

#include "state/raw_table.h"
#include "state/section_codec.h"

namespace zinnia {

static_assert(CompressedChunkHeader::kVersion > kRefreshSectionVersion);

void append_chunk(const StateStore& store, ByteVector& section, FeatureLevel level,
                  ByteVector& output) {
  Bytes bytes = section;
  if (level >= kCompressedChunkLevel && !section.empty()) {
    const auto header = load<SectionHeader>(section.data());
    const RawTable* table = store.find_table({header.function_id, header.table_index});
    append_object(output, CompressedChunkHeader{.table_entry_count = static_cast<uint32_t>(
                                                    table->get_entry_count())});
    bytes = compress_sections(section);
  }
  append_bytes(output, bytes);
}

std::optional<SnapshotChunk> parse_chunk(Bytes chunk, ByteVector& buffer) {
  if (chunk.empty() || chunk.front() != CompressedChunkHeader::kVersion) {
    return SnapshotChunk{chunk};
  }
  ByteReader reader(chunk);
  const auto header = reader.read_object<CompressedChunkHeader>();
  if (reader.has_failed() || !decompress_sections(reader.get_remaining(), buffer)) {
    return std::nullopt;
  }
  return SnapshotChunk{buffer, header.table_entry_count};
}

}  // namespace zinnia
