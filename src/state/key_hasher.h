#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace zinnia {

// A keyed multiply-and-fold hash. Both factors of each product depend on the seed, so a sender who
// does not know it cannot choose keys that share a bucket. It is not a cryptographic hash.
class KeyHasher {
 public:
  explicit KeyHasher(uint64_t seed)
      : first_secret_(multiply_and_fold(seed ^ kOddConstant, 0xd6e8feb86659fd93)),
        second_secret_(multiply_and_fold(first_secret_ ^ seed, kOddConstant)) {}

  // `size` is a multiple of 8.
  uint32_t compute_hash(const uint8_t* key, size_t size) const {
    uint64_t state = second_secret_;
    for (size_t offset = 0; offset < size; offset += 16) {
      const uint64_t second_word = offset + 8 < size ? load<uint64_t>(key + offset + 8) : 0;
      state = multiply_and_fold(load<uint64_t>(key + offset) ^ first_secret_, second_word ^ state);
    }
    return static_cast<uint32_t>(multiply_and_fold(state, kOddConstant));
  }

  static uint64_t multiply_and_fold(uint64_t left, uint64_t right) {
    const __uint128_t product = static_cast<__uint128_t>(left) * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

 private:
  static constexpr uint64_t kOddConstant = 0x9e3779b97f4a7c15;

  uint64_t first_secret_;
  uint64_t second_secret_;
};

}  // namespace zinnia
