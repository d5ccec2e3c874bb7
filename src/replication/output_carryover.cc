#include "replication/output_carryover.h"

#include "replication/record_end.h"

namespace zinnia {
namespace {

constexpr uint64_t kBytesPerPart = uint64_t{256} << 10;

}  // namespace

OutputCarryover::OutputCarryover(std::shared_ptr<const SparseQueue> source, uint64_t begin)
    : source_(std::move(source)), source_offset_(begin) {
  for (ByteRange range = source_->find_known_range(begin); !range.is_empty();
       range = source_->find_known_range(range.end)) {
    size_ += range.end - range.begin;
  }
}

bool OutputCarryover::copy_part(ByteVector& buffer) {
  const ByteRange known = source_->find_known_range(source_offset_);
  source_offset_ = known.begin;
  while (source_offset_ < std::min(known.end, known.begin + kBytesPerPart)) {
    source_offset_ = find_record_end(source_->get_bytes(), source_offset_, known.end);
  }
  buffer.resize(source_offset_ - known.begin);
  source_->get_bytes().read(known.begin, buffer);
  destination_->fill(copied_size_, buffer);
  copied_size_ += buffer.size();
  return copied_size_ == size_;
}

}  // namespace zinnia
