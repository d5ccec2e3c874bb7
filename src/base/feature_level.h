#pragma once

#include <cstdint>

namespace zinnia {

// Versions all formats together: tunnel messages, logs, tables, restart state, the control protocol
// and the store. A program reads every level from kMinFeatureLevel to kMaxFeatureLevel, and writes
// the cluster's active one. That rises only once every process reads the next level, so a process
// may learn of the change at any later time. See docs/upgrades.md.
using FeatureLevel = uint32_t;

inline constexpr FeatureLevel kMinFeatureLevel = 2;
inline constexpr FeatureLevel kMaxFeatureLevel = 4;

constexpr bool is_feature_level_supported(FeatureLevel level) {
  return level >= kMinFeatureLevel && level <= kMaxFeatureLevel;
}

}  // namespace zinnia
