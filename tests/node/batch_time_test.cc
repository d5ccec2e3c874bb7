#include <gtest/gtest.h>

#include "node/wide_fabric.h"

namespace zinnia::batch_time_test {
namespace {

class BatchTimeTest : public testing::Test {
 protected:
  Node& get_node(WideFabric::NodeIndex index) { return fabric_.machines[index].node; }

  // Returns what the primary's `batch_time` is at a gateway.
  Duration send_batch_time(Duration batch_time) {
    get_node(WideFabric::kPrimary).exchange_batch_times(batch_time);
    fabric_.send_packet(WideFabric::kInside, 0, 0);
    fabric_.run_until_idle();
    EXPECT_TRUE(fabric_.has_delivered_all(0));
    return get_node(WideFabric::kOutside).exchange_batch_times({});
  }

  HeapPageAllocator allocator_;
  WideFabric fabric_{1, allocator_};
};

TEST_F(BatchTimeTest, ReachesTheGatewaysUpToTheLimitOfItsField) {
  EXPECT_EQ(send_batch_time(1s), 2040us);
  EXPECT_EQ(send_batch_time(400us), 400us);
  EXPECT_EQ(get_node(WideFabric::kOutside).exchange_batch_times({}), 0us);
}

}  // namespace
}  // namespace zinnia::batch_time_test
