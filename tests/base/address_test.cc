#include "base/address.h"

#include <gtest/gtest.h>

namespace zinnia::address_test {
namespace {

TEST(Address, ParsesAndFormats) {
  EXPECT_EQ(*parse_address("127.0.0.9:7400"), Address::from_parts(0x7f000009, 7400));
  EXPECT_EQ(format_address(Address::from_parts(0x7f000009, 7400)), "127.0.0.9:7400");
}

TEST(Address, RejectsMalformedText) {
  for (const char* text : {"", "127.0.0.1", "127.0.0:1", "127.0.0.1:65536", "127.0.0.1:x"}) {
    EXPECT_FALSE(parse_address(text).ok()) << text;
  }
}

}  // namespace
}  // namespace zinnia::address_test
