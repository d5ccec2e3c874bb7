#pragma once

// A restored store may lack any number of splits and merges. No transfer copies before every shard
// has committed it, so a majority of any one shard shows the last that can have changed an owner.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

inline constexpr const char* kRestoredReshardingReason =
    "the store was restored to a time before the end of the split or merge";

// Whether a switch reports a later map than that of `entry`, from a write that the store has lost.
bool is_shard_map_outdated(const ClusterState& state, const proto::SliceRecord::VSwitch& entry);
// Whether the map of `entry` must not be sent before adopt_shard_maps() has replaced it.
bool needs_map_adoption(const ClusterState& state, const proto::SliceRecord::VSwitch& entry);

// Records the maps and shards that the switches run, and deletes the shards outside those maps.
// Returns whether nothing is left to do.
bool adopt_shard_maps(Step& step, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
