#pragma once

#include <cstddef>
#include <cstdint>

namespace zinnia {

// With glibc's defaults the packet thread would unmap heap blocks of 128 KiB or more as it frees
// them, and fault them in again at the next use. Call this before any other thread starts.
void retain_freed_heap();

// The start of the packet thread's malloc() arena, which holds the state of its slices.
class PacketHeap {
 public:
  // Grows the calling thread's arena without touching it. Later growth costs an mprotect() that
  // waits for the control thread's changes of the address space.
  PacketHeap();

  void prefault_pages() const;

  bool has_uncollapsed_pages() const;
  // Returns the address of the next range for collapse_huge_page().
  uintptr_t take_uncollapsed_page();
  // The 4 KiB pages of dozens of slices exceed the TLB. See journal/slice-visits.md. This has no
  // effect before Linux 6.1, and blocks the users of the page while it is copied. Any thread may
  // call it.
  static void collapse_huge_page(uintptr_t address);

 private:
  uintptr_t begin_;
  size_t collapsed_bytes_ = 0;
};

}  // namespace zinnia
