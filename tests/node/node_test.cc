#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "node/test_fabric.h"

namespace zinnia::node_test {
namespace {

using proto::ReplicaStatus;
using testing::ElementsAre;
using testing::IsEmpty;

// Stops the traffic and returns the number of packets that never arrived. The others must have
// arrived once and in order, each node in `replicas` must have metered every packet, and the
// gateway must have counted the missing bytes.
size_t finish_traffic(TestFabric& fabric, const std::vector<size_t>& replicas) {
  fabric.run_for(10ms);
  fabric.packet_interval = kNever;
  fabric.run_for(3s);
  EXPECT_EQ(std::ranges::adjacent_find(fabric.delivered, std::greater_equal{}),
            fabric.delivered.end());
  for (const size_t node : replicas) {
    EXPECT_EQ(fabric.get_statistics(node).entry_count(), fabric.sent_count) << "node " << node;
    EXPECT_EQ(fabric.compute_digest(node), fabric.compute_digest(replicas[0])) << "node " << node;
  }
  const size_t lost_count = fabric.sent_count - fabric.delivered.size();
  uint64_t skipped_gaps = 0;
  uint64_t skipped_bytes = 0;
  const proto::LoadReport gateway_report = fabric.get_load_report(0);
  for (const proto::EndpointStatistics& attachment : gateway_report.endpoints()) {
    skipped_gaps += attachment.skipped_gaps();
    skipped_bytes += attachment.skipped_bytes();
  }
  EXPECT_EQ(skipped_gaps > 0, lost_count > 0);
  EXPECT_EQ(skipped_bytes, lost_count * (kRecordHeaderSize + fabric.packet_size));
  return lost_count;
}

TEST(Node, ForwardsAndReplicatesWithoutRetransmission) {
  TestFabric fabric;
  fabric.packet_size = 1514;
  fabric.run_for(100ms);
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
  EXPECT_GT(fabric.sent_count, 1000);
  EXPECT_EQ(fabric.get_statistics(1).retransmitted_bytes(), 0);
}

TEST(Node, ReleasesNothingWhileAllBackupsArePaused) {
  TestFabric fabric;
  fabric.run_for(10ms);
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  const uint32_t sent_before_pause = fabric.sent_count;
  fabric.run_for(200ms);
  EXPECT_LE(fabric.delivered.size(), sent_before_pause);
  fabric.is_paused[2] = false;
  EXPECT_EQ(finish_traffic(fabric, {1, 2}), 0);
}

TEST(Node, MovesLoseNothingOnALossyReorderingNetwork) {
  const std::vector<std::vector<size_t>> moves = {{4, 2, 3}, {1, 2, 3}, {4, 5, 6}, {5, 4, 6},
                                                  {5, 1, 6}, {2, 5},    {1, 2, 3}};
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    TestFabric fabric(seed);
    fabric.loss_probability = static_cast<double>(seed % 4) * 0.03;
    fabric.jitter = static_cast<int64_t>(seed % 3) * 200us;
    fabric.packet_size = 64 + seed * 120;
    for (const std::vector<size_t>& nodes : moves) {
      fabric.run_for(10ms);
      ASSERT_TRUE(fabric.move_vswitch(nodes));
    }
    EXPECT_EQ(finish_traffic(fabric, moves.back()), 0);
  }
}

TEST(Node, HandsOffWithoutTheController) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.arm_move();
  fabric.run_for(10ms);
  fabric.is_paused[1] = true;
  EXPECT_EQ(fabric.get_status(4).role(), ReplicaStatus::ROLE_PRIMARY);
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, NeverHandsOffAfterRefusing) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.is_paused[4] = true;
  fabric.arm_move();
  fabric.run_for(10ms);
  fabric.placement.set_phase(proto::Placement::PHASE_ABORTING);
  fabric.publish_placement();
  fabric.is_paused[4] = false;
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
  EXPECT_EQ(fabric.get_status(1).refused_epoch(), fabric.placement.pending().epoch());
  EXPECT_EQ(fabric.get_status(1).role(), ReplicaStatus::ROLE_PRIMARY);
}

