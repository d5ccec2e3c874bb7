#include "reconciler/slices/shards.h"

#include <fmt/format.h>

#include "function/sharding/steering_derivation.h"
#include "reconciler/state/endpoint_groups.h"
#include "shard/shard_map.h"

namespace zinnia::reconciler {
namespace {

constexpr FeatureLevel kShardingLevel = 3;

std::string describe_shard_count(size_t count) {
  return count == 0 ? "no sharding" : fmt::format("{} shard{}", count, count == 1 ? "" : "s");
}

}  // namespace

absl::Status check_sharding(const ClusterState& state, const proto::SliceSpec& spec,
                            const proto::SliceRecord& previous) {
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    const proto::VSwitchSpec& vswitch = spec.vswitches(index);
    const std::string path = fmt::format("vswitches[{}].sharding", index);
    if (absl::Status status = state.check_feature_level(kShardingLevel, path + ": sharding");
        vswitch.has_sharding() && !status.ok()) {
      return status;
    }
    const auto entry = std::ranges::find_if(previous.vswitches(), [&](const auto& candidate) {
      return candidate.config().name() == vswitch.name();
    });
    if (entry == previous.vswitches().end()) {
      continue;
    }
    const size_t count = entry->shards().members_size();
    if (count != vswitch.sharding().min_shards()) {
      return absl::FailedPreconditionError(fmt::format(
          "{}: vswitch {} runs with {}, and cannot change to {}; rename it to create a new "
          "vswitch, which discards its flows",
          path, vswitch.name(), describe_shard_count(count),
          describe_shard_count(vswitch.sharding().min_shards())));
    }
    if (const auto error = count != 0
                               ? check_steering(vswitch.functions(), entry->shards().steering())
                               : std::nullopt) {
      return absl::FailedPreconditionError(
          fmt::format("vswitches[{}].{}: {}", index, error->path, error->message));
    }
  }
  return absl::OkStatus();
}

void compile_shard_map(const StoreCache& store, proto::SliceRecord::VSwitch& entry) {
  proto::EndpointGroup& shards = *entry.mutable_shards();
  const uint64_t next_version = store.get_successor(shards.version());
  if (!shards.has_steering()) {
    derive_steering(entry.config().functions(), shards.members_size(), *shards.mutable_steering());
    distribute_buckets(shards);
    shards.set_version(next_version);
  }
  const auto& ports = entry.config().ports();
  const auto inside = std::ranges::find(ports, "inside", &proto::Port::name);
  auto& link_ids = *shards.mutable_inside_link_ids();
  if (inside != ports.end() && std::ranges::count(link_ids, inside->link_id()) == 0) {
    // The sender of the replaced link may get this version before its own update.
    link_ids.erase(link_ids.begin(), link_ids.end() - std::min(link_ids.size(), 1));
    link_ids.Add(inside->link_id());
    shards.set_version(next_version);
  }
}

proto::VSwitchConfig make_shard_config(const proto::SliceRecord& slice, EndpointId id) {
  const proto::SliceRecord::VSwitch& entry = get_vswitch_entry(slice, id);
  proto::VSwitchConfig config = entry.config();
  if (entry.has_shards()) {
    specialize_config(config, entry.id(), entry.shards().steering(),
                      get_member_index(entry.shards(), id));
  }
  return config;
}

}  // namespace zinnia::reconciler
