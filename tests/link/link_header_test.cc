#include "link/link_header.h"

#include <gtest/gtest.h>

#include <random>

namespace zinnia::link_header_test {
namespace {

TEST(LinkHeader, KeepsWordsOfEverySizeAndRejectsTruncation) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1000; ++round) {
    LinkHeaderWords words;
    for (uint64_t& word : words) {
      word = random();
      word >>= random() % 64;
    }
    ByteVector message;
    append_bytes(message, EncodedLinkHeader(std::bit_cast<LinkHeader>(words)).get_bytes());
    const size_t header_size = message.size();
    append_object(message, Skip{UINT64_MAX});

    ByteReader reader(message);
    LinkHeader header{};
    ASSERT_TRUE(read_link_header(reader, header));
    EXPECT_EQ(std::bit_cast<LinkHeaderWords>(header), words);
    EXPECT_EQ(reader.get_remaining().size(), sizeof(Skip));

    ByteReader truncated_reader(Bytes(message).first(random() % header_size));
    EXPECT_FALSE(read_link_header(truncated_reader, header));
  }
}

}  // namespace
}  // namespace zinnia::link_header_test
