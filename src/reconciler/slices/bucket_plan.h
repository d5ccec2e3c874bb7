#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace zinnia::reconciler {

struct PlannedTransfer {
  // Shard indexes.
  uint32_t source = 0;
  uint32_t target = 0;
  // Ascending.
  std::vector<uint32_t> buckets;
};

// The number of buckets that `bucket_owners` gives to `shard_index`.
uint32_t count_buckets(const std::string& bucket_owners, uint32_t shard_index);

// Returns the transfers that leave the first `shard_count` shards with equal shares, and that move
// the fewest buckets. Bucket 0 stays in shard 0. After each transfer, the shards without a bucket
// have the highest indexes. There must be at least `shard_count` buckets.
std::vector<PlannedTransfer> plan_transfers(std::string bucket_owners, uint32_t shard_count);

}  // namespace zinnia::reconciler
