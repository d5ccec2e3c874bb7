// No packet thread compiles a configuration: each replica uses the object that it was given.
#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::config_update_test {
namespace {

class ConfigUpdateTest : public ::testing::Test {
 protected:
  // Node 3 does not get the update.
  void SetUp() override {
    fabric.run_for(50ms);
    former_config = fabric.published_config;
    fabric.lacks_controller[3] = true;
    fabric.set_config(R"(functions { id: 1 name: "meter" meter { idle_timeout_s: 900 } })");
    fabric.publish_placement();
  }

  void reconnect_node() {
    fabric.lacks_controller[3] = false;
    fabric.publish_placement();
  }

  void expect_published_config(const std::vector<size_t>& nodes) const {
    for (const size_t node : nodes) {
      EXPECT_EQ(fabric.get_config(node), fabric.published_config) << "node " << node;
    }
  }

  void TearDown() override {
    fabric.packets_per_interval = 0;
    EXPECT_TRUE(fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count; }));
  }

  TestFabric fabric;
  ConfigPointer former_config;
};

TEST_F(ConfigUpdateTest, ThePrimaryServesWhileItWaitsForEveryBackup) {
  fabric.run_for(200ms);
  EXPECT_EQ(fabric.get_config(1), former_config);
  EXPECT_LT(fabric.sent_count - fabric.delivered.size(), 20);
  // Without traffic, no acknowledgement of the log reports the compiled version.
  fabric.packets_per_interval = 0;
  fabric.run_for(100ms);
  reconnect_node();
  fabric.run_for(20ms);
  expect_published_config({1, 2, 3});
}

TEST_F(ConfigUpdateTest, ABackupWithoutAControllerGetsTheConfigFromTheLog) {
  fabric.run_for(520ms);
  expect_published_config({1, 2});
  EXPECT_NE(fabric.get_config(3), fabric.published_config);
  EXPECT_EQ(fabric.get_config(3)->serialized_spec, fabric.published_config->serialized_spec);
}

TEST_F(ConfigUpdateTest, ALearnerStartsWithTheNewConfig) {
  fabric.step_timeout = 100ms;
  ASSERT_FALSE(fabric.copy_state({4, 2, 3}));
  EXPECT_EQ(fabric.get_config(4)->spec.version(), 0);
  fabric.step_timeout = 5s;
  reconnect_node();
  fabric.run_for(200ms);
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  expect_published_config({4, 2, 3});
}

TEST_F(ConfigUpdateTest, ANewPrimaryCompletesTheUpdateWithoutItsPredecessor) {
  fabric.is_paused[1] = true;
  reconnect_node();
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.run_for(20ms);
  expect_published_config({2, 3});
}

}  // namespace
}  // namespace zinnia::config_update_test
