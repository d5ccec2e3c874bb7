#include "base/narrow_path.h"

#include <gtest/gtest.h>

namespace zinnia::narrow_path_test {
namespace {

TEST(NarrowPath, StatesNoRateThatWasNotMeasured) {
  EXPECT_EQ(describe_narrow_path("s3", "s5", 0, 2'500'000),
            "the path from s3 to s5 lost too much of its test traffic to measure a rate, but its "
            "traffic would be 20.0 Mbit/s");
}

}  // namespace
}  // namespace zinnia::narrow_path_test
