#pragma once

#include <sanitizer/asan_interface.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace zinnia {

inline constexpr size_t kPageSize = 64 * 1024;

// Free lists call these, so that the address sanitizer reports an access to a freed page. Both
// return `page`, and do nothing else in other builds.
inline uint8_t* poison_page(uint8_t* page) {
  ASAN_POISON_MEMORY_REGION(page, kPageSize);
  return page;
}
inline uint8_t* unpoison_page(uint8_t* page) {
  ASAN_UNPOISON_MEMORY_REGION(page, kPageSize);
  return page;
}

// The source of all bulk memory on the packet thread: tables, indexes and channel buffers. Pages
// have one size, so growth never copies and the daemon can fault them in on another thread.
class PageAllocator {
 public:
  virtual ~PageAllocator() = default;

  // Returns kPageSize bytes with arbitrary contents, aligned to 64 bytes. Never fails.
  virtual uint8_t* allocate_page() = 0;
  virtual void free_page(uint8_t* page) = 0;

  // False while allocate_page() would soon touch new memory. Work that can wait, such as applying
  // a snapshot, polls this and waits.
  virtual bool has_reserve() { return true; }

  // What remains of the memory that the switch may fill. It limits the backlogs of its slices.
  virtual uint64_t count_free_bytes() const { return UINT64_MAX; }
  bool is_over_capacity() const { return count_free_bytes() == 0; }
};

// A free list over the C++ heap, for tests and the simulator.
class HeapPageAllocator final : public PageAllocator {
 public:
  HeapPageAllocator() = default;
  HeapPageAllocator(const HeapPageAllocator&) = delete;
  HeapPageAllocator& operator=(const HeapPageAllocator&) = delete;
  ~HeapPageAllocator() override;

  uint8_t* allocate_page() override;
  void free_page(uint8_t* page) override;
  size_t get_used_page_count() const { return used_page_count_; }

 private:
  std::vector<uint8_t*> free_pages_;
  size_t used_page_count_ = 0;
};

}  // namespace zinnia
