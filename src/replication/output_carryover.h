#pragma once

#include <memory>

#include "stream/sparse_queue.h"

namespace zinnia {

// Copies the outputs that a lost gateway cannot have delivered to the start of the link that
// replaces its link. Until they are copied, and on the followers, they are a hole in that link.
class OutputCarryover {
 public:
  // Takes the records of `source` from `begin` on, without those in its holes.
  OutputCarryover(std::shared_ptr<const SparseQueue> source, uint64_t begin);

  uint64_t get_size() const { return size_; }
  void set_destination(std::shared_ptr<SparseQueue> queue) { destination_ = std::move(queue); }

  // Copies a bounded part. Returns true if that was the last.
  bool copy_part(ByteVector& buffer);

 private:
  std::shared_ptr<const SparseQueue> source_;
  std::shared_ptr<SparseQueue> destination_;
  uint64_t source_offset_;
  uint64_t size_ = 0;
  uint64_t copied_size_ = 0;
};

}  // namespace zinnia
