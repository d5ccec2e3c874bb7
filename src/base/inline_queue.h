#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace zinnia {

// A contiguous FIFO queue that stores `kInlineCount` elements in the object. A queue that empties
// starts again at the same address, whereas a std::deque moves on to memory that is not in the
// cache. The methods are those of std::deque, but every change invalidates references.
template <typename T, size_t kInlineCount>
class InlineQueue {
 public:
  bool empty() const { return head_ == tail_; }
  size_t size() const { return tail_ - head_; }

  T* begin() { return get_storage() + head_; }
  T* end() { return get_storage() + tail_; }
  const T* begin() const { return get_storage() + head_; }
  const T* end() const { return get_storage() + tail_; }
  T& operator[](size_t index) { return begin()[index]; }
  const T& operator[](size_t index) const { return begin()[index]; }
  T& front() { return *begin(); }
  const T& front() const { return *begin(); }
  T& back() { return end()[-1]; }
  const T& back() const { return end()[-1]; }

  void push_back(T element) {
    if (tail_ == capacity_) [[unlikely]] {
      move_elements(size() + 1);
    }
    get_storage()[tail_++] = std::move(element);
  }

  void pop_front() { release_element(get_storage()[head_++]); }
  void pop_front(uint32_t count)
    requires std::is_trivially_destructible_v<T>
  {
    head_ += count;
    rewind_if_empty();
  }
  void pop_back() { release_element(get_storage()[--tail_]); }
  void clear() { resize(0); }

  void resize(size_t count) {
    while (size() > count) {
      pop_back();
    }
    while (size() < count) {
      push_back({});
    }
  }

  // For WorkingSet::add_storage(). It is not named data(), which std::span would take for begin().
  const T* get_storage() const {
    return is_inline() ? inline_elements_.data() : heap_elements_.get();
  }
  size_t capacity() const { return capacity_; }

 private:
  // A backlog's storage is freed when it has drained.
  static constexpr size_t kMaxIdleCapacity = 1024;

  T* get_storage() { return is_inline() ? inline_elements_.data() : heap_elements_.get(); }
  bool is_inline() const { return heap_elements_ == nullptr; }

  void release_element(T& element) {
    if constexpr (!std::is_trivially_destructible_v<T>) {
      element = {};
    }
    rewind_if_empty();
  }

  void rewind_if_empty() {
    if (empty()) {
      head_ = tail_ = 0;
      if (capacity_ > kMaxIdleCapacity) [[unlikely]] {
        heap_elements_.reset();
        capacity_ = kInlineCount;
      }
    }
  }

  // Moves the elements to the start of a storage for at least `count`.
  [[gnu::noinline]] void move_elements(size_t count) {
    if (count <= std::max<size_t>(kInlineCount, capacity_ / 2)) {
      std::move(begin(), end(), get_storage());
    } else {
      capacity_ *= 2;
      auto elements = std::make_unique<HeapArray>(capacity_);
      std::move(begin(), end(), elements.get());
      heap_elements_ = std::move(elements);
    }
    tail_ -= head_;
    head_ = 0;
  }

  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a std::vector would add 16 bytes to every queue.
  using HeapArray = T[];

  std::unique_ptr<HeapArray> heap_elements_;
  uint32_t head_ = 0;
  uint32_t tail_ = 0;
  uint32_t capacity_ = kInlineCount;
  std::array<T, kInlineCount> inline_elements_{};
};

}  // namespace zinnia
