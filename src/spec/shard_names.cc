#include "spec/shard_names.h"

#include <fmt/core.h>

#include <algorithm>

namespace zinnia {

std::string format_shard_name(std::string_view vswitch_name, uint32_t index) {
  return fmt::format("{}:{}", vswitch_name, index);
}

std::string format_shard_count(uint32_t count) {
  return fmt::format("{} shard{}", count, count == 1 ? "" : "s");
}

bool is_shard_name(std::string_view name) { return name.find(':') != std::string_view::npos; }

std::string_view strip_shard_index(std::string_view name) { return name.substr(0, name.find(':')); }

bool selects_shard(std::string_view selector, std::string_view shard_name) {
  return selector.empty() || selector == shard_name || selector == strip_shard_index(shard_name);
}

std::vector<std::string> list_shard_names(const proto::VSwitchSpec& vswitch) {
  if (!vswitch.has_sharding()) {
    return {vswitch.name()};
  }
  std::vector<std::string> names(vswitch.sharding().min_shards());
  for (uint32_t index = 0; index < names.size(); ++index) {
    names[index] = format_shard_name(vswitch.name(), index);
  }
  return names;
}

std::vector<const proto::VSwitchView*> list_shard_views(const proto::VSwitchView& vswitch) {
  if (vswitch.shards().empty()) {
    return {&vswitch};
  }
  return {vswitch.shards().pointer_begin(), vswitch.shards().pointer_end()};
}

std::vector<const proto::VSwitchView*> list_shard_views(const proto::SliceView& slice) {
  std::vector<const proto::VSwitchView*> views;
  for (const proto::VSwitchView& vswitch : slice.vswitches()) {
    std::ranges::copy(list_shard_views(vswitch), std::back_inserter(views));
  }
  return views;
}

}  // namespace zinnia
