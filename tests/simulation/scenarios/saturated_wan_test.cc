#include <gmock/gmock.h>

#include "simulation/random_run.h"

namespace zinnia::simulation::saturated_wan_test {
namespace {

TEST(SaturatedWan, MovesOfAttachmentsStallNoDirectionOfASlice) {
  EXPECT_THAT(run_with_faults({.seed = 88}, 100, RunVariant::kStandbys).violations,
              ::testing::IsEmpty());
}

}  // namespace
}  // namespace zinnia::simulation::saturated_wan_test
