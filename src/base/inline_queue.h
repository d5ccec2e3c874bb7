#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>

namespace zinnia {

// A contiguous FIFO queue that stores `kInlineCount` elements in the object. A queue that empties
// starts again at the same address, whereas a std::deque moves on to memory that is not in the
// cache. The methods are those of std::deque, but every change invalidates references.
template <typename T, size_t kInlineCount>
class InlineQueue {
 public:
  bool empty() const { return elements_.empty(); }
  size_t size() const { return elements_.size() - head_; }

  T* begin() { return elements_.data() + head_; }
  T* end() { return elements_.data() + elements_.size(); }
  const T* begin() const { return elements_.data() + head_; }
  const T* end() const { return elements_.data() + elements_.size(); }
  T& operator[](size_t index) { return begin()[index]; }
  const T& operator[](size_t index) const { return begin()[index]; }
  T& front() { return *begin(); }
  const T& front() const { return *begin(); }
  T& back() { return elements_.back(); }
  const T& back() const { return elements_.back(); }

  void push_back(const T& element) { elements_.push_back(element); }

  void pop_front() {
    ++head_;
    compact_elements();
  }

  void pop_back() { resize(size() - 1); }
  void clear() { resize(0); }

  void resize(size_t count) {
    elements_.resize(head_ + count);
    compact_elements();
  }

  // The storage, for WorkingSet::add_storage().
  const T* data() const { return elements_.data(); }
  size_t capacity() const { return elements_.capacity(); }

 private:
  // A backlog's storage is freed when it has drained.
  static constexpr size_t kMaxIdleCapacity = 1024;

  // Moves at most one element for each that was removed.
  void compact_elements() {
    if (head_ < size()) {
      return;
    }
    std::move(begin(), end(), elements_.data());
    elements_.resize(size());
    head_ = 0;
    if (empty() && capacity() > kMaxIdleCapacity) {
      elements_.shrink_to_fit();
    }
  }

  absl::InlinedVector<T, kInlineCount> elements_;
  // The number of removed elements at the start of `elements_`.
  size_t head_ = 0;
};

}  // namespace zinnia
