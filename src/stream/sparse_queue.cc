#include "stream/sparse_queue.h"

namespace zinnia {

bool SparseQueue::overlaps_hole(ByteRange range) const {
  const auto* hole = std::ranges::upper_bound(holes_, range.begin, {}, &ByteRange::end);
  return hole != holes_.end() && hole->begin < range.end;
}

ByteRange SparseQueue::find_known_range(uint64_t offset) const {
  offset = std::clamp(offset, get_begin(), get_end());
  const auto* hole = std::ranges::upper_bound(holes_, offset, {}, &ByteRange::end);
  if (hole != holes_.end() && hole->begin <= offset) {
    offset = (hole++)->end;
  }
  return {offset, hole == holes_.end() ? get_end() : hole->begin};
}

void SparseQueue::extend(uint64_t offset) {
  if (offset <= get_end()) {
    return;
  }
  if (!holes_.empty() && holes_.back().end == get_end()) {
    holes_.back().end = offset;
  } else {
    holes_.push_back({get_end(), offset});
  }
  bytes_.extend(offset);
}

void SparseQueue::fill(uint64_t offset, Bytes records) {
  const ByteRange range{std::max(offset, get_begin()), offset + records.size()};
  if (!range.is_empty()) {
    extend(range.begin);
    bytes_.write(range.begin, records.subspan(range.begin - offset));
    remove_holes(range);
  }
}

void SparseQueue::trim(uint64_t offset) {
  offset = std::min(offset, get_end());
  if (offset > get_begin()) {
    bytes_.trim(offset);
    remove_holes({0, offset});
  }
}

void SparseQueue::truncate(uint64_t offset) {
  bytes_.truncate(offset);
  remove_holes({get_end(), UINT64_MAX});
}

void SparseQueue::remove_holes(ByteRange range) {
  auto* first = std::ranges::upper_bound(holes_, range.begin, {}, &ByteRange::end);
  auto* last = std::ranges::lower_bound(holes_, range.end, {}, &ByteRange::begin);
  if (first >= last) {
    return;
  }
  const ByteRange below{first->begin, range.begin};
  const ByteRange above{range.end, (last - 1)->end};
  auto* position = holes_.erase(first, last);
  for (const ByteRange remainder : {above, below}) {
    if (!remainder.is_empty()) {
      position = holes_.insert(position, remainder);
    }
  }
}

}  // namespace zinnia
