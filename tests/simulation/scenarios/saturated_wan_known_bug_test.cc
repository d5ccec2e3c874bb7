#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/random_run.h"

namespace zinnia::simulation {
namespace {

TEST(KnownBug, ASaturatedWanStallsOneDirectionOfASlice) {
  const RunResult result = run_with_faults({.seed = 88}, 100, RunVariant::kStandbys);
  if (!result.violations.contains("liveness")) {
    GTEST_SKIP() << "GW-36 did not show: any change of timing gives the seed another run";
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result.violations.empty()) << "GW-36", "GW-36");
}

}  // namespace
}  // namespace zinnia::simulation
