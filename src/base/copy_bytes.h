#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace zinnia {

// Returns the end of the output. GCC 12 compiles std::ranges::copy of constant bytes to a loop over
// single bytes.
inline uint8_t* copy_bytes(Bytes bytes, uint8_t* output) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

}  // namespace zinnia