TEST(Node, TargetDeliversTheLastOutputsOfTheSource) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.run_for(1ms);
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

// The backlog exceeds a window.
TEST(Node, TargetDeliversTheBacklogOfASourceThatIsCutOffBothWays) {
  TestFabric fabric;
  fabric.packet_size = 1500;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.run_for(110ms);
  fabric.filter = [](size_t from, size_t to, Bytes) { return from + to != 1; };
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
  EXPECT_TRUE(fabric.clean_up());
}

// Returns once the source has committed the handoff and still holds outputs.
void run_until_handoff(TestFabric& fabric) {
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.packet_interval = 10us;
  fabric.arm_move();
  ASSERT_TRUE(
      fabric.run_until([&] { return fabric.get_status(1).role() == ReplicaStatus::ROLE_RETIRED; }));
  fabric.packet_interval = 100us;
}

TEST(Node, SourceThatStallsAfterTheHandoffLosesNothing) {
  TestFabric fabric;
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  fabric.run_for(300ms);
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(1200ms);
  fabric.is_paused[1] = false;
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, FailoverOfTheTargetLosesNothingOfASourceThatStalls) {
  TestFabric fabric;
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(10ms);
  fabric.packet_interval = kNever;
  fabric.run_for(10ms);
  fabric.is_paused[4] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.run_for(1s);
  fabric.is_paused[1] = false;
  EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
}

TEST(Node, TargetRebuildsTheOutputsOfASourceThatDiesAfterTheHandoff) {
  TestFabric fabric;
  fabric.packet_size = 1400;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.run_for(1ms);
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  fabric.is_paused[1] = true;
  fabric.run_for(10ms);
  EXPECT_GT(fabric.delivered.size(), fabric.sent_count - 5);
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

// Leaves about 100 committed outputs that only node 1 has, and pauses that node.
void pause_primary_with_unsent_outputs(TestFabric& fabric) {
  fabric.packet_size = 1400;
  fabric.run_for(100ms);
  fabric.filter = [](size_t from, size_t to, Bytes datagram) {
    return from != 1 || to != 0 || datagram.size() < 400;
  };
  fabric.run_for(5ms);
  fabric.packet_interval = kNever;
  fabric.run_for(1ms);
  ASSERT_EQ(fabric.get_statistics(1).entry_count(), fabric.sent_count);
  ASSERT_GT(fabric.sent_count - fabric.delivered.size(), 90);
  fabric.is_paused[1] = true;
  fabric.filter = nullptr;
  fabric.packet_interval = 1ms;
}

TEST(RangeFetch, SuccessorFetchesTheInputOnALossyReorderingNetwork) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    TestFabric fabric(seed);
    pause_primary_with_unsent_outputs(fabric);
    fabric.loss_probability = 0.2;
    fabric.jitter = 300us;
    EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
  }
}

TEST(RangeFetch, SuccessorFetchesOutputsWhoseInputIsLostOnALossyReorderingNetwork) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    TestFabric fabric(seed);
    pause_primary_with_unsent_outputs(fabric);
    fabric.relocate_attachment(TestFabric::kIngressId, 6, 2);
    fabric.run_for(500ms);
    fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
    fabric.loss_probability = 0.2;
    fabric.jitter = 300us;
    fabric.is_paused[1] = false;
    EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
  }
}

TEST(Node, SkipsAndCountsAGapOnceItsOutputsAndTheirInputAreLost) {
  TestFabric fabric;
  pause_primary_with_unsent_outputs(fabric);
  const size_t delivered_count = fabric.delivered.size();
  const size_t unsent_count = fabric.sent_count - delivered_count;
  fabric.relocate_attachment(TestFabric::kIngressId, 6, 2);
  fabric.run_for(1s);
  EXPECT_EQ(fabric.delivered.size(), delivered_count);
  EXPECT_EQ(finish_traffic(fabric, {2, 3}), unsent_count);
}

