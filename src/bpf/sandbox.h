#pragma once

#include <array>
#include <cstdint>

#include "base/check.h"
#include "bpf/helper_ids.h"

namespace zinnia::bpf {

// A program's address has 32 bits: the index of a region, and an offset in it. No host address is
// visible to the program.
inline constexpr int kRegionShift = 24;
inline constexpr uint32_t kRegionCount = 256;
enum Region : uint32_t {
  kContextRegion = 1,
  kStackRegion,
  kConstantRegion,
  kPacketRegion,
  // The values of the tables that have `entries`.
  kSettingsRegion,
  kFirstValueRegion,
};
constexpr uint32_t get_region_address(uint32_t region) { return region << kRegionShift; }

inline constexpr int kFrameSize = 512;
inline constexpr int kMaxFrameCount = 8;

enum class Trap : uint32_t {
  kNone,
  kMemory,
  kBudget,
  // A helper got a value that no map has as its address.
  kArgument,
  kEntryLimit,
  // Ends a run that only collects a key for prefetching, and is no error.
  kProbed,
};

// Returns all ones if `left` is below `right`, and otherwise zero. Unlike a branch, the result is
// not predicted, so it stops a speculative access past a failed check.
inline uint64_t compute_below_mask(uint64_t left, uint64_t right) {
  uint64_t mask = 0;
  asm volatile("cmp %2, %1; sbb %0, %0" : "=r"(mask) : "r"(left), "r"(right) : "cc");
  return mask;
}

struct Sandbox;
using HelperFunction = uint64_t (*)(uint64_t, uint64_t, uint64_t, uint64_t, uint64_t, Sandbox*);

// Everything that a running program can address or call.
struct Sandbox {
  void map_region(uint32_t region, const void* data, size_t size, bool is_writable) {
    ZINNIA_CHECK(region < kRegionCount && size < get_region_address(1));
    const uint64_t address = get_region_address(region);
    read_ends[region] = address + size;
    write_ends[region] = is_writable ? address + size : 0;
    host_offsets[region] = reinterpret_cast<uintptr_t>(data) - address;
  }
  void unmap_region(uint32_t region) { read_ends[region] = write_ends[region] = 0; }
  // Precedes the runs of code with `frame_count` frames, each of which first zeroes them.
  void map_stack(uint32_t frame_count) {
    ZINNIA_CHECK(frame_count <= kMaxFrameCount);
    map_region(kStackRegion, stack.data(), size_t{frame_count} * kFrameSize, true);
  }

  // Returns null, and sets `trap`, unless all `size` bytes at `address` are accessible.
  uint8_t* translate_address(uint32_t address, uint32_t size, bool is_write) {
    const uint32_t region = address >> kRegionShift;
    // An access of zero bytes is checked as one byte.
    const uint64_t last = uint64_t{address} + size - static_cast<uint64_t>(size != 0);
    const uint64_t mask = compute_below_mask(last, (is_write ? write_ends : read_ends)[region]);
    if (mask == 0) [[unlikely]] {
      trap = Trap::kMemory;
    }
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<uint8_t*>((host_offsets[region] + address) & mask);
  }

  // Returns false, and sets `trap`, if less than `cost` remains.
  bool charge_budget(uint32_t cost) {
    budget -= cost;
    if (budget < 0) [[unlikely]] {
      trap = Trap::kBudget;
    }
    return budget >= 0;
  }

  // What the machine code accesses if the CPU speculates past a failed check.
  uint64_t speculation_target = 0;
  // In instructions. Each basic block is charged before it runs.
  int64_t budget = 0;
  Trap trap = Trap::kNone;
  // The instruction that trapped, or the first of the block that exceeded the budget.
  uint32_t trap_index = 0;
  // The machine code restores it after a trap in a nested call.
  uint64_t host_stack_pointer = 0;
  void* host = nullptr;
  // In the order of kHelperIds. A helper charges its own cost.
  std::array<HelperFunction, kHelperIds.size()> helpers{};
  alignas(64) std::array<uint8_t, size_t{kMaxFrameCount} * kFrameSize> stack{};
  std::array<uint64_t, kRegionCount> read_ends{};
  std::array<uint64_t, kRegionCount> write_ends{};
  std::array<uint64_t, kRegionCount> host_offsets{};
};

// Compiled code, which has the same effects as interpret_code(). See jit/program_compiler.h.
struct MachineCode {
  // Clang's sanitizer would read a type signature before the entry point.
  __attribute__((no_sanitize("undefined"))) uint64_t run_code(Sandbox& sandbox) const {
    return entry_point(&sandbox);
  }

  uint64_t (*entry_point)(Sandbox*);
};

}  // namespace zinnia::bpf
