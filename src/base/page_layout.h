#pragma once

#include "base/page_allocator.h"

namespace zinnia {

inline constexpr size_t kHugePageSize = size_t{2} << 20;

// The distance of two pages in a huge page. Most queues and tables use only the start of a page. At
// a distance of kPageSize, which is also the size of one way of an L2 cache, all those starts would
// compete for the same few cache sets. See journal/packet-path.md.
inline constexpr size_t kPageStride = kPageSize + 2048 + 64;
inline constexpr size_t kPagesPerHugePage = kHugePageSize / kPageStride;

}  // namespace zinnia
