#include "function/load_balancer/maglev_table.h"

#include <algorithm>
#include <tuple>

namespace zinnia {
namespace {

constexpr uint16_t kFreeSlot = 0xffff;
// Turns and probes. The search for one slot may add up to kSlotCount probes.
constexpr int kOperationsPerStep = 4096;

}  // namespace

MaglevTable::MaglevTable(std::span<const BackendSettings> backends) {
  claimants_.reserve(backends.size());
  for (size_t index = 0; index < backends.size(); ++index) {
    const BackendSettings& backend = backends[index];
    if (!backend.is_draining) {
      claimants_.push_back({backend.id, backend.weight, static_cast<uint16_t>(index),
                            static_cast<uint32_t>(backend.id) % kSlotCount,
                            static_cast<uint32_t>(backend.id >> 32) % (kSlotCount - 1) + 1, 0});
      max_weight_ = std::max(max_weight_, backend.weight);
    }
  }
}

bool MaglevTable::has_same_backends(const MaglevTable& other) const {
  const auto get_identity = [](const Claimant& claimant) {
    return std::tuple(claimant.id, claimant.weight, claimant.index);
  };
  return std::ranges::equal(claimants_, other.claimants_, {}, get_identity, get_identity);
}

void MaglevTable::run_build_step() {
  slots_.resize(kSlotCount, kFreeSlot);
  for (int budget = kOperationsPerStep; budget > 0 && needs_build_step(); --budget) {
    Claimant& claimant = claimants_[turn_];
    turn_ = turn_ + 1 == claimants_.size() ? 0 : turn_ + 1;
    claimant.credit += claimant.weight;
    if (claimant.credit < max_weight_) {
      continue;
    }
    claimant.credit -= max_weight_;
    uint32_t slot = claimant.next_slot;
    for (; slots_[slot] != kFreeSlot; --budget) {
      slot += claimant.stride;
      slot -= slot >= kSlotCount ? kSlotCount : 0;
    }
    slots_[slot] = claimant.index;
    claimant.next_slot = slot;
    ++filled_count_;
  }
}

}  // namespace zinnia
