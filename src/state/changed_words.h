#pragma once

// Encodes 16 bytes as the 16-bit words that differ from a reference, and a mask of those words.
// Which words differ is unpredictable, so there is no branch on it. The tunnel's cipher already
// requires SSE4.2.

#include <smmintrin.h>

#include <array>
#include <bit>

#include "base/bytes.h"

namespace zinnia {

// Addresses, ports and checksums consist of such words.
using ChangedWord = uint16_t;
inline constexpr size_t kWordVectorSize = sizeof(__m128i);

// For each mask, the byte shuffles that move its words to the front and back again.
struct alignas(kWordVectorSize) WordShuffles {
  std::array<std::array<uint8_t, kWordVectorSize>, 256> gather;
  std::array<std::array<uint8_t, kWordVectorSize>, 256> scatter;
};

inline constexpr WordShuffles kWordShuffles = [] {
  constexpr uint8_t kUnchanged = 0x80;
  WordShuffles shuffles{};
  for (size_t mask = 0; mask < shuffles.gather.size(); ++mask) {
    shuffles.scatter[mask].fill(kUnchanged);
    for (size_t index = 0, size = 0; index < kWordVectorSize; ++index) {
      if (((mask >> (index / sizeof(ChangedWord))) & 1) != 0) {
        shuffles.scatter[mask][index] = static_cast<uint8_t>(size);
        shuffles.gather[mask][size++] = static_cast<uint8_t>(index);
      }
    }
  }
  return shuffles;
}();

// Writes kWordVectorSize bytes at `output`, advances it past the changed words, and returns their
// mask.
[[gnu::always_inline, gnu::target("sse4.2")]] inline uint32_t gather_changed_words(
    const uint8_t* input, const uint8_t* reference, uint8_t*& output) {
  const auto words = load<__m128i>(input);
  const __m128i equal_words = _mm_cmpeq_epi16(words, load<__m128i>(reference));
  const uint32_t mask = ~_mm_movemask_epi8(_mm_packs_epi16(equal_words, equal_words)) & 0xff;
  store(output, _mm_shuffle_epi8(words, load<__m128i>(kWordShuffles.gather[mask].data())));
  output += std::popcount(mask) * sizeof(ChangedWord);
  return mask;
}

// The inverse. Reads kWordVectorSize bytes at `input`, and advances it past the changed words.
[[gnu::always_inline, gnu::target("sse4.2")]] inline void scatter_changed_words(
    const uint8_t*& input, uint8_t mask, const uint8_t* reference, uint8_t* output) {
  const auto shuffle = load<__m128i>(kWordShuffles.scatter[mask].data());
  store(output, _mm_blendv_epi8(_mm_shuffle_epi8(load<__m128i>(input), shuffle),
                                load<__m128i>(reference), shuffle));
  input += std::popcount(mask) * sizeof(ChangedWord);
}

}  // namespace zinnia
