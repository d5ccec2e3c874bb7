#include "reconciler/slices/shards.h"

#include <fmt/format.h>

#include "function/sharding/steering_derivation.h"
#include "reconciler/slices/shard_maps.h"
#include "reconciler/state/endpoint_groups.h"
#include "shard/shard_map.h"
#include "spec/slice_validation.h"

namespace zinnia::reconciler {
namespace {

// Until its merge has ended, a vswitch keeps the shards that `spec` takes from it.
absl::Status check_excess_shards(proto::SliceSpec spec, const proto::SliceRecord& previous) {
  std::vector<std::string> names;
  for (const proto::SliceRecord::VSwitch& entry : previous.vswitches()) {
    const auto vswitch = std::ranges::find(*spec.mutable_vswitches(), entry.config().name(),
                                           &proto::VSwitchSpec::name);
    const uint32_t count = entry.shards().members_size();
    if (vswitch != spec.mutable_vswitches()->end() && count > vswitch->sharding().max_shards()) {
      vswitch->mutable_sharding()->set_min_shards(count);
      vswitch->mutable_sharding()->set_max_shards(count);
      names.push_back(vswitch->name());
    }
  }
  const absl::Status status = names.empty() ? absl::OkStatus() : validate_slice(spec);
  return status.ok() ? status
                     : absl::FailedPreconditionError(fmt::format(
                           "the shards of {} run until their merge ends, so apply the change of "
                           "`sharding` alone first, with --wait: {}",
                           fmt::join(names, ", "), std::string(status.message())));
}

// Returns the setting of `spec` that rules out every bucket transfer, or an empty string.
std::string describe_transfer_ban(const proto::SliceSpec& spec) {
  // The copies of two shards could disagree on the owner of a bucket, and a new shard would not
  // know of a state loss.
  if (spec.remote_replica()) {
    return "remote_replica";
  }
  // A transfer could reorder the frames that wait for a neighbor's address. See
  // journal/bucket-transfers.md.
  for (const proto::AttachmentSpec& attachment : spec.attachments()) {
    if (attachment.all_active() && attachment.has_vxlan() && !attachment.addresses().empty()) {
      return fmt::format("attachment {} has routed VXLAN lanes", attachment.name());
    }
  }
  return "";
}

const proto::ShardingSpec& find_sharding(const proto::SliceSpec& spec, const std::string& name) {
  const auto vswitch = std::ranges::find(spec.vswitches(), name, &proto::VSwitchSpec::name);
  return vswitch != spec.vswitches().end() ? vswitch->sharding()
                                           : proto::ShardingSpec::default_instance();
}

absl::Status check_bucket_count(const proto::SliceRecord::VSwitch& entry, uint32_t shard_count) {
  const size_t bucket_count = entry.shards().bucket_owners().size();
  return shard_count <= bucket_count
             ? absl::OkStatus()
             : absl::FailedPreconditionError(fmt::format(
                   "vswitch {} cannot have {} shards, because its NAT pool had {} addresses when "
                   "it got `sharding`; remove `sharding` with --wait, and add it again",
                   entry.config().name(), shard_count, bucket_count));
}

// Refuses a `spec` that would allow a split or merge. `cause` starts the message.
absl::Status check_fixed_shard_counts(const proto::SliceSpec& spec,
                                      const proto::SliceRecord& previous, std::string_view cause) {
  for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
    const uint32_t min_count = std::max(vswitch.sharding().min_shards(), 1U);
    const auto entry = std::ranges::find(previous.vswitches(), vswitch.name(),
                                         [](const auto& other) { return other.config().name(); });
    const uint32_t count = entry != previous.vswitches().end()
                               ? std::max<uint32_t>(entry->shards().members_size(), 1)
                               : min_count;
    if (min_count != count || std::max(vswitch.sharding().max_shards(), 1U) != count) {
      return absl::InvalidArgumentError(
          fmt::format("{}: vswitch {} cannot split or merge, so its min_shards and "
                      "max_shards must be {}",
                      cause, vswitch.name(), count));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_transfer_allowed(const proto::SliceSpec& spec,
                                    const proto::SliceRecord::VSwitch& entry,
                                    uint32_t shard_count) {
  if (const std::string ban = describe_transfer_ban(spec); !ban.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("{}: vswitch {} cannot split or merge", ban, entry.config().name()));
  }
  return check_bucket_count(entry, shard_count);
}

absl::Status check_sharding(const ClusterState& state, const proto::SliceSpec& spec,
                            const proto::SliceRecord& previous) {
  if (absl::Status status = check_excess_shards(spec, previous); !status.ok()) {
    return status;
  }
  if (const std::string ban = describe_transfer_ban(spec); !ban.empty()) {
    absl::Status status = check_fixed_shard_counts(spec, previous, ban);
    status.Update(check_no_resharding(state.store, previous));
    if (!status.ok()) {
      return status;
    }
  }
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    const proto::VSwitchSpec& vswitch = spec.vswitches(index);
    const std::string path = fmt::format("vswitches[{}].sharding", index);
    const auto entry = std::ranges::find_if(previous.vswitches(), [&](const auto& candidate) {
      return candidate.config().name() == vswitch.name();
    });
    if (entry == previous.vswitches().end() || !entry->has_shards()) {
      continue;
    }
    const proto::Steering& steering = entry->shards().steering();
    std::optional<FunctionError> error = check_steering(vswitch.functions(), steering);
    if (!error && entry->shards().members_size() > 1) {
      error =
          check_static_mapping_update(entry->config().functions(), vswitch.functions(), steering);
    }
    if (error) {
      return absl::FailedPreconditionError(
          fmt::format("vswitches[{}].{}: {}", index, error->path, error->message));
    }
    // Release 0.3.0 has stored such limits, and other updates of those slices stay possible.
    const proto::ShardingSpec& former = find_sharding(previous.spec(), vswitch.name());
    const proto::ShardingSpec& limits = vswitch.sharding();
    if (absl::Status status = check_bucket_count(*entry, limits.max_shards());
        !status.ok() &&
        (limits.max_shards() > former.max_shards() || limits.min_shards() > former.min_shards())) {
      return absl::FailedPreconditionError(
          fmt::format("{}: {}", path, std::string(status.message())));
    }
  }
  return absl::OkStatus();
}

absl::Status check_update_beside_resharding(const StoreCache& store,
                                            const proto::SliceRecord& stored,
                                            const proto::SliceRecord& slice) {
  const absl::Status status = check_no_resharding(store, stored);
  return status.ok() || std::ranges::is_permutation(stored.link_ids(), slice.link_ids())
             ? absl::OkStatus()
             : absl::AbortedError("the update changes links, but " + std::string(status.message()));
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
    specialize_config(config, entry.id(), entry.shards(), get_member_index(entry.shards(), id));
  }
  return config;
}

}  // namespace zinnia::reconciler
