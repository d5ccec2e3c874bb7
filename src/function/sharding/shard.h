#pragma once

#include "function/sharding/shared_values.h"

namespace zinnia {

// What the functions of a shard know about their vswitch's shards.
class Shard {
 public:
  Shard(StateStore& store, const proto::ShardIdentity& identity)
      : steering_(identity.steering()), index_(identity.index()), values_(store, index_) {
    set_bucket_owners({});
  }

  // `owners` is EndpointGroup.bucket_owners, or empty while that is unknown.
  void set_bucket_owners(std::string_view owners) {
    owners_.fill(kMaxShardCount);
    std::ranges::copy(owners, owners_.begin());
  }

  void copy_bucket_owners(const Shard& other) { owners_ = other.owners_; }

  const Steering& get_steering() const { return steering_; }
  uint32_t get_index() const { return index_; }
  bool owns_bucket(Bucket bucket) const { return owners_[bucket] == index_; }
  uint32_t get_owner(Bucket bucket) const { return owners_[bucket]; }
  SharedValues& get_values() { return values_; }

 private:
  Steering steering_;
  uint32_t index_;
  std::array<uint8_t, kMaxBucketCount> owners_;
  SharedValues values_;
};

}  // namespace zinnia
