#include "reconciler/slices/bucket_plan.h"

#include <algorithm>

#include "shard/steering.h"

namespace zinnia::reconciler {
namespace {

// Selects at equal intervals, because the first buckets of a NAT can have one more pool address.
void move_buckets(std::string& bucket_owners, uint32_t moved_count, PlannedTransfer& transfer) {
  const uint32_t owned_count = count_buckets(bucket_owners, transfer.source);
  uint32_t remainder = 0;
  for (uint32_t bucket = 0; bucket < bucket_owners.size(); ++bucket) {
    if (static_cast<uint8_t>(bucket_owners[bucket]) != transfer.source) {
      continue;
    }
    remainder += moved_count;
    if (remainder >= owned_count) {
      remainder -= owned_count;
      transfer.buckets.push_back(bucket);
      bucket_owners[bucket] = static_cast<char>(transfer.target);
    }
  }
}

}  // namespace

uint32_t count_buckets(const std::string& bucket_owners, uint32_t shard_index) {
  return std::ranges::count(bucket_owners, static_cast<char>(shard_index));
}

std::vector<PlannedTransfer> plan_transfers(std::string bucket_owners, uint32_t shard_count) {
  const auto count_excess = [&](uint32_t index) {
    const size_t quota =
        index < shard_count ? (bucket_owners.size() + shard_count - 1 - index) / shard_count : 0;
    return static_cast<int>(count_buckets(bucket_owners, index)) - static_cast<int>(quota);
  };
  std::vector<PlannedTransfer> transfers;
  for (uint32_t target = 0; target < shard_count; ++target) {
    for (uint32_t source = kMaxShardCount; source-- > 0;) {
      if (const int count = std::min(count_excess(source), -count_excess(target)); count > 0) {
        move_buckets(bucket_owners, count, transfers.emplace_back(PlannedTransfer{source, target}));
      }
    }
  }
  return transfers;
}

}  // namespace zinnia::reconciler
