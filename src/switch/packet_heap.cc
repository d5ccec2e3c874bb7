#include "switch/packet_heap.h"

#include <linux/mman.h>
#include <malloc.h>
#include <sys/mman.h>

#include <new>
#include <utility>

#include "io/file_descriptor.h"
#include "switch/page_arena.h"

namespace zinnia {
namespace {

constexpr int kRetentionBytes = 16 << 20;
// Covers the default --capacity-flows: a table takes about half a byte of heap for each entry.
constexpr size_t kReservedBytes = kRetentionBytes * 3 / 4;

void advise_kernel(uintptr_t address, size_t size, int advice) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the range belongs to no single object.
  madvise(reinterpret_cast<void*>(address), size, advice);
}

// A hypervisor may back a huge page only when it is first written, which takes 5 to 15 ms. The
// kernel allocates this one next. See journal/copy-thread.md.
void warm_free_huge_page() {
  constexpr size_t kSize = 2 * PageArena::kHugePageSize;
  void* mapping = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(mapping == MAP_FAILED ? -1 : 0, "mmap of a huge page");
  madvise(mapping, kSize, MADV_HUGEPAGE);
  // At any alignment, this byte is in a whole huge page of the mapping.
  static_cast<volatile uint8_t*>(mapping)[PageArena::kHugePageSize] = 1;
  munmap(mapping, kSize);
}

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

void PacketHeap::prefault_pages() const {
  advise_kernel(begin_, kReservedBytes, MADV_POPULATE_WRITE);
}

bool PacketHeap::has_uncollapsed_pages() const { return collapsed_bytes_ < kReservedBytes; }

uintptr_t PacketHeap::take_uncollapsed_page() {
  return begin_ + std::exchange(collapsed_bytes_, collapsed_bytes_ + PageArena::kHugePageSize);
}

void PacketHeap::collapse_huge_page(uintptr_t address) {
  advise_kernel(address, PageArena::kHugePageSize, MADV_POPULATE_WRITE);
  // The packet thread cannot use the range during the collapse.
  warm_free_huge_page();
  advise_kernel(address, PageArena::kHugePageSize, MADV_COLLAPSE);
}

}  // namespace zinnia
