#pragma once

// An EndpointGroup of shards: which of them owns each bucket.

#include <array>
#include <optional>

#include "base/protocol.h"
#include "shard/steering.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Returns the ID of the link to or from the member with `member_index`. It is applied once for each
// end of a link, in either order, and member 0 does not change the ID.
constexpr LinkId derive_link_id(LinkId link_id, uint32_t member_index) {
  return link_id ^ (LinkId{member_index} << 56);
}

// Returns the ID from which `link_id` was derived.
constexpr LinkId get_logical_link_id(LinkId link_id) { return link_id << 8 >> 8; }

// Returns the argument of derive_link_id() for the member of `group` with `member_index`.
uint32_t get_link_index(const proto::EndpointGroup& group, uint32_t member_index);

// Returns zero if no member has `shard_index`.
EndpointId get_shard_id(const proto::EndpointGroup& group, uint32_t shard_index);

bool owns_buckets(const proto::EndpointGroup& group, uint32_t shard_index);

// Returns the source of a committed transfer that has left it without buckets, or zero.
EndpointId get_retiring_shard_id(const proto::EndpointGroup& group);

// Removes the member with `shard_index`, which owns no bucket. The next one gets other link IDs.
void remove_shard(proto::EndpointGroup& group, uint32_t shard_index);

// Whether `group`, which has steering settings, gives each bucket to one of its members, and
// transfers only those buckets, between two members.
bool is_shard_map_valid(const proto::EndpointGroup& group);

// Sets `group.bucket_owners` for a new vswitch, from its members and steering settings.
void distribute_buckets(proto::EndpointGroup& group);

// Turns the configuration of a vswitch into that of its shard `shard_index`.
void specialize_config(proto::VSwitchConfig& config, EndpointId vswitch_id,
                       const proto::EndpointGroup& shards, uint32_t shard_index);

// Selects the shard to which a sender passes a frame.
class ShardSelector {
 public:
  // `group` is valid and has steering settings. `link_id` is the sender's Port.link_id.
  ShardSelector(const proto::EndpointGroup& group, LinkId link_id);

  // Returns an index into `group.members`, which is also that of the link among the port's links.
  uint32_t select_member(Bytes frame) const { return members_[steering_.get_bucket(frame, side_)]; }

 private:
  Steering steering_;
  Side side_;
  // By bucket.
  std::array<uint8_t, kMaxBucketCount> members_{};
};

}  // namespace zinnia
