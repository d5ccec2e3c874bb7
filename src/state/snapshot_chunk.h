#pragma once

// A chunk of a snapshot holds entries of one table. Up to feature level 4 it is a section, and from
// then on a CompressedChunkHeader and a compressed section. Their first bytes differ.

#include "state/state_store.h"

namespace zinnia {

inline constexpr FeatureLevel kCompressedChunkLevel = 5;

struct [[gnu::packed]] CompressedChunkHeader {
  static constexpr uint8_t kVersion = 3;

  uint8_t version = kVersion;
  // Of the whole table, so that the learner can size its index before it inserts them.
  uint32_t table_entry_count = 0;
};

struct SnapshotChunk {
  Bytes sections;
  // Zero if it is unknown.
  uint32_t table_entry_count = 0;
};

// Appends the chunk for `section`, which StateStore::read_snapshot() of `store` has written, in the
// format of `level`. Extends `section`.
void append_chunk(const StateStore& store, ByteVector& section, FeatureLevel level,
                  ByteVector& output);

// The result refers to `chunk` or `buffer`. Returns nullopt if the compression is malformed.
std::optional<SnapshotChunk> parse_chunk(Bytes chunk, ByteVector& buffer);

}  // namespace zinnia
