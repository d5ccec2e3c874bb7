#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace zinnia {

// The Internet checksum (RFC 1071). It is independent of byte order, so words are summed as they
// lie in memory, and the result is written with store(), not store_be16().
class Checksum {
 public:
  // `sum` is a partial sum of words in memory order.
  explicit Checksum(uint64_t sum = 0) : sum_(sum) {}

  // Only the last `bytes` added may have an odd size. They have at most 1 MiB.
  void add_bytes(Bytes bytes) {
    size_t offset = bytes.size() >= kMinVectorSize ? add_vectors(bytes) : 0;
    for (; offset + 8 <= bytes.size(); offset += 8) {
      const auto word = load<uint64_t>(&bytes[offset]);
      sum_ += (word >> 32) + static_cast<uint32_t>(word);
    }
    if (offset + 4 <= bytes.size()) {
      sum_ += load<uint32_t>(&bytes[offset]);
      offset += 4;
    }
    if (offset + 2 <= bytes.size()) {
      sum_ += load<uint16_t>(&bytes[offset]);
      offset += 2;
    }
    if (offset < bytes.size()) {
      sum_ += bytes[offset];
    }
  }

  // Like add_bytes(), without a loop. `kSize` is a multiple of 4.
  template <size_t kSize>
  void add_words(const uint8_t* bytes) {
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kSize; offset += 4) {
      sum_ += load<uint32_t>(bytes + offset);
    }
  }

  // Adds `value` as a big-endian word.
  void add_be16(uint16_t value) { sum_ += __builtin_bswap16(value); }

  // Equals get_result() == 0 for data that is not all zeros. The compiler needs no division.
  bool is_valid() const { return sum_ % 0xffff == 0; }

  // Zero if the data included a correct checksum field.
  uint16_t get_result() const {
    // Adding a rotation puts the sum of both halves, with its carry, into the high half.
    const auto word = static_cast<uint32_t>((sum_ + std::rotl(sum_, 32)) >> 32);
    return static_cast<uint16_t>(~(word + std::rotl(word, 16)) >> 16);
  }

 private:
  using Vector = uint32_t __attribute__((vector_size(16)));
  static constexpr size_t kMinVectorSize = 128;

  // Adds a prefix of `bytes` and returns its size. `total` wraps, but removing the sum of the high
  // halves from it leaves the exact sum of the low halves.
  size_t add_vectors(Bytes bytes) {
    Vector total{};
    Vector high{};
    size_t offset = 0;
    for (; offset + 2 * sizeof(Vector) <= bytes.size(); offset += 2 * sizeof(Vector)) {
      const auto first = load<Vector>(&bytes[offset]);
      const auto second = load<Vector>(&bytes[offset + sizeof(Vector)]);
      total += first + second;
      high += (first >> 16) + (second >> 16);
    }
    const Vector low = total - (high << 16);
    for (int lane = 0; lane < 4; ++lane) {
      sum_ += uint64_t{low[lane]} + high[lane];
    }
    return offset;
  }

  uint64_t sum_;
};

}  // namespace zinnia
