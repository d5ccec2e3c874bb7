#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "function/load_balancer/load_balancer_settings.h"

namespace zinnia {

// Weighted Maglev hashing (Eisenbud et al., NSDI 2016). Backends take turns to claim the first free
// slot of their own permutation, so a change of backends moves few slots.
class MaglevTable {
 public:
  // A prime, with 64 slots per backend at kMaxBackendCount.
  static constexpr uint32_t kSlotCount = 16381;

  // Draining backends get no slots.
  explicit MaglevTable(std::span<const BackendSettings> backends);

  // True if no backend takes new flows.
  bool is_empty() const { return slots_.empty(); }

  // Returns an index into `backends`. The table must not be empty.
  size_t get_backend(uint32_t hash) const { return slots_[(uint64_t{hash} * kSlotCount) >> 32]; }

 private:
  std::vector<uint16_t> slots_;
};

}  // namespace zinnia
