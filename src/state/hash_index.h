#pragma once

#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstdint>

#include "state/paged_array.h"
#include "state/slot.h"

namespace zinnia {

// A multimap from 32-bit hashes to slots, by linear hashing: it grows by splitting one cache-line
// bucket at a time, and a split reads no table entry. See journal/state-tables.md.
class HashIndex {
 public:
  static constexpr uint32_t kBucketCapacity = 7;
  static constexpr uint32_t kNoBucket = ~uint32_t{0};

  // Every bucket of a chain but the last is full.
  struct alignas(64) Bucket {
    // Returns a bit for each pair that has this hash.
    uint32_t match_hash(uint32_t hash) const {
      const auto* lanes = reinterpret_cast<const __m128i*>(this);
      const __m128i pattern = _mm_set1_epi32(static_cast<int>(hash));
      const __m128i words =
          _mm_packs_epi32(_mm_cmpeq_epi32(lanes[0], pattern), _mm_cmpeq_epi32(lanes[1], pattern));
      return _mm_movemask_epi8(_mm_packs_epi16(words, words)) & ((1U << count) - 1);
    }

    std::array<uint32_t, kBucketCapacity> hashes{};
    uint32_t count = 0;
    std::array<Slot, kBucketCapacity> slots{};
    uint32_t next = kNoBucket;
  };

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
      for (uint32_t matches = bucket->match_hash(hash); matches != 0; matches &= matches - 1) {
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

  // Starts loading the first bucket of this hash, and returns it. It is valid until the index
  // changes. Always inlined because GCC treats a function that only prefetches as having no effect.
  [[gnu::always_inline]] const Bucket* prefetch_bucket(uint32_t hash) const {
    const Bucket* bucket = size_ == 0 ? &kEmptyBucket : &get_bucket(hash);
    __builtin_prefetch(bucket);
    return bucket;
  }
  // Like prefetch_bucket(), for the bucket that follows `bucket` in its chain.
  [[gnu::always_inline]] const Bucket* prefetch_next_bucket(const Bucket& bucket) const {
    const Bucket* next = &overflow_[bucket.next];
    __builtin_prefetch(next);
    return next;
  }

  size_t get_memory_bytes() const {
    return buckets_.get_memory_bytes() + overflow_.get_memory_bytes();
  }

  // Frees one page, after which only this function and the destructor may be called. Returns false
  // if no page was left.
  bool free_last_page() { return buckets_.free_last_page() || overflow_.free_last_page(); }

 private:
  static constexpr uint32_t kMeanBucketLoad = 3;
  static const Bucket kEmptyBucket;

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
