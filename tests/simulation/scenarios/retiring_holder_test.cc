#include <gmock/gmock.h>

#include "simulation/random_run.h"

namespace zinnia::simulation::retiring_holder_test {
namespace {

// A neighbor requests its input from a switch that has both the primary and a retiring replica.
// The retiring replica has only the end of the requested range.
TEST(RetiringHolder, DoesNotHideTheOutputsOfThePrimary) {
  EXPECT_THAT(run_with_faults({.seed = 6167}, 100, RunVariant::kRouters, true).violations,
              ::testing::Not(::testing::Contains(::testing::Key("P2.packet_loss"))));
}

}  // namespace
}  // namespace zinnia::simulation::retiring_holder_test
