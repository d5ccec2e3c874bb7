#include "function/load_balancer/maglev_table.h"

#include <algorithm>
#include <tuple>

namespace zinnia {
namespace {

constexpr uint16_t kFreeSlot = 0xffff;

struct Claimant {
  uint64_t id;
  uint32_t weight;
  uint16_t index;
  uint32_t next_slot;
  uint32_t stride;
  // Rises by `weight` in each round. A slot costs the highest weight.
  uint32_t credit;
};

}  // namespace

MaglevTable::MaglevTable(std::span<const BackendSettings> backends) {
  std::vector<Claimant> claimants;
  uint32_t max_weight = 0;
  for (size_t index = 0; index < backends.size(); ++index) {
    const BackendSettings& backend = backends[index];
    if (!backend.is_draining) {
      claimants.push_back({backend.id, backend.weight, static_cast<uint16_t>(index),
                           static_cast<uint32_t>(backend.id) % kSlotCount,
                           static_cast<uint32_t>(backend.id >> 32) % (kSlotCount - 1) + 1, 0});
      max_weight = std::max(max_weight, backend.weight);
    }
  }
  slots_.resize(claimants.empty() ? 0 : kSlotCount, kFreeSlot);
  for (size_t turn = 0, filled_count = 0; filled_count < slots_.size(); ++turn) {
    Claimant& claimant = claimants[turn % claimants.size()];
    claimant.credit += claimant.weight;
    if (claimant.credit < max_weight) {
      continue;
    }
    claimant.credit -= max_weight;
    uint32_t slot = claimant.next_slot;
    while (slots_[slot] != kFreeSlot) {
      slot += claimant.stride;
      slot -= slot >= kSlotCount ? kSlotCount : 0;
    }
    slots_[slot] = claimant.index;
    claimant.next_slot = slot;
    ++filled_count;
  }
}

}  // namespace zinnia
