#pragma once

// An unkeyed hash that spreads flows over paths. Its high bits are the well mixed ones.

#include <bit>

#include "packet/packet_view.h"

namespace zinnia {

inline bool parse_constant_frame(Bytes frame, PacketView& view) {
  // PacketView does not write to the frame.
  return view.parse_frame({const_cast<uint8_t*>(frame.data()), frame.size()}) == ParseResult::kOk;
}

// Returns `hash` extended by the four bytes at `word`.
inline uint32_t extend_hash(uint32_t hash, const uint8_t* word) {
  return (std::rotl(hash, 16) ^ load_be32(word)) * 0x9e3779b1U;
}

// Returns an index below `size`.
inline size_t scale_hash(uint32_t hash, size_t size) { return uint64_t{hash} * size >> 32; }

// `view` is an IP packet.
inline uint32_t hash_addresses(const PacketView& view) {
  uint32_t hash = 0;
  for (size_t offset = 0; offset < 2 * view.get_address_size(); offset += sizeof(hash)) {
    hash = extend_hash(hash, view.get_source_address() + offset);
  }
  return hash;
}

}  // namespace zinnia
