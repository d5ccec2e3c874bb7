#pragma once

#include <cstdint>
#include <string>

namespace zinnia {

// Versions all formats together: tunnel messages, logs, tables, restart state, the control protocol
// and the store. A program reads every level from kMinFeatureLevel to kMaxFeatureLevel, and writes
// the cluster's active one. That rises only once every process reads the next level, so a process
// may learn of the change at any later time. See docs/upgrades.md.
using FeatureLevel = uint32_t;

inline constexpr FeatureLevel kMinFeatureLevel = 4;
inline constexpr FeatureLevel kMaxFeatureLevel = 5;

constexpr bool is_feature_level_supported(FeatureLevel level) {
  return level >= kMinFeatureLevel && level <= kMaxFeatureLevel;
}

// The first level. A stored record keeps the level of its last write, and a switch of release 0.3.1
// announces this one until a controller tells it the active level.
inline constexpr FeatureLevel kFirstFeatureLevel = 2;

constexpr bool is_feature_level_known(FeatureLevel level) {
  return level >= kFirstFeatureLevel && level <= kMaxFeatureLevel;
}

// The error message for a running cluster whose `active_level` is below kMinFeatureLevel.
inline std::string describe_unsupported_level(FeatureLevel active_level) {
  return "the cluster runs at feature level " + std::to_string(active_level) +
         ", but this release needs level " + std::to_string(kMinFeatureLevel) +
         "; first install release 0.3.1 everywhere and run its `zinnia upgrade finalize`, or stop "
         "every controller and switch before the upgrade";
}

}  // namespace zinnia
