#pragma once

#include <algorithm>

#include "stream/byte_queue.h"

namespace zinnia {

// Returns the end of the record at `offset`, or `limit` if that is lower. Offsets and lengths that
// another switch has supplied may be wrong.
inline uint64_t find_record_end(const ByteQueue& queue, uint64_t offset, uint64_t limit) {
  return limit - offset < kRecordHeaderSize
             ? limit
             : std::min(limit, offset + queue.read_record_size(offset));
}

}  // namespace zinnia
