#include "tunnel/cipher/vaes_gcm.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "base/check.h"

#define ZINNIA_VAES_TARGET [[gnu::target("aes,pclmul,avx2,vaes,vpclmulqdq")]]
#define ZINNIA_VAES_INLINE ZINNIA_VAES_TARGET [[gnu::always_inline]] inline

// GHASH is computed as POLYVAL over byte-reversed blocks (RFC 8452, appendix A).

namespace zinnia {
namespace {

// Two blocks. Unlike __m256i it has no attribute that a template argument would lose.
using Vector [[gnu::vector_size(32)]] = long long;

constexpr size_t kBlockSize = sizeof(VaesGcm::Block);
constexpr size_t kChunkSize = VaesGcm::kBlocksPerChunk * kBlockSize;
constexpr size_t kVectorsPerChunk = kChunkSize / sizeof(Vector);
constexpr size_t kLastRound = 10;
// The terms x^127 + x^126 + x^121 of POLYVAL's modulus.
constexpr auto kModulusHigh = static_cast<int64_t>(0xc200000000000000);
// A shuffle of 32-bit words that swaps the halves of a block.
constexpr int kSwapHalves = 0x4e;

using Chunk = std::array<Vector, kVectorsPerChunk>;

// A sum of carry-less products, as the three terms of Karatsuba multiplication.
struct ProductSum {
  Vector low{};
  Vector folded{};
  Vector high{};
};

ZINNIA_VAES_INLINE __m128i load_block(const VaesGcm::Block& block) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(block.data()));
}

ZINNIA_VAES_INLINE Vector load_vector(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(bytes));
}

ZINNIA_VAES_INLINE void xor_chunk(uint8_t* bytes, const Chunk& key_stream) {
#pragma GCC unroll 8
  for (const Vector& vector : key_stream) {
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(bytes), load_vector(bytes) ^ vector);
    bytes += sizeof(Vector);
  }
}

ZINNIA_VAES_INLINE Vector reverse_blocks(Vector blocks) {
  const __m128i order = _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  return _mm256_shuffle_epi8(blocks, _mm256_broadcastsi128_si256(order));
}

ZINNIA_VAES_INLINE __m128i reverse_block(__m128i block) {
  return _mm256_castsi256_si128(reverse_blocks(_mm256_zextsi128_si256(block)));
}

ZINNIA_VAES_INLINE __m128i sum_blocks(Vector blocks) {
  return _mm256_castsi256_si128(blocks) ^ _mm256_extracti128_si256(blocks, 1);
}

ZINNIA_VAES_INLINE Vector fold_halves(Vector blocks) {
  return blocks ^ _mm256_shuffle_epi32(blocks, kSwapHalves);
}

ZINNIA_VAES_INLINE void add_products(ProductSum& sum, Vector left, Vector right,
                                     Vector folded_right) {
  sum.low ^= _mm256_clmulepi64_epi128(left, right, 0x00);
  sum.high ^= _mm256_clmulepi64_epi128(left, right, 0x11);
  sum.folded ^= _mm256_clmulepi64_epi128(fold_halves(left), folded_right, 0x00);
  // GCC would otherwise reassociate the sums, and spill every product to the stack.
  asm("" : "+x"(sum.low), "+x"(sum.high), "+x"(sum.folded));
}

// Divides by x^64 modulo POLYVAL's polynomial.
ZINNIA_VAES_INLINE __m128i reduce_half(__m128i value) {
  return _mm_shuffle_epi32(value, kSwapHalves) ^
         _mm_clmulepi64_si128(value, _mm_set_epi64x(0, kModulusHigh), 0x00);
}

ZINNIA_VAES_INLINE __m128i reduce_sum(const ProductSum& sum) {
  const __m128i middle = sum_blocks(sum.folded ^ sum.low ^ sum.high);
  return sum_blocks(sum.high) ^ reduce_half(middle ^ reduce_half(sum_blocks(sum.low)));
}

ZINNIA_VAES_INLINE __m128i multiply_by_x(__m128i value) {
  const __m128i overflow_mask = _mm_srai_epi32(_mm_shuffle_epi32(value, 0xff), 31);
  return _mm_slli_epi64(value, 1) ^ _mm_slli_si128(_mm_srli_epi64(value, 63), 8) ^
         (overflow_mask & _mm_set_epi64x(kModulusHigh, 1));
}

