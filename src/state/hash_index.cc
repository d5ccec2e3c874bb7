#include "state/hash_index.h"

#include <utility>

namespace zinnia {
namespace {

constinit const HashIndex::Bucket kEmptyBucket;

}  // namespace

constinit HashIndex::Bucket* const HashIndex::kEmptyPage = const_cast<Bucket*>(&kEmptyBucket);

bool HashIndex::extend_buckets(uint32_t pair_count) {
  constexpr uint32_t kBucketsPerPage = kPageSize / sizeof(Bucket);
  const uint32_t length = buckets_.get_length();
  // A source's count changes with each chunk, and insertions make up for a few buckets.
  if (length + kBucketsPerPage > pair_count / kMeanBucketLoad) {
    return false;
  }
  for (uint32_t index = length; index < length + kBucketsPerPage; ++index) {
    if (index > 0 && buckets_[index - std::bit_floor(index)].count > 0) {
      split_bucket();
    } else {
      buckets_[buckets_.append_element()] = Bucket{};
    }
  }
  mask_ = std::bit_ceil(buckets_.get_length()) - 1;
  return true;
}

void HashIndex::erase_from_chain(Bucket& head, Slot slot) {
  Bucket* previous = &head;
  while (overflow_[previous->next].next != kNoBucket) {
    previous = &overflow_[previous->next];
  }
  Bucket* bucket = &head;
  while (bucket->find_slot(slot) >= bucket->count) {
    bucket = &overflow_[bucket->next];
  }
  Bucket& last = overflow_[previous->next];
  replace_pair(*bucket, bucket->find_slot(slot), last);
  if (last.count == 0) {
    free_overflow_bucket(std::exchange(previous->next, kNoBucket));
  }
}

void HashIndex::prefetch_chains(std::span<const uint32_t> hashes) const {
  const Locator locator = get_locator();
  std::array<const Bucket*, kMaxPrefetchCount> buckets;
  size_t count = 0;
  for (const uint32_t hash : hashes) {
    buckets[count++] = &locator.get_bucket(hash);
  }
  prefetch_all(buckets.data(), count);
  std::array<uint32_t, kMaxPrefetchCount> overflow_indexes;
  size_t overflow_count = 0;
  for (const Bucket* bucket : std::span(buckets).first(count)) {
    overflow_indexes[overflow_count] = bucket->next;
    overflow_count += bucket->next != kNoBucket ? 1 : 0;
  }
  for (const uint32_t index : std::span(overflow_indexes).first(overflow_count)) {
    __builtin_prefetch(&overflow_[index]);
  }
  // Without a side effect, GCC would remove the calls of this function.
  asm volatile("");
}

HashIndex::Bucket& HashIndex::extend_chain(Bucket& head) {
  Bucket* bucket = &head;
  while (bucket->count == kBucketCapacity) {
    if (bucket->next == kNoBucket) {
      if (first_free_overflow_ == kNoBucket) {
        bucket->next = overflow_.append_element();
      } else {
        bucket->next = first_free_overflow_;
        first_free_overflow_ = overflow_[first_free_overflow_].next;
      }
      overflow_[bucket->next] = Bucket{};
    }
    bucket = &overflow_[bucket->next];
  }
  return *bucket;
}

void HashIndex::split_bucket() {
  const uint32_t high_index = buckets_.append_element();
  const uint32_t split_bit = std::bit_floor(high_index);
  mask_ = split_bit * 2 - 1;
  Bucket& low = buckets_[high_index - split_bit];
  Bucket& high = buckets_[high_index];
  high = Bucket{};

  // Each pair is written to both buckets and counted in one, because a branch on a hash bit would
  // be mispredicted half of the time.
  uint32_t low_count = 0;
  uint32_t high_count = 0;
#pragma GCC unroll 7
  for (uint32_t position = 0; position < kBucketCapacity; ++position) {
    const uint32_t hash = low.hashes[position];
    const Slot slot = low.slots[position];
    low.hashes[low_count] = high.hashes[high_count] = hash;
    low.slots[low_count] = high.slots[high_count] = slot;
    const auto is_used = static_cast<uint32_t>(position < low.count);
    const auto is_high = static_cast<uint32_t>((hash & split_bit) != 0);
    high_count += is_used & is_high;
    low_count += is_used & ~is_high;
  }
  low.count = low_count;
  high.count = high_count;

  uint32_t next = low.next;
  low.next = kNoBucket;
  while (next != kNoBucket) {
    const Bucket chained = overflow_[next];
    free_overflow_bucket(next);
    for (uint32_t position = 0; position < chained.count; ++position) {
      const uint32_t hash = chained.hashes[position];
      append_pair((hash & split_bit) != 0 ? high : low, hash, chained.slots[position]);
    }
    next = chained.next;
  }

  // Fetches the buckets of later splits: first their heads, and then their scattered overflow.
  constexpr uint32_t kLookahead = 16;
  __builtin_prefetch(&buckets_[(high_index + 2 * kLookahead) & (split_bit - 1)]);
  __builtin_prefetch(reinterpret_cast<const uint8_t*>(&high) + sizeof(Bucket) * kLookahead / 2);
  if (const uint32_t ahead = high_index - split_bit + kLookahead; ahead < split_bit) {
    const uint32_t ahead_next = buckets_[ahead].next;
    if (ahead_next != kNoBucket) {
      __builtin_prefetch(&overflow_[ahead_next]);
    }
  }
}

void HashIndex::free_overflow_bucket(uint32_t index) {
  overflow_[index].next = first_free_overflow_;
  first_free_overflow_ = index;
}

}  // namespace zinnia
