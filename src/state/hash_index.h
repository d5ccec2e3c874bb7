#pragma once

#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "base/check.h"
#include "state/paged_array.h"
#include "state/slot.h"

namespace zinnia {

// A prefetch retires only after its TLB miss, so the fewer instructions lie between two of them,
// the more misses overlap. Always inlined because GCC treats a function that only prefetches as
// having no effect.
template <typename T>
[[gnu::always_inline]] inline void prefetch_all(T* const* addresses, size_t count) {
#pragma GCC unroll 4
  for (size_t index = 0; index < count; ++index) {
    __builtin_prefetch(addresses[index]);
  }
}

// A multimap from 32-bit hashes to slots, by linear hashing: it grows by splitting one cache-line
// bucket at a time, and a split reads no table entry. See journal/state-tables.md.
class HashIndex {
 public:
  static constexpr uint32_t kBucketCapacity = 7;
  static constexpr uint32_t kNoBucket = ~uint32_t{0};
  static constexpr size_t kMaxPrefetchCount = 256;

  // Every bucket of a chain but the last is full.
  struct alignas(64) Bucket {
    // Returns a bit for each pair that has this hash.
    uint32_t match_hash(uint32_t hash) const { return match_lanes(hash) & ((1U << count) - 1); }
    // Returns the position of the first pair that has this hash, or a value not below `count`.
    uint32_t find_hash(uint32_t hash) const {
      return std::countr_zero(match_lanes(hash) | 1U << kBucketCapacity);
    }
    // Likewise for a slot.
    uint32_t find_slot(Slot slot) const {
      return std::countr_zero(match_lanes(slot, 1) | 1U << kBucketCapacity);
    }
    // Returns a bit for each word in a half of the bucket that equals `value`.
    uint32_t match_lanes(uint32_t value, size_t half_index = 0) const {
      const auto* lanes = reinterpret_cast<const __m128i*>(this) + 2 * half_index;
      const __m128i pattern = _mm_set1_epi32(static_cast<int>(value));
      const __m128i words =
          _mm_packs_epi32(_mm_cmpeq_epi32(lanes[0], pattern), _mm_cmpeq_epi32(lanes[1], pattern));
      return _mm_movemask_epi8(_mm_packs_epi16(words, words));
    }

    std::array<uint32_t, kBucketCapacity> hashes{};
    uint32_t count = 0;
    std::array<Slot, kBucketCapacity> slots{};
    uint32_t next = kNoBucket;
  };

  // Maps hashes to the first buckets of their chains, until the index changes. A loop keeps its
  // members in registers.
  class Locator {
   public:
    Locator(Bucket* const* pages, uint32_t bucket_count, uint32_t mask)
        : pages_(pages), bucket_count_(bucket_count), mask_(mask) {}

    Bucket& get_bucket(uint32_t hash) const {
      // A bucket that does not exist yet is still part of the one with the top bit cleared.
      const uint32_t index = hash & mask_;
      const uint32_t is_missing = index >= bucket_count_ ? 1 : 0;
      return PagedArray<Bucket>::get_element(pages_, index & (mask_ >> is_missing));
    }

   private:
    Bucket* const* pages_;
    uint32_t bucket_count_;
    uint32_t mask_;
  };

  explicit HashIndex(PageAllocator& allocator) : buckets_(allocator), overflow_(allocator) {}

  void set_allocator(PageAllocator& allocator) {
    buckets_.set_allocator(allocator);
    overflow_.set_allocator(allocator);
  }

  // Adds at most a page of buckets, so that `pair_count` pairs need no split. Returns false if it
  // had enough.
  bool extend_buckets(uint32_t pair_count);

  void insert_slot(uint32_t hash, Slot slot) {
    if (buckets_.get_length() == 0) [[unlikely]] {
      buckets_[buckets_.append_element()] = Bucket{};
    }
    append_pair(get_bucket(hash), hash, slot);
    if (++size_ > buckets_.get_length() * kMeanBucketLoad) {
      split_bucket();
    }
  }
  // The pair must be present, and no other may have `slot`.
  void erase_slot(uint32_t hash, Slot slot) {
    --size_;
    if (Bucket& head = get_bucket(hash); head.next == kNoBucket) [[likely]] {
      replace_pair(head, head.find_slot(slot), head);
    } else {
      erase_from_chain(head, slot);
    }
  }
  // Starts loading the chains of at most kMaxPrefetchCount `hashes`.
  void prefetch_chains(std::span<const uint32_t> hashes) const;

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

  Locator get_locator() const {
    return size_ == 0 ? Locator(&kEmptyPage, 1, 0)
                      : Locator(buckets_.get_pages(), buckets_.get_length(), mask_);
  }
  // Starts loading the bucket that follows `bucket` in its chain, and returns it.
  [[gnu::always_inline]] const Bucket* prefetch_next_bucket(const Bucket& bucket) const {
    const Bucket* next = &overflow_[bucket.next];
    __builtin_prefetch(next);
    return next;
  }

  // Starts loading the buckets of the next split. Their prefetch by an earlier one does not last
  // between rare insertions.
  [[gnu::always_inline]] void prefetch_next_split() const {
    if (const uint32_t length = buckets_.get_length(); length != 0) {
      __builtin_prefetch(&buckets_[length - std::bit_floor(length)]);
      __builtin_prefetch(&buckets_[length - 1] + 1);
    }
  }

  size_t get_memory_bytes() const {
    return buckets_.get_memory_bytes() + overflow_.get_memory_bytes();
  }

  // Frees one page, after which only this function and the destructor may be called. Returns false
  // if no page was left.
  bool free_last_page() { return buckets_.free_last_page() || overflow_.free_last_page(); }

  void list_hot_memory(WorkingSet& set) const {
    buckets_.list_hot_memory(set);
    overflow_.list_hot_memory(set);
  }

 private:
  static constexpr uint32_t kMeanBucketLoad = 3;
  // One empty bucket, which is never written.
  static Bucket* const kEmptyPage;

  Bucket& get_bucket(uint32_t hash) const {
    return Locator(buckets_.get_pages(), buckets_.get_length(), mask_).get_bucket(hash);
  }

  void append_pair(Bucket& head, uint32_t hash, Slot slot) {
    Bucket& bucket = head.count < kBucketCapacity ? head : extend_chain(head);
    const uint32_t position = bucket.count++;
    bucket.hashes[position] = hash;
    bucket.slots[position] = slot;
  }
  // Moves the last pair of `last` to `position` in `bucket`.
  static void replace_pair(Bucket& bucket, uint32_t position, Bucket& last) {
    ZINNIA_CHECK(position < bucket.count);
    const uint32_t last_position = --last.count;
    bucket.hashes[position] = last.hashes[last_position];
    bucket.slots[position] = last.slots[last_position];
  }
  void erase_from_chain(Bucket& head, Slot slot);
  // Returns the last bucket of the chain, after appending one if it was full.
  Bucket& extend_chain(Bucket& head);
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
