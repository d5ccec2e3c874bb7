#include "node/frame_dispatcher.h"

#include <gtest/gtest.h>

#include <random>

#include "node/wide_fabric.h"

namespace zinnia::frame_dispatcher_test {
namespace {

constexpr size_t kSliceCount = 200;
// On average over a burst. The first packet of a slice takes several work items.
constexpr size_t kMinSlicesPerPoll = 32;

class FrameDispatcherTest : public testing::Test {
 protected:
  // Ends when the primary has polled once with a frame of every slice.
  void send_packet_in_every_slice() {
    for (size_t slice = 0; slice < kSliceCount; ++slice) {
      fabric_.send_packet(WideFabric::kInside, slice, 0);
    }
    fabric_.run_turn();
    fabric_.run_turn();
  }

  proto::LoadReport get_report(size_t node) const {
    return fabric_.machines[node].node.build_load_report(0);
  }

  size_t count_served_slices() const {
    return std::ranges::count(get_report(WideFabric::kPrimary).endpoints(), 1,
                              &proto::EndpointStatistics::entry_count);
  }

  HeapPageAllocator allocator_;
  WideFabric fabric_{kSliceCount, allocator_};
};

TEST_F(FrameDispatcherTest, ServesABurstOfSlicesInGrowingGroupsWithoutSleeping) {
  send_packet_in_every_slice();
  const size_t first_count = count_served_slices();
  EXPECT_GT(first_count, 0);
  EXPECT_LT(first_count, kMinSlicesPerPoll);
  for (size_t poll_count = 1; count_served_slices() < kSliceCount; ++poll_count) {
    ASSERT_LT(poll_count * kMinSlicesPerPoll, kSliceCount);
    ASSERT_LE(fabric_.machines[WideFabric::kPrimary].deadline, fabric_.recorded_turns.back().now);
    fabric_.run_turn();
  }
}

TEST_F(FrameDispatcherTest, DiscardsTheWaitingFramesOfADeletedSliceOnly) {
  send_packet_in_every_slice();
  constexpr size_t kDeletedSlice = kSliceCount - 10;
  fabric_.delete_vswitch(WideFabric::kPrimary, kDeletedSlice);
  fabric_.run_until_idle();
  for (size_t slice = 0; slice < kSliceCount; ++slice) {
    EXPECT_EQ(fabric_.has_delivered_all(slice), slice != kDeletedSlice) << "slice " << slice;
  }
}

TEST_F(FrameDispatcherTest, CountsADelayedSectionOfADeletedSliceAndDeliversItsNeighbors) {
  for (size_t slice = 0; slice < 3; ++slice) {
    fabric_.send_packet(WideFabric::kInside, slice, 0);
  }
  fabric_.run_turn();
  fabric_.delete_vswitch(WideFabric::kPrimary, 1);
  fabric_.run_until_idle();
  EXPECT_TRUE(get_report(WideFabric::kPrimary).drops().contains("tunnel_unknown_key"));
  for (size_t slice = 0; slice < 3; ++slice) {
    EXPECT_EQ(fabric_.has_delivered_all(slice), slice != 1) << "slice " << slice;
  }
}

TEST_F(FrameDispatcherTest, RejectsASectionWhoseSenderLacksTheKeyProof) {
  fabric_.send_packet(WideFabric::kInside, 0, 0);
  fabric_.send_packet(WideFabric::kInside, 1, 0);
  fabric_.run_until_idle();
  fabric_.send_packet(WideFabric::kInside, 0, 1);
  fabric_.send_packet(WideFabric::kInside, 1, 1);
  fabric_.run_turn();
  fabric_.replace_key(WideFabric::kPrimary, 0);
  fabric_.run_turn();
  const proto::LoadReport report = get_report(WideFabric::kPrimary);
  EXPECT_EQ(report.endpoints(0).entry_count(), 1);
  EXPECT_EQ(report.endpoints(1).entry_count(), 2);
}

TEST_F(FrameDispatcherTest, DeliversThinAndHeavySlicesWithoutDropsOrRetransmissions) {
  std::mt19937 random(1);
  for (int turn = 0; turn < 200; ++turn) {
    for (int index = 0; index < 100; ++index) {
      const size_t slice = random() % kSliceCount;
      fabric_.send_packet(random() % 2, slice, 0, 4 + random() % 1400);
    }
    const size_t heavy_slice = random() % kSliceCount;
    for (int index = 0; index < 20; ++index) {
      fabric_.send_packet(WideFabric::kInside, heavy_slice, 0, 1400);
    }
    fabric_.run_turn();
  }
  fabric_.run_until_idle();
  for (size_t slice = 0; slice < kSliceCount; ++slice) {
    EXPECT_TRUE(fabric_.has_delivered_all(slice)) << "slice " << slice;
  }
  for (size_t node = 0; node < WideFabric::kNodeCount; ++node) {
    const proto::LoadReport report = get_report(node);
    EXPECT_TRUE(report.drops().empty()) << "node " << node;
    for (const proto::EndpointStatistics& endpoint : report.endpoints()) {
      EXPECT_EQ(endpoint.retransmitted_bytes(), 0) << "endpoint " << endpoint.endpoint_id();
    }
  }
}

}  // namespace
}  // namespace zinnia::frame_dispatcher_test
