#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <string>
#include <vector>

#include "base/bytes.h"
#include "bpf/module.h"

namespace zinnia {

// The index of a map whose content is part of the configuration. Its values lie in a buffer that
// all such maps of a program share.
class ConstantTable {
 public:
  static constexpr uint32_t kNoValue = UINT32_MAX;

  // An array appends the zero value of its unlisted indexes to `values`.
  ConstantTable(const bpf::TableDeclaration& declaration, ByteVector& values);

  absl::Status add_entry(Bytes key, Bytes value, ByteVector& values);

  // Returns an offset in `values`, or kNoValue. An LPM trie returns the longest matching prefix.
  uint32_t find_value(Bytes key) const;
  // The most hash lookups that find_value() makes.
  uint32_t get_probe_count() const { return std::max<size_t>(prefix_lengths_.size(), 1); }

 private:
  uint32_t find_exact_value(Bytes key) const;

  bool is_trie_;
  // Zero unless the map is an array.
  uint32_t array_size_ = 0;
  uint32_t zero_offset_ = kNoValue;
  absl::flat_hash_map<std::string, uint32_t> offsets_;
  // Of an LPM trie, descending.
  std::vector<uint32_t> prefix_lengths_;
};

}  // namespace zinnia