ZINNIA_VAES_INLINE __m128i encrypt_block(std::span<const VaesGcm::Block> round_keys,
                                         __m128i block) {
  block ^= load_block(round_keys[0]);
#pragma GCC unroll 9
  for (size_t round = 1; round < kLastRound; ++round) {
    block = _mm_aesenc_si128(block, load_block(round_keys[round]));
  }
  return _mm_aesenclast_si128(block, load_block(round_keys[kLastRound]));
}

// GCC copies a size with a known bound by REP MOVS, which is slow to start.
[[gnu::noinline]] void copy_bytes(const uint8_t* begin, const uint8_t* end, uint8_t* destination) {
  std::copy(begin, end, destination);
}

constexpr size_t count_blocks(size_t byte_count) {
  return (byte_count + kBlockSize - 1) / kBlockSize;
}

}  // namespace

// The state of one encryption or decryption.
class VaesGcm::Message {
 public:
  template <bool kEncrypts>
  ZINNIA_VAES_TARGET static Block transform_text(const VaesGcm& key, const Block& iv,
                                                 Bytes associated_data, MutableBytes text) {
    ZINNIA_CHECK(associated_data.size() <= kMaxAssociatedSize);
    const __m128i first_counter = _mm_insert_epi32(load_block(iv), 1 << 24, 3);
    const __m128i tag_mask = encrypt_block(key.round_keys_, first_counter);
    Message message(key, first_counter);

    // Zeros pad both to whole vectors. The tail is followed by the block of lengths.
    const MutableBytes tail = text.last(text.size() % kChunkSize);
    alignas(Vector) std::array<uint8_t, kMaxAssociatedSize> padded_data;
    alignas(Vector) std::array<uint8_t, kChunkSize + 2 * sizeof(Vector)> padded_tail;
    copy_padded(associated_data, padded_data);
    copy_padded(tail, padded_tail);

    message.hash_blocks(padded_data.data(), count_blocks(associated_data.size()));
    const Chunk key_stream = message.transform_chunks<kEncrypts>(text.data(), tail.data());
    if constexpr (kEncrypts) {
      transform_tail(key_stream, padded_tail.data(), tail);
      store(&padded_tail[tail.size()], Block{});
    }
    const size_t block_count = count_blocks(tail.size());
    store(&padded_tail[block_count * kBlockSize],
          std::array{__builtin_bswap64(8 * associated_data.size()),
                     __builtin_bswap64(8 * text.size())});
    message.hash_blocks(padded_tail.data(), block_count + 1);
    if constexpr (!kEncrypts) {
      transform_tail(key_stream, padded_tail.data(), tail);
    }
    return std::bit_cast<Block>(reverse_block(message.hash_) ^ tag_mask);
  }

 private:
  ZINNIA_VAES_INLINE Message(const VaesGcm& key, __m128i first_counter)
      : key_(key),
        counters_(_mm256_broadcastsi128_si256(reverse_block(first_counter)) + Vector{1, 0, 2, 0}) {}

