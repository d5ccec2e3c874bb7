#pragma once

#include <array>

#include "state/hash_index.h"

namespace zinnia {

// Insertions into and deletions from any number of indexes, in order. Their cache misses overlap.
// No index may be searched until apply_updates() has run.
class IndexUpdates {
 public:
  void add_update(HashIndex& index, uint32_t hash, Slot slot, bool is_insertion) {
    if (count_ == updates_.size()) [[unlikely]] {
      apply_updates();
    }
    updates_[count_++] = {&index, hash, slot, is_insertion};
  }
  void apply_updates();

 private:
  struct Update {
    HashIndex* index;
    uint32_t hash;
    Slot slot;
    bool is_insertion;
  };

  void prefetch_buckets() const;

  size_t count_ = 0;
  std::array<Update, HashIndex::kMaxPrefetchCount / 2> updates_;
};

}  // namespace zinnia
