#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::function_fault_test {
namespace {

using enum FunctionGuard::Outcome;

constexpr size_t kTtlOffset = 22;

// The meter writes an entry for each packet, and the router edits it in place.
class FunctionFaultTest : public testing::Test {
 protected:
  FunctionFaultTest() {
    fabric.set_config(R"(functions { id: 1 meter {} } functions { id: 2 router {
        ports { name: "inside" addresses: "10.255.0.1/8" }
        ports { name: "outside" addresses: "192.0.2.254/24" } } })");
    fabric.publish_placement();
    fabric.packets_per_interval = 0;
    fabric.run_for(10ms);
    fabric.egress_observer = [](EndpointId, Bytes frame) { ASSERT_EQ(frame[kTtlOffset], 63); };
    fabric.packets_per_interval = 5;
    fabric.run_for(100ms);
  }

  // Returns the number of packets that `primary` has dropped.
  uint64_t finish_traffic(size_t primary) {
    fabric.run_for(100ms);
    fabric.packet_interval = kNever;
    fabric.run_for(500ms);
    proto::EndpointStatistics statistics = fabric.get_statistics(primary);
    const uint64_t drop_count = (*statistics.mutable_drops())["function_fault"];
    EXPECT_EQ(fabric.delivered.size() + drop_count, fabric.sent_count);
    EXPECT_TRUE(std::ranges::is_sorted(fabric.delivered));
    EXPECT_EQ(statistics.entry_count(), fabric.delivered.size());
    EXPECT_EQ(fabric.compute_digest(primary), fabric.compute_digest(3));
    return drop_count;
  }

  // The next guarded calls have these outcomes. The call after a contained fault is its undo.
  void inject_outcomes(std::vector<FunctionGuard::Outcome> outcomes) {
    fabric.select_outcome = [outcomes = std::move(outcomes), index = size_t{0}]() mutable {
      return index < outcomes.size() ? outcomes[index++] : kCompleted;
    };
  }

  TestFabric fabric;
};

TEST_F(FunctionFaultTest, DropsOnlyThePacketThatFaultsAlone) {
  inject_outcomes({kContainedFault, kCompleted, kCompleted, kCompleted, kContainedFault});
  EXPECT_EQ(finish_traffic(1), 1);
  EXPECT_EQ(fabric.get_statistics(1).packets_in(), fabric.sent_count);
}

TEST_F(FunctionFaultTest, RetryCountsTheOtherDropsOfItsBatchOnce) {
  ByteVector record(kRecordHeaderSize + 60);
  store_be32(record.data(), 60);
  store_be16(&record[kRecordHeaderSize + 12], 0x0800);
  fabric.inject_records(record);
  fabric.inject_records(record);
  inject_outcomes({kContainedFault});
  EXPECT_EQ(finish_traffic(1), 0);
  EXPECT_EQ(fabric.get_statistics(1).drops().at("malformed"), 2);
}

TEST_F(FunctionFaultTest, SuccessorDropsTheBatchOfAFatalFault) {
  inject_outcomes({kFatalFault});
  EXPECT_EQ(finish_traffic(2), fabric.packets_per_interval);
}

TEST_F(FunctionFaultTest, FaultDuringTheUndoIsFatal) {
  inject_outcomes({kContainedFault, kContainedFault});
  EXPECT_EQ(finish_traffic(2), fabric.packets_per_interval);
}

TEST_F(FunctionFaultTest, TimersThatFaultAreUndoneAndRetriedOnceASecond) {
  finish_traffic(1);
  int call_count = 0;
  fabric.select_outcome = [&] { return ++call_count % 2 == 1 ? kContainedFault : kCompleted; };
  fabric.run_for(610s);
  EXPECT_LE(call_count, 2 * 12);
  EXPECT_EQ(finish_traffic(1), 0);
  inject_outcomes({});
  fabric.run_for(10s);
  EXPECT_EQ(fabric.get_statistics(1).entry_count(), 0);
}

}  // namespace
}  // namespace zinnia::function_fault_test