  ZINNIA_VAES_INLINE static void copy_padded(Bytes source, MutableBytes destination) {
#pragma GCC unroll 10
    for (size_t offset = 0; offset < destination.size(); offset += sizeof(Vector)) {
      _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(&destination[offset]), Vector{});
    }
    copy_bytes(source.data(), source.data() + source.size(), destination.data());
  }

  ZINNIA_VAES_INLINE static void transform_tail(const Chunk& key_stream, uint8_t* padded_tail,
                                                MutableBytes tail) {
    xor_chunk(padded_tail, key_stream);
    copy_bytes(padded_tail, padded_tail + tail.size(), tail.data());
  }

  // Transforms and hashes the chunks up to `end`. Returns the key stream that follows them.
  template <bool kEncrypts>
  ZINNIA_VAES_INLINE Chunk transform_chunks(uint8_t* chunk, const uint8_t* end) {
    if constexpr (kEncrypts) {
      Chunk key_stream = generate_key_stream<false>(nullptr);
      for (; chunk != end; chunk += kChunkSize) {
        xor_chunk(chunk, key_stream);
        // Reloading the ciphertext leaves the registers to the next key stream.
        asm("" : : : "memory");
        key_stream = generate_key_stream<true>(chunk);
      }
      return key_stream;
    }
    for (; chunk != end; chunk += kChunkSize) {
      xor_chunk(chunk, generate_key_stream<true>(chunk));
    }
    return generate_key_stream<false>(nullptr);
  }

  // With `kHashes`, it hashes a chunk of `ciphertext` between the rounds, on other execution units.
  template <bool kHashes>
  ZINNIA_VAES_INLINE Chunk generate_key_stream(const uint8_t* ciphertext) {
    Chunk chunk;
#pragma GCC unroll 8
    for (Vector& blocks : chunk) {
      blocks = reverse_blocks(counters_) ^ get_round_key(0);
      counters_ += Vector{2, 0, 2, 0};
    }
    ProductSum sum;
#pragma GCC unroll 10
    for (size_t round = 1; round <= kLastRound; ++round) {
      const Vector round_key = get_round_key(round);
#pragma GCC unroll 8
      for (Vector& blocks : chunk) {
        blocks = round < kLastRound ? _mm256_aesenc_epi128(blocks, round_key)
                                    : _mm256_aesenclast_epi128(blocks, round_key);
      }
      if (kHashes && round <= kVectorsPerChunk) {
        add_vector(sum, ciphertext, kVectorsPerChunk - round, kBlocksPerChunk);
      }
    }
    if constexpr (kHashes) {
      hash_ = reduce_sum(sum);
    }
    return chunk;
  }

  ZINNIA_VAES_INLINE Vector get_round_key(size_t round) const {
    return _mm256_broadcastsi128_si256(load_block(key_.round_keys_[round]));
  }

  // After an odd `block_count` it reads one more block, and multiplies that by zero.
  ZINNIA_VAES_INLINE void hash_blocks(const uint8_t* bytes, size_t block_count) {
    ProductSum sum;
    for (size_t index = 0; 2 * index < block_count; ++index) {
      add_vector(sum, bytes, index, block_count);
    }
    hash_ = reduce_sum(sum);
  }

  // Adds the term of vector `index` of the `block_count` blocks at `bytes`.
  ZINNIA_VAES_INLINE void add_vector(ProductSum& sum, const uint8_t* bytes, size_t index,
                                     size_t block_count) const {
    Vector blocks = reverse_blocks(load_vector(bytes + index * sizeof(Vector)));
    if (index == 0) {
      blocks ^= _mm256_zextsi128_si256(hash_);
    }
    const size_t power_index = kBlocksPerChunk + 1 - block_count + 2 * index;
    add_products(sum, blocks, load_vector(&key_.powers_[power_index]),
                 load_vector(&key_.folded_powers_[power_index]));
  }

  const VaesGcm& key_;
  __m128i hash_{};
  // The next two counter blocks, byte-reversed.
  Vector counters_;
};

namespace {

ZINNIA_VAES_TARGET void expand_key(std::span<VaesGcm::Block> round_keys) {
  __m128i key = load_block(round_keys[0]);
  size_t round = 0;
  for (const int constant : {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}) {
    // With the rotated last word in every column, the last round is SubWord and an XOR.
    const __m128i word = _mm_aesenclast_si128(_mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f0e0d)),
                                              _mm_set1_epi32(constant));
    key ^= _mm_slli_si128(key, 4);
    key ^= _mm_slli_si128(key, 8) ^ word;
    round_keys[++round] = std::bit_cast<VaesGcm::Block>(key);
  }
}

ZINNIA_VAES_TARGET void compute_powers(std::span<const VaesGcm::Block> round_keys,
                                       std::span<VaesGcm::Block> powers,
                                       std::span<VaesGcm::Block> folded_powers) {
  const Vector hash_key = _mm256_zextsi128_si256(
      multiply_by_x(reverse_block(encrypt_block(round_keys, _mm_setzero_si128()))));
  Vector power = hash_key;
  for (size_t index = powers.size() - 1; index-- > 0;) {
    powers[index] = std::bit_cast<VaesGcm::Block>(_mm256_castsi256_si128(power));
    folded_powers[index] =
        std::bit_cast<VaesGcm::Block>(_mm256_castsi256_si128(fold_halves(power)));
    ProductSum sum;
    add_products(sum, power, hash_key, fold_halves(hash_key));
    power = _mm256_zextsi128_si256(reduce_sum(sum));
  }
}

}  // namespace

bool VaesGcm::is_supported() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vaes") &&
         __builtin_cpu_supports("vpclmulqdq");
}

VaesGcm::VaesGcm(const Block& key) : round_keys_{key} {
  expand_key(round_keys_);
  compute_powers(round_keys_, powers_, folded_powers_);
}

VaesGcm::Block VaesGcm::encrypt_text(const Block& iv, Bytes associated_data,
                                     MutableBytes text) const {
  return Message::transform_text<true>(*this, iv, associated_data, text);
}

VaesGcm::Block VaesGcm::decrypt_text(const Block& iv, Bytes associated_data,
                                     MutableBytes text) const {
  return Message::transform_text<false>(*this, iv, associated_data, text);
}

}  // namespace zinnia
