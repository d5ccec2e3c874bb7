#include "shard/shard_map.h"

#include <algorithm>

namespace zinnia {
namespace {

constexpr int kLinkTagCount = 256 / kMaxShardCount;

// Returns members_size() if no member has `shard_index`.
int find_member(const proto::EndpointGroup& group, uint32_t shard_index) {
  return static_cast<int>(
      std::ranges::find(group.members(), shard_index, &proto::EndpointGroup::Member::index) -
      group.members().begin());
}

uint32_t count_buckets(const proto::EndpointGroup& group) {
  return std::min(group.steering().modulus(), kMaxBucketCount);
}

bool is_transfer_valid(const proto::EndpointGroup& group) {
  const proto::BucketTransfer& transfer = group.transfer();
  const auto is_shard = [&](uint32_t index) {
    return index < kMaxShardCount && find_member(group, index) < group.members_size();
  };
  return transfer.id() != 0 && transfer.source_index() != transfer.target_index() &&
         is_shard(transfer.source_index()) && is_shard(transfer.target_index()) &&
         std::ranges::all_of(view_string(transfer.buckets()),
                             [&](uint8_t bucket) { return bucket < count_buckets(group); });
}

}  // namespace

uint32_t get_link_index(const proto::EndpointGroup& group, uint32_t member_index) {
  const Bytes tags = view_string(group.link_tags());
  return member_index + (member_index < tags.size() ? tags[member_index] * kMaxShardCount : 0);
}

EndpointId get_shard_id(const proto::EndpointGroup& group, uint32_t shard_index) {
  const int position = find_member(group, shard_index);
  return position < group.members_size() ? group.members(position).endpoint_id() : 0;
}

bool owns_buckets(const proto::EndpointGroup& group, uint32_t shard_index) {
  return std::ranges::count(view_string(group.bucket_owners()), shard_index) != 0;
}

EndpointId get_retiring_shard_id(const proto::EndpointGroup& group) {
  const uint32_t index = group.transfer().source_index();
  return group.transfer().phase() >= proto::BucketTransfer::PHASE_REDIRECTING &&
                 !owns_buckets(group, index)
             ? get_shard_id(group, index)
             : 0;
}

void remove_shard(proto::EndpointGroup& group, uint32_t shard_index) {
  group.mutable_members()->DeleteSubrange(find_member(group, shard_index), 1);
  std::string& tags = *group.mutable_link_tags();
  tags.resize(kMaxShardCount);
  tags[shard_index] = static_cast<char>((tags[shard_index] + 1) % kLinkTagCount);
}

bool is_shard_map_valid(const proto::EndpointGroup& group) {
  return is_steering_valid(group.steering()) &&
         (!group.has_transfer() || is_transfer_valid(group)) &&
         group.bucket_owners().size() == count_buckets(group) &&
         std::ranges::all_of(group.bucket_owners(), [&](uint8_t owner) {
           return owner < kMaxShardCount && find_member(group, owner) < group.members_size();
         });
}

void distribute_buckets(proto::EndpointGroup& group) {
  std::string& owners = *group.mutable_bucket_owners();
  owners.resize(count_buckets(group));
  for (int bucket = 0; bucket < std::ssize(owners); ++bucket) {
    owners[bucket] = static_cast<char>(group.members(bucket % group.members_size()).index());
  }
}

void specialize_config(proto::VSwitchConfig& config, EndpointId vswitch_id,
                       const proto::EndpointGroup& shards, uint32_t shard_index) {
  config.mutable_shard()->set_vswitch_id(vswitch_id);
  config.mutable_shard()->set_index(shard_index);
  *config.mutable_shard()->mutable_steering() = shards.steering();
  for (proto::Port& port : *config.mutable_ports()) {
    port.set_link_id(derive_link_id(port.link_id(), get_link_index(shards, shard_index)));
  }
}

ShardSelector::ShardSelector(const proto::EndpointGroup& group, LinkId link_id)
    : steering_(group.steering()),
      side_(std::ranges::count(group.inside_link_ids(), get_logical_link_id(link_id),
                               get_logical_link_id) != 0
                ? Side::kInside
                : Side::kOutside) {
  std::ranges::transform(group.bucket_owners(), members_.begin(),
                         [&](uint8_t owner) { return find_member(group, owner); });
}

}  // namespace zinnia
