#pragma once

#include <array>

#include "state/table.h"

namespace zinnia {

// A hash of two words that is the same on every replica.
inline uint32_t mix_hash(uint64_t first, uint64_t second) {
  const std::array words = {first, second};
  return KeyHasher(0).compute_hash(view_object(words).data(), sizeof(words));
}

}  // namespace zinnia
