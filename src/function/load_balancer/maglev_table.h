#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "function/load_balancer/load_balancer_settings.h"

namespace zinnia {

// Weighted Maglev hashing (Eisenbud et al., NSDI 2016). Backends take turns to claim the first free
// slot of their own permutation, so a change of backends moves few slots. The table is filled in
// bounded steps, because the packet thread builds it.
class MaglevTable {
 public:
  // A prime, with 64 slots per backend at kMaxBackendCount.
  static constexpr uint32_t kSlotCount = 16381;

  MaglevTable() = default;
  // Draining backends get no slots.
  explicit MaglevTable(std::span<const BackendSettings> backends);

  // True if both tables have, or will have, the same slots.
  bool has_same_backends(const MaglevTable& other) const;

  bool needs_build_step() const { return !claimants_.empty() && filled_count_ < kSlotCount; }
  void run_build_step();
  bool is_complete() const { return filled_count_ == kSlotCount; }

  // Returns an index into `backends`. The table must be complete.
  size_t get_backend(uint32_t hash) const { return slots_[(uint64_t{hash} * kSlotCount) >> 32]; }

 private:
  struct Claimant {
    uint64_t id;
    uint32_t weight;
    uint16_t index;
    uint32_t next_slot;
    uint32_t stride;
    // Rises by `weight` in each round. A slot costs max_weight_.
    uint32_t credit;
  };

  std::vector<Claimant> claimants_;
  uint32_t max_weight_ = 0;
  std::vector<uint16_t> slots_;
  uint32_t filled_count_ = 0;
  size_t turn_ = 0;
};

}  // namespace zinnia
