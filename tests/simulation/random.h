#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <string>

#include "base/time.h"

namespace zinnia::simulation {

// The only source of randomness in a run. It avoids the standard distributions, whose results
// differ between standard libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  size_t draw_index(size_t count) { return engine_() % count; }
  size_t draw_integer(size_t minimum, size_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }

  // Uniform between zero and `maximum`.
  Duration draw_duration(Duration maximum) { return Duration(draw_index(maximum.count() + 1)); }
  // Between `minimum` and `maximum`, with about the same probability for each power of two.
  Duration draw_scaled_duration(Duration minimum, Duration maximum) {
    const Duration lower = minimum * (1L << draw_index(std::ilogb(maximum / minimum) + 1));
    return lower + draw_duration(std::min(lower, maximum - lower));
  }

  template <typename Container>
  const auto& draw_element(const Container& elements) {
    return elements[draw_index(elements.size())];
  }
  template <typename T>
  T draw_option(std::initializer_list<T> options) {
    return options.begin()[draw_index(options.size())];
  }

  std::string draw_bytes(size_t size) {
    std::string bytes(size, 0);
    std::ranges::generate(bytes, [&] { return static_cast<char>(engine_()); });
    return bytes;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace zinnia::simulation
