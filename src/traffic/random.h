#pragma once

#include <cstdint>

namespace zinnia::traffic {

// A bijective multiply-xorshift hash.
inline uint64_t mix_bits(uint64_t value) {
  constexpr uint64_t kMultiplier = 0xd6e8feb86659fd93;
  value = (value ^ value >> 32) * kMultiplier;
  value = (value ^ value >> 32) * kMultiplier;
  return value ^ value >> 32;
}

// Maps a probability to the threshold below which a uniform 32-bit value has that probability.
inline uint64_t make_threshold(double probability) {
  return static_cast<uint64_t>(probability * 0x1p32);
}

// A counter-based generator. Unlike the standard distributions, it gives the same values with every
// standard library, so a seed reproduces a run.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint32_t draw_bits() { return static_cast<uint32_t>(mix_bits(state_ += 0x9e3779b97f4a7c15)); }
  uint32_t draw_below(uint32_t limit) { return uint64_t{draw_bits()} * limit >> 32; }
  double draw_fraction() { return draw_bits() * 0x1p-32; }
  bool draw_event(uint64_t threshold) { return draw_bits() < threshold; }

 private:
  uint64_t state_;
};

}  // namespace zinnia::traffic
