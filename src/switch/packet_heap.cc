#include "switch/packet_heap.h"

#include <linux/mman.h>
#include <malloc.h>
#include <sys/mman.h>

#include <new>

#include "switch/page_arena.h"

namespace zinnia {
namespace {

constexpr int kRetentionBytes = 16 << 20;
// Covers the default --capacity-flows: a table takes about half a byte of heap for each entry.
constexpr size_t kReservedBytes = kRetentionBytes * 3 / 4;

}  // namespace

void retain_freed_heap() {
  mallopt(M_MMAP_THRESHOLD, kRetentionBytes);
  mallopt(M_TRIM_THRESHOLD, kRetentionBytes);
}

PacketHeap::PacketHeap() {
  void* block = operator new(kReservedBytes);
  begin_ = reinterpret_cast<uintptr_t>(block) / PageArena::kHugePageSize * PageArena::kHugePageSize;
  operator delete(block);
}

void PacketHeap::prefault_pages() const { advise_kernel(MADV_POPULATE_WRITE); }

void PacketHeap::collapse_into_huge_pages() const {
  prefault_pages();
  advise_kernel(MADV_COLLAPSE);
}

void PacketHeap::advise_kernel(int advice) const {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the range belongs to no single object.
  madvise(reinterpret_cast<void*>(begin_), kReservedBytes, advice);
}

}  // namespace zinnia
