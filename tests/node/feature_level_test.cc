// Switches learn of a finalization at different times, under traffic.
#include <gtest/gtest.h>

#include <numeric>

#include "node/test_fabric.h"

namespace zinnia::feature_level_test {
namespace {

class FeatureLevelTest : public testing::Test {
 protected:
  FeatureLevelTest() { fabric.run_for(50ms); }

  void TearDown() override {
    fabric.packets_per_interval = 0;
    fabric.run_for(500ms);
    std::vector<uint32_t> expected(fabric.sent_count);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_TRUE(fabric.delivered == expected);
  }

  TestFabric fabric{1, {}, kMinFeatureLevel};
};

TEST_F(FeatureLevelTest, TheLogCarriesTheLevelToBackupsAndLearners) {
  fabric.raise_feature_level({1});
  fabric.run_for(10ms);
  EXPECT_EQ(fabric.get_feature_level(2), kMaxFeatureLevel);
  EXPECT_EQ(fabric.get_feature_level(4), kMinFeatureLevel);
  ASSERT_TRUE(fabric.move_vswitch({4, 2, 3}));
  EXPECT_EQ(fabric.get_feature_level(4), kMaxFeatureLevel);
}

TEST_F(FeatureLevelTest, ASuccessorLogsALevelThatItsPredecessorDidNotKnow) {
  fabric.raise_feature_level({2, 3});
  fabric.run_for(10ms);
  EXPECT_EQ(fabric.get_feature_level(1), kMinFeatureLevel);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.is_paused[1] = false;
  EXPECT_TRUE(fabric.run_until([&] { return fabric.get_feature_level(1) == kMaxFeatureLevel; }));
}

TEST_F(FeatureLevelTest, TheLevelFallsOnlyOnASwitchWithoutEndpoints) {
  fabric.raise_feature_level();
  fabric.restart_gateway();
  proto::ControllerMessage outdated;
  outdated.set_feature_level(kMinFeatureLevel);
  for (const size_t node : {0, 1, 6}) {
    fabric.inject_control_message(node, outdated);
    EXPECT_EQ(fabric.get_feature_level(node), node == 6 ? kMinFeatureLevel : kMaxFeatureLevel);
  }
}

}  // namespace
}  // namespace zinnia::feature_level_test
