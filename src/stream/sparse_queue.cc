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

void SparseQueue::append_hole(uint64_t end) {
  if (!holes_.empty() && holes_.back().end == get_end()) {
    holes_.back().end = end;
    watchers_.enqueue_items();
  } else {
    holes_.push_back({get_end(), end});
  }
  bytes_.extend(end);
}

void SparseQueue::fill(uint64_t offset, Bytes records) {
  const ByteRange range{std::max(offset, get_begin()), offset + records.size()};
  if (!range.is_empty()) {
    extend(range.begin);
    bytes_.write(range.begin, records.subspan(range.begin - offset));
    remove_holes(range);
  }
}

void SparseQueue::truncate(uint64_t offset) {
  bytes_.truncate(offset);
  remove_holes({get_end(), UINT64_MAX});
}

void SparseQueue::remove_holes(ByteRange range) {
  if (!holes_.empty()) {
    watchers_.enqueue_items();
  }
  auto* first = std::ranges::upper_bound(holes_, range.begin, {}, &ByteRange::end);
  if (first != holes_.end() && first->begin < range.begin) {
    const ByteRange above{range.end, std::exchange(first->end, range.begin)};
    ++first;
    if (!above.is_empty()) {
      holes_.insert(first, above);
      return;
    }
  }
  auto* last = first;
  while (last != holes_.end() && last->end <= range.end) {
    ++last;
  }
  if (last != holes_.end()) {
    last->begin = std::max(last->begin, range.end);
  }
  holes_.erase(first, last);
}

}  // namespace zinnia