// The backlog takes many round trips, and every lost probe leaves the link silent for several.
TEST(Node, FailoverDeliversTheWholeBacklogOnALossyPath) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    TestFabric fabric(seed);
    fabric.latency = 5ms;
    fabric.packet_size = 1400;
    fabric.set_contracted_rate(1'000'000'000);
    fabric.blocked_attachments = {TestFabric::kEgressId};
    fabric.run_for(500ms);
    fabric.packet_interval = kNever;
    fabric.run_for(100ms);
    fabric.loss_probability = 0.1;
    fabric.resume_egress();
    fabric.is_paused[1] = true;
    EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
  }
}

// Only `nodes` hear from the controller.
void publish_placement_to(TestFabric& fabric, const std::vector<size_t>& nodes) {
  const auto was_paused = fabric.is_paused;
  fabric.is_paused.fill(true);
  for (const size_t node : nodes) {
    fabric.is_paused[node] = false;
  }
  fabric.publish_placement();
  fabric.is_paused = was_paused;
}

TEST(Node, TargetThatMissedEveryUpdateSinceItsOwnHandoffLosesNothing) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({4, 1, 3}));
  fabric.packet_interval = 10us;
  fabric.arm_move();
  fabric.run_for(50ms);
  proto::Placement& placement = fabric.placement;
  *placement.mutable_current() = placement.pending();
  placement.clear_learners();
  placement.mutable_pending()->set_epoch(placement.current().epoch() + 1);
  placement.mutable_pending()->mutable_members()->SwapElements(0, 1);
  placement.mutable_pending()->set_planned_primary_id(placement.pending().members(0).replica_id());
  publish_placement_to(fabric, {0, 3, 4});
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.get_status(4).log_epoch() == placement.pending().epoch(); }));
  fabric.packet_interval = 100us;
  fabric.is_paused[4] = true;
  fabric.run_for(300ms);
  fabric.is_paused[4] = false;
  EXPECT_EQ(finish_traffic(fabric, {1, 4, 3}), 0);
}

TEST(Node, DeposedPrimaryUndoesAConfigurationChange) {
  TestFabric fabric;
  fabric.run_for(10ms);
  // The new function ID drops the table. The primary waits 500 ms for its backups to compile it.
  fabric.set_config("functions { id: 2 meter {} }");
  publish_placement_to(fabric, {1});
  fabric.run_for(500ms - 200us);
  fabric.filter = [](size_t from, size_t, Bytes) { return from != 1; };
  fabric.run_for(200us + 1ms);
  ASSERT_EQ(fabric.get_config(1)->spec.version(), 2);
  // The change has not committed, so it must not be reported.
  EXPECT_EQ(fabric.build_current_status(1).config_version(), 1);
  ASSERT_THAT(fabric.get_statistics(1).entry_count(),
              testing::AllOf(testing::Gt(0), testing::Lt(30)));
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.filter = nullptr;
  fabric.packet_interval = kNever;
  fabric.run_for(300ms);
  EXPECT_EQ(fabric.get_status(1).config_version(), 1);
  EXPECT_EQ(fabric.get_statistics(1).entry_count(), fabric.sent_count);
  EXPECT_EQ(fabric.compute_digest(1), fabric.compute_digest(2));
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
}

