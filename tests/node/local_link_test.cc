// A link between two vswitches whose primaries are on one switch.

#include <gtest/gtest.h>

#include "node/wide_fabric.h"

namespace zinnia::local_link_test {
namespace {

class LocalLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    fabric_.send_packet(WideFabric::kInside, 0, 0);
    fabric_.run_until_idle();
    ASSERT_TRUE(fabric_.has_delivered_all(0));
  }

  HeapPageAllocator allocator_;
  WideFabric fabric_{1, allocator_, WideFabric::kPrimary, 1, WideFabric::Layout::kChain};
};

TEST_F(LocalLinkTest, TheSecondVSwitchRunsInThePollOfTheFirstCommit) {
  fabric_.send_packet(WideFabric::kInside, 0, 0);
  // Two gateways, three polls of the primaries, and two of a backup.
  for (int turn = 0; turn < 7; ++turn) {
    ASSERT_FALSE(fabric_.has_delivered_all(0));
    fabric_.run_turn();
  }
  EXPECT_TRUE(fabric_.has_delivered_all(0));
}

TEST_F(LocalLinkTest, CarriesABurstOfManyPagesInOrder) {
  for (uint32_t index = 0; index < 2000; ++index) {
    fabric_.send_packet(WideFabric::kInside, 0, 0, 1 + index % 7 * 200 + 4);
  }
  fabric_.run_until_idle();
  EXPECT_TRUE(fabric_.has_delivered_all(0));
}

}  // namespace
}  // namespace zinnia::local_link_test
