// Runs each fuzz target on its seeds and on a fixed sequence of mutations of them.
#include <gtest/gtest.h>

#include <random>

#include "fuzz/fuzz_target.h"

namespace zinnia::fuzz::seeded_test {
namespace {

void mutate_input(ByteVector& input, std::mt19937& random) {
  for (uint32_t count = 1 + random() % 4; count > 0 && !input.empty(); --count) {
    const size_t offset = random() % input.size();
    const uint32_t operation = random() % 16;
    if (operation == 0) {
      input.resize(offset);
    } else if (operation == 1) {
      input.insert(input.begin() + static_cast<ptrdiff_t>(offset), random());
    } else if (operation < 5) {
      std::fill_n(&input[offset], std::min<size_t>(1 + random() % 8, input.size() - offset),
                  random() % 2 == 0 ? 0 : 0xff);
    } else {
      input[offset] ^= operation < 10 ? 1 << random() % 8 : random();
    }
  }
}

using SeededTest = testing::TestWithParam<const FuzzTarget*>;

// A target aborts when it finds an error.
TEST_P(SeededTest, MutatedInputsBreakNoInvariant) {
  const std::vector<ByteVector> seeds = GetParam()->make_seeds();
  ASSERT_FALSE(seeds.empty());
  std::ranges::for_each(seeds, GetParam()->run_input);
  std::mt19937 random(1);
  for (int index = 0; index < GetParam()->quick_input_count; ++index) {
    ByteVector input = seeds[random() % seeds.size()];
    mutate_input(input, random);
    GetParam()->run_input(input);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, SeededTest,
                         testing::ValuesIn(get_targets().begin(), get_targets().end()),
                         [](const auto& info) { return std::string(info.param->name); });

}  // namespace
}  // namespace zinnia::fuzz::seeded_test