TEST(Node, DoesNotSkipASourceThatFlowControlHoldsBack) {
  TestFabric fabric;
  fabric.packet_size = 1514;
  fabric.packet_interval = 100us;
  fabric.blocked_attachments = {TestFabric::kEgressId};
  fabric.run_for(200ms);
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(200ms);
  fabric.resume_egress();
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, FailoverOfTheReceiverDuringAHandoffLosesNothing) {
  TestFabric fabric;
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.blocked_attachments = {TestFabric::kEgressId};
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.run_for(10ms);
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  fabric.relocate_attachment(TestFabric::kEgressId, 6, 1);
  fabric.blocked_attachments.clear();
  fabric.run_for(200ms);
  fabric.filter = nullptr;
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, GatewaySuspectsAPausedPrimaryAndItsReturnAddsNothing) {
  TestFabric fabric;
  fabric.run_for(200ms);
  fabric.is_paused[1] = true;
  fabric.run_for(9ms);
  EXPECT_THAT(fabric.get_suspicions(0).addresses(), IsEmpty());
  fabric.run_for(3ms);
  EXPECT_THAT(fabric.get_suspicions(0).addresses(), ElementsAre(TestFabric::get_address(1).value));
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.run_for(10ms);
  // The deposed primary returns, unaware, and must not add anything.
  fabric.is_paused[1] = false;
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

// A suspicion would keep the emptied switch, which has no key to answer with, out of the next plan.
TEST(Node, NoMemberSuspectsAFormerNeighborThatItHasCheckedForAMove) {
  TestFabric fabric;
  fabric.run_for(200ms);
  ASSERT_TRUE(fabric.move_vswitch({4, 2, 3}));
  fabric.is_paused[0] = true;
  fabric.packets_per_interval = 0;
  for (const EndpointId id : {TestFabric::kIngressId, TestFabric::kEgressId}) {
    fabric.relocate_attachment(id, 6, 2);
  }
  fabric.run_for(200ms);
  const auto has_suspicion = [&] {
    return std::ranges::any_of(std::array<size_t, 3>{2, 3, 4}, [&](size_t node) {
      return !fabric.get_suspicions(node).addresses().empty();
    });
  };
  EXPECT_FALSE(fabric.run_until(has_suspicion, 3s));
}

// MOV-974. The pause stands for the removal of the slice's key from the former learner.
TEST(Node, KnownBugAMemberSuspectsTheLearnerOfAnAbortedMove) {
  TestFabric fabric;
  fabric.run_for(200ms);
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.run_for(200ms);
  fabric.placement.set_phase(proto::Placement::PHASE_STABLE);
  fabric.placement.clear_pending();
  fabric.placement.clear_learners();
  fabric.publish_placement();
  fabric.run_for(10ms);
  fabric.is_paused[4] = true;
  const bool has_suspicion =
      fabric.run_until([&] { return !fabric.get_suspicions(2).addresses().empty(); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_suspicion) << "MOV-974", "MOV-974");
}

// Time is virtual. Without slow start after the outage, the backlog takes 35 round trips.
TEST(Node, DrainsTheBacklogOfALongPartitionInFewRoundTrips) {
  TestFabric fabric;
  fabric.latency = 15ms;
  fabric.set_contracted_rate(4'000'000'000);
  fabric.packet_size = 290;
  fabric.packet_interval = 2ms;
  // Short outages shrink the windows, and light traffic never grows them again.
  for (int outage = 0; outage < 12; ++outage) {
    fabric.run_for(1s);
    fabric.loss_probability = 1;
    fabric.run_for(100ms);
    fabric.loss_probability = 0;
  }
  fabric.run_for(1s);
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 0 && to != 0; };
  fabric.run_for(240s);
  fabric.filter = nullptr;
  const size_t backlog_end = fabric.sent_count;
  EXPECT_TRUE(fabric.run_until([&] { return fabric.delivered.size() >= backlog_end; }, 25 * 30ms));
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

// Small packets are logged literally, and large ones as edits.
TEST(Node, FailoversDirectlyAfterMovesLoseNothingOnALossyNetwork) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    TestFabric fabric(seed);
    fabric.packet_interval = 100us;
    fabric.packet_size = seed % 2 == 0 ? 96 : 700;
    fabric.loss_probability = 0.05;
    for (int round = 0; round < 5; ++round) {
      ASSERT_TRUE(fabric.move_vswitch({4, 2, 3}));
      fabric.run_for(static_cast<int64_t>(seed / 2) * 130us);
      fabric.is_paused[4] = true;
      ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
      fabric.run_for(20ms);
      fabric.is_paused[4] = false;
    }
    EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
  }
}

