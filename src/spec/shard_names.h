#pragma once

// Requests and replies name a shard VSWITCH:INDEX. A vswitch without `sharding` counts as its own
// only shard, and keeps its name.

#include <string>
#include <string_view>
#include <vector>

#include "zinnia/api.pb.h"

namespace zinnia {

std::string format_shard_name(std::string_view vswitch_name, uint32_t index);
// Such as "1 shard".
std::string format_shard_count(uint32_t count);
bool is_shard_name(std::string_view name);
// Returns `name` without its shard index, if it has one.
std::string_view strip_shard_index(std::string_view name);
// Whether `selector` is empty, or names the shard or its vswitch.
bool selects_shard(std::string_view selector, std::string_view shard_name);

// The shards with which the vswitch starts.
std::vector<std::string> list_shard_names(const proto::VSwitchSpec& vswitch);
// The views that have a primary.
std::vector<const proto::VSwitchView*> list_shard_views(const proto::VSwitchView& vswitch);
std::vector<const proto::VSwitchView*> list_shard_views(const proto::SliceView& slice);

}  // namespace zinnia
