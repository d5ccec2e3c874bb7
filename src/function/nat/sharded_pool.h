#pragma once

#include "function/nat/nat_settings.h"
#include "function/sharding/shard.h"

namespace zinnia {

// The pool of a sharded NAT. A subscriber uses only addresses of its own bucket, so its packets and
// their replies reach the same shard.
class ShardedPool {
 public:
  // Each bucket has an address in `pool`.
  ShardedPool(const AddressPool& pool, const proto::Steering& settings)
      : steering_(settings), addresses_(steering_.get_bucket_count()) {
    for (uint32_t index = 0; index < pool.get_address_count(); ++index) {
      const uint32_t address = pool.get_address(index);
      addresses_[steering_.get_address_bucket(address)].push_back(address);
    }
  }

  std::span<const uint32_t> get_addresses(uint32_t subscriber) const {
    return addresses_[steering_.get_address_bucket(subscriber)];
  }

  size_t count_addresses(const Shard& shard) const {
    size_t address_count = 0;
    for (Bucket bucket = 0; bucket < addresses_.size(); ++bucket) {
      address_count += shard.owns_bucket(bucket) ? addresses_[bucket].size() : 0;
    }
    return address_count;
  }

 private:
  Steering steering_;
  // By bucket.
  std::vector<std::vector<uint32_t>> addresses_;
};

}  // namespace zinnia
