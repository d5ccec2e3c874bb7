#include "memif/packed_rings.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "memif/shared_access.h"

namespace zinnia::memif {
namespace {

// The `size` bytes of `ring` from `offset` on, before and after it wraps.
std::pair<MutableBytes, MutableBytes> split_range(const Ring& ring, uint32_t offset, size_t size) {
  const MutableBytes bytes = ring.get_bytes();
  const size_t index = offset & (bytes.size() - 1);
  const size_t first_size = std::min(size, bytes.size() - index);
  return {bytes.subspan(index, first_size), bytes.first(size - first_size)};
}

}  // namespace

PackedRings::PackedRings(RingLayout layout)
    : RingPair(std::move(layout)),
      read_offset_(load_shared(layout_.input.get_offsets().read_offset)),
      write_offset_(load_shared(layout_.output.get_offsets().write_offset)),
      output_end_(write_offset_) {}

uint32_t PackedRings::load_input_end() const {
  return load_shared(layout_.input.get_offsets().write_offset, std::memory_order_seq_cst);
}

uint32_t PackedRings::load_output_end() const {
  return load_shared(layout_.output.get_offsets().read_offset, std::memory_order_acquire) +
         layout_.output.get_size();
}

size_t PackedRings::read_records(MutableBytes space) {
  const uint32_t available_size = load_input_end() - read_offset_;
  if (available_size == 0 || !check_distance(available_size, layout_.input)) {
    return 0;
  }
  const size_t size = std::min<size_t>(available_size, space.size());
  const auto [first, second] = split_range(layout_.input, read_offset_, size);
  copy_bytes(second, copy_bytes(first, space.data()));
  read_offset_ += size;
  store_shared(layout_.input.get_offsets().read_offset, read_offset_, std::memory_order_release);
  return size;
}

size_t PackedRings::write_records(Bytes records) {
  if (output_end_ - write_offset_ < records.size()) {
    output_end_ = load_output_end();
  }
  if (!check_distance(output_end_ - write_offset_, layout_.output)) {
    return 0;
  }
  const size_t size = std::min<size_t>(output_end_ - write_offset_, records.size());
  const auto [first, second] = split_range(layout_.output, write_offset_, size);
  copy_bytes(records.first(first.size()), first.data());
  copy_bytes(records.subspan(first.size(), second.size()), second.data());
  write_offset_ += size;
  // It must precede the load in needs_interrupt().
  store_shared(layout_.output.get_offsets().write_offset, write_offset_, std::memory_order_seq_cst);
  record_write(size == records.size(), output_end_);
  return size;
}

size_t PackedRings::measure_backlog() const {
  const uint32_t size = layout_.output.get_size();
  return size - std::min(size, load_output_end() - write_offset_);
}

}  // namespace zinnia::memif
