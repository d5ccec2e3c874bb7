#include "replication/output_recipe.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace zinnia {
namespace {

ByteVector write_recipe(Bytes input, Bytes original, uint32_t run_size) {
  ByteVector bytes;
  RecipeWriter writer(bytes, 3, 1000, input, original);
  writer.add_run({2000, 4, 0, run_size});
  writer.finish_recipe();
  return bytes;
}

std::optional<Recipe> parse_recipe(Bytes bytes) {
  ByteReader reader(bytes);
  return read_recipe(reader);
}

TEST(OutputRecipe, RebuildsRandomlyEditedInput) {
  std::mt19937 random(1);
  for (uint32_t step = 1; step < 400; ++step) {
    ByteVector original(step < 300 ? step : 1 + random() % 300'000);
    std::ranges::generate(original, std::ref(random));
    ByteVector edited = original;
    for (size_t count = random() % (step % 2 == 0 ? 4 : edited.size()); count > 0; --count) {
      ++edited[random() % edited.size()];
    }
    const Recipe recipe = parse_recipe(write_recipe(edited, original, 1)).value_or(Recipe{});
    ASSERT_EQ(recipe.runs.size(), 1);
    ASSERT_EQ(size_t{recipe.header.input_size}, original.size());
    apply_edits(recipe.edits, original);
    ASSERT_EQ(original, edited) << "step " << step;
  }
}

TEST(OutputRecipe, SizeDependsOnlyOnTheChangedWords) {
  const ByteVector original(60'000);
  ByteVector edited = original;
  constexpr size_t kFixedSize = sizeof(RecipeHeader) + sizeof(RecipeRun);
  EXPECT_EQ(write_recipe(edited, original, 1).size(), kFixedSize);
  edited[1000] = 1;
  EXPECT_EQ(write_recipe(edited, original, 1).size(), kFixedSize + 6 + 2);
}

TEST(OutputRecipe, WritesNothingForABatchWithoutOutputs) {
  ByteVector bytes{7};
  RecipeWriter(bytes, 1, 0, ByteVector(100, 1), ByteVector(100)).finish_recipe();
  EXPECT_EQ(bytes, ByteVector{7});
}

TEST(OutputRecipe, RefusesTruncationAndARunBeyondTheInput) {
  const ByteVector bytes = write_recipe(ByteVector(100, 1), ByteVector(100), 100);
  for (size_t size = 0; size <= bytes.size(); ++size) {
    EXPECT_EQ(parse_recipe(Bytes(bytes).first(size)).has_value(), size == bytes.size());
  }
  EXPECT_FALSE(parse_recipe(write_recipe(ByteVector(100), {}, 101)).has_value());
}

TEST(OutputRecipe, IgnoresEditsBeyondTheInput) {
  ByteVector buffer(100);
  const ByteVector bytes = write_recipe(ByteVector(100, 1), buffer, 100);
  apply_edits(parse_recipe(bytes).value_or(Recipe{}).edits, MutableBytes(buffer).first(13));
  EXPECT_EQ(std::ranges::count(buffer, 1), 13);
}

}  // namespace
}  // namespace zinnia
