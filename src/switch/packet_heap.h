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

  // Any thread may call these, and neither changes the contents.
  void prefault_pages() const;
  // The 4 KiB pages of dozens of slices exceed the TLB. See journal/slice-visits.md. This has no
  // effect before Linux 6.1, and blocks the users of each huge page while it is copied.
  void collapse_into_huge_pages() const;

 private:
  void advise_kernel(int advice) const;

  uintptr_t begin_;
};

}  // namespace zinnia