TEST(Node, WithdrawnFenceLosesNothing) {
  TestFabric fabric;
  fabric.loss_probability = 0.02;
  for (const Epoch fence_epoch : {100, 0, 101, 0, 102, 0}) {
    fabric.run_for(10ms);
    fabric.placement.set_fence_epoch(fence_epoch);
    fabric.publish_placement();
  }
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

// Only the retired members have the handoff, and they cannot campaign.
TEST(Node, RetiredMembersPassOnTheHandoffAfterAWithdrawnFence) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({1, 4, 5}));
  fabric.arm_move();
  ASSERT_TRUE(
      fabric.run_until([&] { return fabric.build_current_status(1).undecided_epoch() != 0; }));
  fabric.placement.set_fence_epoch(100);
  publish_placement_to(fabric, {4, 5});
  fabric.run_for(10ms);
  ASSERT_EQ(fabric.get_status(2).role(), ReplicaStatus::ROLE_RETIRED);
  fabric.is_paused[1] = true;
  for (const Epoch fence_epoch : {100, 0}) {
    fabric.placement.set_fence_epoch(fence_epoch);
    fabric.publish_placement();
    fabric.run_for(10ms);
  }
  ASSERT_TRUE(fabric.wait_for_primary({4, 5}));
  EXPECT_EQ(finish_traffic(fabric, {4, 5}), 0);
}

TEST(Node, SoleSurvivorReleasesNothingUntilItHasABackup) {
  TestFabric fabric;
  fabric.run_for(10ms);
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  fabric.run_for(1ms);
  ASSERT_TRUE(fabric.name_survivor(1));
  const size_t delivered_count = fabric.delivered.size();
  fabric.run_for(20ms);
  EXPECT_EQ(fabric.delivered.size(), delivered_count);
  ASSERT_TRUE(fabric.move_vswitch({1, 4, 5}));
  EXPECT_EQ(finish_traffic(fabric, {1, 4, 5}), 0);
}

TEST(Node, CountsReplayedAndAlteredDatagrams) {
  TestFabric fabric;
  ByteVector captured;
  fabric.filter = [&](size_t from, size_t to, Bytes datagram) {
    if (from == 0 && to == 1) {
      captured.assign(datagram.begin(), datagram.end());
    }
    return true;
  };
  fabric.run_for(10ms);
  const ByteVector original = captured;
  fabric.run_for(1ms);
  fabric.inject_datagram(1, original);
  fabric.inject_datagram(2, original);
  fabric.inject_datagram(5, original);
  fabric.inject_datagram(1, ByteVector(original.begin(), original.end() - 1));
  // The version, the sender's address, the nonce and the tag.
  for (const size_t index : {size_t{0}, size_t{4}, sizeof(DatagramHeader), original.size() - 1}) {
    ByteVector altered = original;
    altered[index] ^= 2;
    fabric.inject_datagram(1, altered);
  }
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
  using testing::Pair;
  EXPECT_THAT(
      fabric.get_load_report(1).drops(),
      testing::UnorderedElementsAre(Pair("tunnel_replayed", 1), Pair("tunnel_malformed", 1),
                                    Pair("tunnel_version", 1), Pair("tunnel_unknown_key", 1),
                                    Pair("tunnel_unauthenticated", 2)));
  EXPECT_THAT(fabric.get_load_report(2).drops(), ElementsAre(Pair("tunnel_unauthenticated", 1)));
  EXPECT_THAT(fabric.get_load_report(5).drops(), ElementsAre(Pair("tunnel_unknown_key", 1)));
}

}  // namespace
}  // namespace zinnia::node_test
