#include <gtest/gtest.h>

#include "config/yaml_message.h"
#include "zinnia/slice.pb.h"

namespace zinnia::yaml_escapes_test {
namespace {

TEST(YamlEscapes, ANoBreakSpaceAndANextLineBecomeUtf8) {
  proto::SliceSpec slice;
  ASSERT_EQ(parse_yaml_message(R"(description: "\_\u00e0\_\u2005\N")", "f", slice).status(),
            absl::OkStatus());
  EXPECT_EQ(slice.description(), "\u00a0\u00e0\u00a0\u2005\u0085");
  EXPECT_FALSE(parse_yaml_message("description: \"\x85\"", "f", slice).ok());
}

}  // namespace
}  // namespace zinnia::yaml_escapes_test
