#pragma once

#include <array>

#include "base/bytes.h"

namespace zinnia {

// AES-128-GCM (NIST SP 800-38D) on 256-bit vectors. Debian 12's libraries use VAES for GCM only
// together with AVX-512, and take twice as long on other CPUs. See journal/cipher-choice.md.
//
// No branch or address depends on the key or the text.
class VaesGcm {
 public:
  using Block = std::array<uint8_t, 16>;

  static constexpr size_t kMaxAssociatedSize = 96;
  // The blocks of one step, whose hash needs one reduction.
  static constexpr size_t kBlocksPerChunk = 16;

  // Whether the CPU has AVX2, VAES and VPCLMULQDQ, which everything else here requires.
  static bool is_supported();

  explicit VaesGcm(const Block& key);

  // Both transform `text` in place and return the tag. They use the first 12 bytes of `iv`.
  Block encrypt_text(const Block& iv, Bytes associated_data, MutableBytes text) const;
  Block decrypt_text(const Block& iv, Bytes associated_data, MutableBytes text) const;

 private:
  class Message;

  std::array<Block, 11> round_keys_{};
  // The powers of the hash key from kBlocksPerChunk + 1 down to 1, and then zero.
  std::array<Block, kBlocksPerChunk + 2> powers_{};
  // The XOR of each power's halves, for Karatsuba multiplication.
  std::array<Block, kBlocksPerChunk + 2> folded_powers_{};
};

}  // namespace zinnia
