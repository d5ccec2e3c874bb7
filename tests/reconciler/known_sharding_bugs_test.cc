// Expected failures for open bugs of splits and merges.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "shard/steering.h"

namespace zinnia::testing {
namespace {

// MOV-504: a subscriber's steering exception from a failed split cannot be replaced.
TEST(SteeringBugsTest, KnownBugAnExceptionCannotBeReplaced) {
  proto::Steering steering;
  steering.set_key(proto::Steering::KEY_INSIDE_ADDRESS);
  steering.set_modulus(16);
  SteeringRanges exceptions;
  proto::Steering::Range& range = *exceptions.Add();
  range.set_first(0x0a000001);
  range.set_last(0x0a000001);
  range.set_first_bucket(1);
  ASSERT_TRUE(add_steering_exceptions(exceptions, steering));
  range.set_first_bucket(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(add_steering_exceptions(exceptions, steering)) << "MOV-504",
                          "MOV-504");
}

}  // namespace
}  // namespace zinnia::testing
