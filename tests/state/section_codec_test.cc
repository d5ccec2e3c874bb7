#include "state/section_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "state/table_section.h"

namespace zinnia::section_codec_test {
namespace {

ByteVector compress_copy(ByteVector sections) {
  const Bytes compressed = compress_sections(sections);
  return {compressed.begin(), compressed.end()};
}

// `percent` of the section's bytes are random, and the others are zero.
void append_section(const SectionHeader& header, uint32_t percent, std::mt19937& random,
                    ByteVector& sections) {
  append_object(sections, header);
  const size_t size = header.write_count * (sizeof(Slot) + header.entry_size) +
                      header.deletion_count * sizeof(Slot);
  for (size_t index = 0; index < size; ++index) {
    sections.push_back(random() % 100 < percent ? random() : 0);
  }
}

TEST(SectionCodec, RestoresRandomSections) {
  std::mt19937 random(1);
  const auto draw_below = [&](uint16_t limit) { return static_cast<uint16_t>(random() % limit); };
  for (int step = 0; step < 2000; ++step) {
    ByteVector sections;
    for (int count = draw_below(4); count > 0; --count) {
      append_section({.entry_size = draw_below(100),
                      .write_count = draw_below(20),
                      .deletion_count = draw_below(20)},
                     step % 101, random, sections);
    }
    ByteVector restored{1};
    ASSERT_TRUE(decompress_sections(compress_copy(sections), restored)) << "step " << step;
    ASSERT_EQ(restored, sections) << "step " << step;
  }
}

TEST(SectionCodec, EqualRowsTakeOneByteForEverySixteen) {
  std::mt19937 random(1);
  ByteVector sections;
  append_section({.entry_size = 28, .write_count = 101}, 0, random, sections);
  EXPECT_EQ(compress_copy(sections).size(), sizeof(SectionHeader) + 32 + 200);
}

TEST(SectionCodec, RefusesTruncationAndExcessiveCounts) {
  std::mt19937 random(1);
  ByteVector sections;
  append_section({.entry_size = 32, .write_count = 9, .deletion_count = 12}, 20, random, sections);
  const ByteVector compressed = compress_copy(sections);
  for (size_t size = 1; size < compressed.size(); ++size) {
    EXPECT_FALSE(decompress_sections(Bytes(compressed).first(size), sections)) << "size " << size;
  }
  const SectionHeader header{.entry_size = UINT16_MAX, .write_count = UINT32_MAX};
  EXPECT_FALSE(decompress_sections(view_object(header), sections));
}

}  // namespace
}  // namespace zinnia::section_codec_test
