#include "runtime/cpu_contention.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "node/test_fabric.h"

namespace zinnia::cpu_contention_test {
namespace {

constexpr unsigned kAllNodes = ~0U;

// Bit N of `contended_mask` stands for node N. Leaves the paths enough time to become clean.
void start_sparse_traffic(TestFabric& fabric, unsigned contended_mask = kAllNodes) {
  for (size_t node = 0; node < TestFabric::kNodeCount; ++node) {
    fabric.set_cpu_contended(node, ((contended_mask >> node) & 1) != 0);
  }
  fabric.packet_interval = 30ms;
  fabric.packet_size = 600;
  fabric.run_for(3s);
}

size_t count_datagrams(TestFabric& fabric, Duration duration) {
  size_t count = 0;
  fabric.filter = [&](size_t /*from*/, size_t /*to*/, Bytes /*datagram*/) { return ++count > 0; };
  fabric.run_for(duration);
  fabric.filter = nullptr;
  return count;
}

// Sends a last packet, and returns whether all have arrived in order within `timeout`.
bool deliver_last_packet(TestFabric& fabric, Duration timeout) {
  const uint32_t expected_count = fabric.sent_count + 1;
  fabric.packet_interval = 1h;
  return fabric.run_until([&] { return fabric.sent_count == expected_count; }) &&
         fabric.run_until([&] { return fabric.delivered.size() == expected_count; }, timeout) &&
         std::ranges::is_sorted(fabric.delivered);
}

TEST(CpuContention, ASparsePacketNeedsUnderSixDatagrams) {
  constexpr size_t kPacketCount = 100;
  for (const bool is_contended : {false, true}) {
    TestFabric fabric;
    start_sparse_traffic(fabric, is_contended ? kAllNodes : 0);
    const size_t count = count_datagrams(fabric, int{kPacketCount} * fabric.packet_interval);
    EXPECT_EQ(count < 6 * kPacketCount, is_contended) << count;
    EXPECT_EQ(fabric.get_statistics(1).retransmitted_bytes(), 0);
  }
}

TEST(CpuContention, DeferredAcknowledgementsCauseNoSuspicionInAnyMixOfSwitches) {
  for (unsigned mask = 0; mask < 16; ++mask) {
    TestFabric fabric;
    start_sparse_traffic(fabric, mask);
    const auto has_suspicion = [&] {
      return std::ranges::any_of(std::array<size_t, 4>{0, 1, 2, 3}, [&](size_t node) {
        return !fabric.get_suspicions(node).addresses().empty();
      });
    };
    ASSERT_TRUE(deliver_last_packet(fabric, 1ms)) << mask;
    EXPECT_FALSE(fabric.run_until(has_suspicion, 1s)) << mask;
    EXPECT_EQ(fabric.get_statistics(1).retransmitted_bytes(), 0) << mask;
  }
}

TEST(CpuContention, TheLossOfTheLastDatagramIsRepaired) {
  TestFabric fabric;
  start_sparse_traffic(fabric);
  bool has_dropped = false;
  fabric.filter = [&](size_t /*from*/, size_t to, Bytes datagram) {
    return to != 0 || datagram.size() < fabric.packet_size || std::exchange(has_dropped, true);
  };
  EXPECT_TRUE(deliver_last_packet(fabric, kDeferredAckDelay + 2 * kContendedAckMargin));
  EXPECT_TRUE(has_dropped);
}

TEST(CpuContention, TheLossOfAnyReplicaLosesNoPacket) {
  for (const size_t node : {1U, 2U, 3U}) {
    TestFabric fabric;
    start_sparse_traffic(fabric);
    fabric.is_paused.at(node) = true;
    EXPECT_TRUE(deliver_last_packet(fabric, node == 1 ? 400ms : 2 * kContendedAckMargin)) << node;
  }
}

TEST(CpuContention, AMoveLosesNoPacket) {
  TestFabric fabric;
  start_sparse_traffic(fabric);
  ASSERT_TRUE(fabric.move_vswitch({4, 5, 6}));
  EXPECT_TRUE(deliver_last_packet(fabric, 1ms));
}

TEST(PathCheck, ProvenPathsOfAnUnarmedMoveAreProbedRarely) {
  TestFabric fabric;
  start_sparse_traffic(fabric, 0);
  ASSERT_TRUE(deliver_last_packet(fabric, 1ms));
  ASSERT_TRUE(fabric.copy_state({4, 5, 6}));
  fabric.run_for(3s);
  EXPECT_LT(count_datagrams(fabric, 1s), 300);
}

}  // namespace
}  // namespace zinnia::cpu_contention_test
