#pragma once

#include "function/sharding/shared_values.h"

namespace zinnia {

// What the functions of a shard know about their vswitch's shards.
class Shard {
 public:
  Shard(StateStore& store, const proto::ShardIdentity& identity)
      : steering_(identity.steering()), index_(identity.index()), values_(store, index_) {
    owners_.fill(kMaxShardCount);
  }

  void set_steering(const proto::Steering& settings) { steering_ = Steering(settings); }
  // `owners` is EndpointGroup.bucket_owners, or empty while that is unknown. Returns whether this
  // shard has gained a bucket from another, or lost one.
  bool set_bucket_owners(std::string_view owners) {
    const auto former_owners = owners_;
    owners_.fill(kMaxShardCount);
    std::ranges::copy(owners, owners_.begin());
    if (owners_ == former_owners) {
      return false;
    }
    std::optional<uint32_t> source_index;
    bool has_lost_bucket = false;
    for (Bucket bucket = 0; bucket < kMaxBucketCount; ++bucket) {
      if (former_owners[bucket] == index_) {
        has_lost_bucket |= !owns_bucket(bucket);
      } else if (owns_bucket(bucket) && former_owners[bucket] < kMaxShardCount) {
        source_index = former_owners[bucket];
      }
    }
    values_.set_owners(owners_, source_index);
    return source_index.has_value() || has_lost_bucket;
  }

  void copy_bucket_owners(const Shard& other) {
    owners_ = other.owners_;
    values_.set_owners(owners_, std::nullopt);
  }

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
