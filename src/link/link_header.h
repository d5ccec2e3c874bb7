#pragma once

// Every datagram of a busy link has a LinkHeader, which would take 5% of it. Its 64-bit words
// therefore lose their high zero bytes. Their sizes precede them, so that no branch depends on one.

#include <array>

#include "base/bytes.h"
#include "tunnel/wire.h"

namespace zinnia {

using LinkHeaderWords = std::array<uint64_t, sizeof(LinkHeader) / sizeof(uint64_t)>;
// From the lowest bits on, the number of omitted bytes of each word.
using LinkHeaderSizes = uint32_t;
inline constexpr size_t kBitsPerWordSize = 3;
static_assert(LinkHeaderWords().size() * kBitsPerWordSize < 8 * sizeof(LinkHeaderSizes));
// Without this bit, the last word is zero and omitted.
inline constexpr LinkHeaderSizes kHasStreamClock = 1U << 31;

inline bool is_word_omitted(LinkHeaderSizes sizes, size_t index) {
  return index + 1 == LinkHeaderWords().size() && (sizes & kHasStreamClock) == 0;
}

class EncodedLinkHeader {
 public:
  explicit EncodedLinkHeader(const LinkHeader& header) {
    const auto words = std::bit_cast<LinkHeaderWords>(header);
    LinkHeaderSizes sizes = header.stream_clock_us != 0 ? kHasStreamClock : 0;
    size_t size = sizeof(sizes);
#pragma GCC unroll 16
    for (size_t index = 0; index < words.size(); ++index) {
      clock_index_ = static_cast<uint8_t>(size);
      if (is_word_omitted(sizes, index)) {
        break;
      }
      const unsigned omitted_count = count_omitted_bytes(words[index]);
      sizes |= omitted_count << (index * kBitsPerWordSize);
      store(&bytes_[size], words[index]);
      size += sizeof(uint64_t) - omitted_count;
    }
    store(bytes_.data(), sizes);
    size_ = static_cast<uint8_t>(size);
  }

  // Replaces the last word. Returns false and changes nothing unless its size stays the same.
  bool update_stream_clock(uint64_t clock_us) {
    if (count_omitted_bytes(clock_us) + size_ - clock_index_ != sizeof(uint64_t)) {
      return false;
    }
    store(&bytes_[clock_index_], clock_us);
    return true;
  }

  Bytes get_bytes() const { return Bytes(bytes_).first(size_); }

 private:
  static unsigned count_omitted_bytes(uint64_t word) { return std::countl_zero(word | 1) / 8U; }

  uint8_t size_;
  // Of the last word in `bytes_`. It equals `size_` if that word is omitted.
  uint8_t clock_index_;
  std::array<uint8_t, sizeof(LinkHeaderSizes) + sizeof(LinkHeader)> bytes_;
};

// By the number of omitted bytes. A table takes fewer instructions than a shift.
inline constexpr std::array<uint64_t, 8> kWordSizes{8, 7, 6, 5, 4, 3, 2, 1};
inline constexpr std::array<uint64_t, 8> kWordMasks{
    UINT64_MAX,       UINT64_MAX >> 8,  UINT64_MAX >> 16, UINT64_MAX >> 24,
    UINT64_MAX >> 32, UINT64_MAX >> 40, UINT64_MAX >> 48, UINT64_MAX >> 56};

// Returns false unless a whole word can be read at each word's start, as in every link message.
inline bool read_link_header(ByteReader& reader, LinkHeader& header) {
  const auto sizes = reader.read_object<LinkHeaderSizes>();
  const Bytes bytes = reader.get_remaining();
  if (bytes.size() < sizeof(uint64_t)) {
    return false;
  }
  const size_t max_offset = bytes.size() - sizeof(uint64_t);
  size_t offset = 0;
#pragma GCC unroll 16
  for (size_t index = 0; index < LinkHeaderWords().size(); ++index) {
    if (is_word_omitted(sizes, index)) {
      header.stream_clock_us = 0;
      break;
    }
    if (offset > max_offset) {
      return false;
    }
    const unsigned omitted_count = (sizes >> (index * kBitsPerWordSize)) % sizeof(uint64_t);
    store(reinterpret_cast<uint8_t*>(&header) + index * sizeof(uint64_t),
          load<uint64_t>(&bytes[offset]) & kWordMasks[omitted_count]);
    offset += kWordSizes[omitted_count];
  }
  reader.read_bytes(offset);
  return true;
}

}  // namespace zinnia
