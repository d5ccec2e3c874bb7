#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "state/paged_array.h"
#include "state/slot.h"

namespace zinnia {

inline constexpr size_t kMaxProbeCount = 128;

// A multimap from 32-bit hashes to slots, by linear hashing: it grows by splitting one cache-line
// bucket at a time, and a split reads no table entry. See journal/state-tables.md.
class HashIndex {
 public:
  explicit HashIndex(PageAllocator& allocator) : buckets_(allocator), overflow_(allocator) {}

  void insert_slot(uint32_t hash, Slot slot);
  // The pair must be present.
  void erase_slot(uint32_t hash, Slot slot);

  // Returns the first slot with this hash that satisfies `predicate`, or kNoSlot.
  template <typename Predicate>
  Slot find_slot(uint32_t hash, Predicate predicate) const {
    if (size_ == 0) {
      return kNoSlot;
    }
    for (const Bucket* bucket = &get_bucket(hash);; bucket = &overflow_[bucket->next]) {
      for (uint32_t matches = match_hash(*bucket, hash); matches != 0; matches &= matches - 1) {
        const Slot slot = bucket->slots[std::countr_zero(matches)];
        if (predicate(slot)) {
          return slot;
        }
      }
      if (bucket->next == kNoBucket) {
        return kNoSlot;
      }
    }
  }

  // Always inlined because GCC treats a function that only prefetches as having no effect.
  [[gnu::always_inline]] void prefetch_bucket(uint32_t hash) const {
    if (size_ != 0) {
      __builtin_prefetch(&get_bucket(hash));
    }
  }

  // Stores in `slots` the first slot that has each hash, or kNoSlot. At most kMaxProbeCount hashes.
  void find_first_slots(std::span<const uint32_t> hashes, Slot* slots) const;

  size_t get_memory_bytes() const {
    return buckets_.get_memory_bytes() + overflow_.get_memory_bytes();
  }

  // Frees one page, after which only this function and the destructor may be called. Returns false
  // if no page was left.
  bool free_last_page() { return buckets_.free_last_page() || overflow_.free_last_page(); }

 private:
  static constexpr uint32_t kBucketCapacity = 7;
  static constexpr uint32_t kMeanBucketLoad = 3;
  static constexpr uint32_t kNoBucket = ~uint32_t{0};

  // Every bucket of a chain but the last is full.
  struct alignas(64) Bucket {
    std::array<uint32_t, kBucketCapacity> hashes{};
    uint32_t count = 0;
    std::array<Slot, kBucketCapacity> slots{};
    uint32_t next = kNoBucket;
  };

  // Returns a bit for each pair of `bucket` that has this hash.
  static uint32_t match_hash(const Bucket& bucket, uint32_t hash) {
    using Lanes = uint32_t __attribute__((vector_size(16)));
    const auto* bytes = reinterpret_cast<const uint8_t*>(&bucket);
    const Lanes bits = ((load<Lanes>(bytes) == hash) & Lanes{1, 2, 4, 8}) |
                       ((load<Lanes>(bytes + sizeof(Lanes)) == hash) & Lanes{16, 32, 64, 0});
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(bits);
    const uint64_t merged = halves[0] | halves[1];
    return static_cast<uint32_t>(merged | merged >> 32) & ((1U << bucket.count) - 1);
  }

  Bucket& get_bucket(uint32_t hash) const {
    const uint32_t index = hash & mask_;
    // A bucket that does not exist yet is still part of the one with the top bit cleared.
    const uint32_t is_missing = index >= buckets_.get_length() ? 1 : 0;
    return buckets_[index & (mask_ >> is_missing)];
  }

  void append_pair(Bucket& head, uint32_t hash, Slot slot);
  void split_bucket();
  void free_overflow_bucket(uint32_t index);

  PagedArray<Bucket> buckets_;
  PagedArray<Bucket> overflow_;
  uint32_t first_free_overflow_ = kNoBucket;
  // One less than the bucket count rounded up to a power of two.
  uint32_t mask_ = 0;
  uint32_t size_ = 0;
};

}  // namespace zinnia
