#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "node/test_fabric.h"

namespace zinnia {
namespace {

using proto::VSwitchStatus;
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
  EXPECT_EQ(fabric.get_status(4).role(), VSwitchStatus::ROLE_PRIMARY);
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
  EXPECT_EQ(fabric.get_status(1).role(), VSwitchStatus::ROLE_PRIMARY);
}

TEST(Node, SourceDeliversItsLastOutputsThroughTheTarget) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.run_for(1ms);
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

// The backlog exceeds a window, so it drains only if acknowledgements also take the detour.
TEST(Node, SourceThatIsCutOffBothWaysDeliversItsBacklogThroughTheTarget) {
  TestFabric fabric;
  fabric.packet_size = 1500;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.run_for(110ms);
  fabric.filter = [](size_t from, size_t to, Bytes) { return from + to != 1; };
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
  EXPECT_FALSE(fabric.get_status(1).holds_outputs());
}

// Returns once the source has appended the handoff and still holds outputs.
void run_until_handoff(TestFabric& fabric) {
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.packet_interval = 10us;
  fabric.arm_move();
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.get_status(1).role() == VSwitchStatus::ROLE_FOLLOWER; }));
  fabric.packet_interval = 100us;
}

TEST(Node, WaitsForASourceThatStallsAfterTheHandoff) {
  TestFabric fabric;
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  fabric.run_for(300ms);
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(1200ms);
  fabric.is_paused[1] = false;
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, FailoverOfTheTargetWaitsForASourceThatStalls) {
  TestFabric fabric;
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(10ms);
  fabric.packet_interval = kNever;
  fabric.run_for(10ms);
  fabric.is_paused[4] = true;
  ASSERT_TRUE(fabric.recover({2, 3}));
  fabric.run_for(1s);
  fabric.is_paused[1] = false;
  EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
}

TEST(Node, StopsWaitingForASourceThatTheControllerHasRemoved) {
  TestFabric fabric;
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(50ms);
  const size_t delivered_count = fabric.delivered.size();
  fabric.run_for(50ms);
  ASSERT_EQ(fabric.delivered.size(), delivered_count);
  fabric.placement.clear_retiring();
  fabric.publish_placement();
  fabric.run_for(10ms);
  EXPECT_GT(fabric.delivered.size(), fabric.sent_count - 20);
}

// The link retains 4 MiB, which this traffic fills in 0.3 s.
TEST(Node, StopsWaitingForASourceBeforeTheLinkOverflows) {
  TestFabric fabric;
  fabric.packet_size = 1400;
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  fabric.run_for(500ms);
  EXPECT_THAT(finish_traffic(fabric, {4, 2, 3}), testing::AllOf(testing::Gt(0), testing::Le(10)));
}

// The backlog takes many round trips, and every lost probe leaves the link silent for several.
TEST(Node, DeposedPrimaryDeliversItsWholeBacklogOnALossyPath) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    TestFabric fabric(seed);
    fabric.latency = 5ms;
    fabric.packet_size = 1400;
    fabric.set_contracted_rate(1'000'000'000);
    fabric.is_egress_blocked = true;
    fabric.run_for(500ms);
    fabric.packet_interval = kNever;
    fabric.run_for(100ms);
    fabric.loss_probability = 0.1;
    fabric.resume_egress();
    ASSERT_TRUE(fabric.recover({2, 3}));
    EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
  }
}

TEST(Node, RecoveryDuringAHandoffWaitsForALiveSource) {
  TestFabric fabric;
  run_until_handoff(fabric);
  fabric.is_paused[4] = true;
  fabric.filter = [](size_t from, size_t, Bytes) { return from != 1; };
  fabric.run_for(1ms);
  *fabric.placement.add_retiring() = fabric.placement.current().members(0);
  ASSERT_TRUE(fabric.recover({2, 3, 1}));
  fabric.run_for(20ms);
  ASSERT_EQ(fabric.get_status(2).role(), VSwitchStatus::ROLE_PRIMARY);
  fabric.filter = nullptr;
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

constexpr Epoch kSealEpoch = 100;
constexpr Epoch kFallbackEpoch = 101;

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

TEST(Node, TargetThatMissedEveryUpdateSinceItsOwnHandoffWaitsForItsSource) {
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
  publish_placement_to(fabric, {0, 3, 4});
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.get_status(4).log_epoch() == placement.pending().epoch(); }));
  fabric.packet_interval = 100us;
  fabric.is_paused[4] = true;
  fabric.run_for(300ms);
  fabric.is_paused[4] = false;
  EXPECT_EQ(finish_traffic(fabric, {1, 4, 3}), 0);
}

void seal_with_fallback(TestFabric& fabric, const std::vector<size_t>& nodes) {
  fabric.placement.set_phase(proto::Placement::PHASE_SEALING);
  fabric.placement.set_seal_epoch(kSealEpoch);
  fabric.placement.set_fallback_epoch(kFallbackEpoch);
  publish_placement_to(fabric, nodes);
}

TEST(Node, ResumesWithoutAControllerWhicheverReplicasHeardOfTheSeal) {
  for (const std::vector<size_t>& nodes : {std::vector<size_t>{1, 2, 3}, {1}, {2, 3}, {3}}) {
    SCOPED_TRACE(testing::PrintToString(nodes));
    TestFabric fabric;
    fabric.loss_probability = 0.05;
    fabric.run_for(10ms);
    seal_with_fallback(fabric, nodes);
    EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
    EXPECT_EQ(fabric.get_status(1).role(), VSwitchStatus::ROLE_PRIMARY);
    EXPECT_EQ(fabric.get_status(1).log_epoch(), kFallbackEpoch);
  }
}

TEST(Node, ResumesWithoutAControllerAtEveryStageOfAHandoff) {
  std::set<Epoch> epochs;
  for (Duration delay{}; delay < 600us; delay += 20us) {
    SCOPED_TRACE(delay / 1us);
    TestFabric fabric;
    ASSERT_TRUE(fabric.copy_state({4, 5, 6}));
    fabric.arm_move();
    fabric.run_for(delay);
    seal_with_fallback(fabric, {1, 2, 3, 4, 5, 6});
    fabric.packet_interval = 1ms;
    fabric.run_for(600ms);
    const bool has_moved = fabric.get_status(4).role() == VSwitchStatus::ROLE_PRIMARY;
    epochs.insert(fabric.get_status(has_moved ? 4 : 1).log_epoch());
    EXPECT_EQ(finish_traffic(
                  fabric, has_moved ? std::vector<size_t>{4, 5, 6} : std::vector<size_t>{1, 2, 3}),
              0);
  }
  EXPECT_THAT(epochs, ElementsAre(kFallbackEpoch, kFallbackEpoch + 1));
}

// The silent replica may have started the proposed epoch.
TEST(Node, FallbackWaitsForEveryReplica) {
  TestFabric fabric;
  fabric.run_for(10ms);
  seal_with_fallback(fabric, {1, 2, 3});
  fabric.is_paused[3] = true;
  fabric.packet_interval = 1ms;
  fabric.run_for(3s);
  EXPECT_LT(fabric.get_status(1).log_epoch(), kSealEpoch);
  fabric.is_paused[3] = false;
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

TEST(Node, ProposalThatRacesWithTheFallbackLeavesExactlyOneWriter) {
  std::set<Epoch> epochs;
  for (size_t run = 0; run < 60; ++run) {
    SCOPED_TRACE(run);
    TestFabric fabric;
    fabric.packet_interval = 1ms;
    fabric.run_for(10500us);
    seal_with_fallback(fabric, {1, 2, 3});
    fabric.run_for(499950us + static_cast<int64_t>(run / 3) * 25us);
    proto::ReplicaSet& proposed = *fabric.placement.mutable_proposal()->mutable_replica_set();
    proposed = fabric.placement.current();
    proposed.set_epoch(kSealEpoch);
    proposed.mutable_members()->DeleteSubrange(0, 1);
    publish_placement_to(fabric, {1 + run % 3});
    EXPECT_EQ(finish_traffic(fabric, {2, 3}), 0);
    const Epoch epoch = fabric.get_status(3).log_epoch();
    epochs.insert(epoch);
    EXPECT_EQ(fabric.get_status(1).committed(), epoch == kFallbackEpoch);
    EXPECT_EQ(fabric.get_status(2).committed(), epoch == kSealEpoch);
  }
  EXPECT_THAT(epochs, ElementsAre(kSealEpoch, kFallbackEpoch));
}

TEST(Node, PrimaryOfAnAbandonedProposalReleasesNothing) {
  TestFabric fabric;
  fabric.packet_interval = 10us;
  fabric.run_for(10ms);
  // Node 1 appends records that never commit, and node 2 processes the same input in its own epoch.
  fabric.filter = [](size_t from, size_t to, Bytes) { return from == 0 || to == 0; };
  fabric.run_for(500us);
  fabric.packet_interval = kNever;
  fabric.run_for(1ms);
  seal_with_fallback(fabric, {1, 2, 3});
  proto::Placement& placement = fabric.placement;
  const proto::ReplicaSet original = placement.current();
  proto::ReplicaSet proposed = original;
  proposed.set_epoch(kSealEpoch);
  proposed.mutable_members()->DeleteSubrange(0, 1);
  *placement.mutable_proposal()->mutable_replica_set() = proposed;
  publish_placement_to(fabric, {2});
  *placement.mutable_current() = proposed;
  publish_placement_to(fabric, {0});
  fabric.run_for(10ms);
  ASSERT_GT(fabric.get_statistics(2).packets_out(), 0);

  // A repeated seal continues from the log of node 1, whose own outputs do not arrive.
  const size_t delivered_count = fabric.delivered.size();
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  placement.set_phase(proto::Placement::PHASE_STABLE);
  placement.set_origin(proto::Placement::ORIGIN_RECOVERY);
  placement.clear_seal_epoch();
  placement.clear_fallback_epoch();
  placement.clear_proposal();
  *placement.add_retiring() = original.members(1);
  *placement.mutable_current() = original;
  placement.mutable_current()->set_epoch(kFallbackEpoch + 2);
  placement.mutable_current()->mutable_members()->DeleteSubrange(1, 1);
  fabric.publish_placement();
  fabric.run_for(100ms);
  ASSERT_TRUE(fabric.get_status(1).committed());
  EXPECT_EQ(fabric.delivered.size(), delivered_count);
  fabric.filter = nullptr;
  EXPECT_EQ(finish_traffic(fabric, {1, 3}), 0);
}

TEST(Node, SkipsTheOutputsOfASourceThatDiesAfterTheHandoff) {
  TestFabric fabric;
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.packet_interval = 10us;
  fabric.arm_move();
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.get_status(1).role() == VSwitchStatus::ROLE_FOLLOWER; }));
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.commit_move());
  EXPECT_THAT(finish_traffic(fabric, {4, 2, 3}), testing::AllOf(testing::Gt(0), testing::Le(10)));
}

TEST(Node, DoesNotSkipASourceThatFlowControlHoldsBack) {
  TestFabric fabric;
  fabric.packet_size = 1514;
  fabric.packet_interval = 100us;
  fabric.is_egress_blocked = true;
  fabric.run_for(200ms);
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  fabric.run_for(200ms);
  fabric.resume_egress();
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, SourceLearnsOfAFailoverOfTheReceiverFromTheTarget) {
  TestFabric fabric;
  fabric.filter = [](size_t from, size_t to, Bytes) { return from == 0 || to != 0; };
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.run_for(10ms);
  fabric.arm_move();
  ASSERT_TRUE(fabric.commit_move());
  fabric.relocate_egress(6, 4);
  fabric.run_for(200ms);
  fabric.filter = nullptr;
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, FailoverDropsOnlyUnreleasedPackets) {
  TestFabric fabric;
  fabric.run_for(200ms);
  fabric.is_paused[1] = true;
  fabric.run_for(9ms);
  EXPECT_THAT(fabric.get_suspicions(0).addresses(), IsEmpty());
  fabric.run_for(3ms);
  EXPECT_THAT(fabric.get_suspicions(0).addresses(), ElementsAre(TestFabric::get_address(1).value));
  ASSERT_TRUE(fabric.recover({2, 3}));
  fabric.run_for(10ms);
  // The deposed primary returns, unaware, and must not add anything.
  fabric.is_paused[1] = false;
  EXPECT_LE(finish_traffic(fabric, {2, 3}), 2);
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

// Moves the vswitch and fails its primary at once, five times, under 5% loss and 1 MB/s of traffic.
size_t count_losses_in_failovers(uint64_t seed, uint64_t max_copied_bytes_per_s) {
  TestFabric fabric(seed, {}, max_copied_bytes_per_s);
  fabric.packet_interval = 100us;
  fabric.packet_size = 96;
  fabric.loss_probability = 0.05;
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(fabric.move_vswitch({4, 2, 3}));
    fabric.run_for(static_cast<int64_t>(seed) * 130us);
    fabric.is_paused[4] = true;
    fabric.run_for(35ms);
    EXPECT_TRUE(fabric.recover({2, 3}));
    fabric.run_for(20ms);
    fabric.is_paused[4] = false;
    fabric.publish_placement();
  }
  return finish_traffic(fabric, {2, 3});
}

TEST(Node, FailoverLosesNothingOnlyOnALinkWhoseOutputsAreCopied) {
  size_t lost_without_copies = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    EXPECT_EQ(count_losses_in_failovers(seed, NodeOptions{}.max_copied_bytes_per_s), 0) << seed;
    lost_without_copies += count_losses_in_failovers(seed, 10'000);
  }
  EXPECT_GT(lost_without_copies, 0);
}

TEST(Node, TargetSuppliesTheCopiedOutputsOfASourceThatDiesAfterTheHandoff) {
  TestFabric fabric(1, {}, NodeOptions{}.max_copied_bytes_per_s);
  run_until_handoff(fabric);
  fabric.is_paused[1] = true;
  fabric.run_for(10ms);
  EXPECT_GT(fabric.delivered.size(), fabric.sent_count - 5);
  EXPECT_EQ(finish_traffic(fabric, {4, 2, 3}), 0);
}

TEST(Node, SealingALivePrimaryLosesNothing) {
  TestFabric fabric;
  fabric.loss_probability = 0.02;
  for (int round = 0; round < 5; ++round) {
    fabric.run_for(10ms);
    ASSERT_TRUE(fabric.recover({1, 2, 3}));
  }
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

TEST(Node, LateSealKeepsWhatABackupAcknowledgedToTheNewEpoch) {
  TestFabric fabric;
  fabric.run_for(10ms);
  fabric.filter = [](size_t, size_t to, Bytes) { return to != 3; };
  fabric.run_for(10ms);
  fabric.is_paused[3] = true;
  fabric.placement.set_phase(proto::Placement::PHASE_SEALING);
  fabric.placement.set_seal_epoch(100);
  const proto::Placement sealing = fabric.placement;
  fabric.publish_placement();
  fabric.placement.set_phase(proto::Placement::PHASE_STABLE);
  fabric.placement.set_origin(proto::Placement::ORIGIN_RECOVERY);
  fabric.placement.mutable_current()->set_epoch(100);
  fabric.publish_placement();
  // New records arrive in small datagrams, and the repair of the gap in full ones.
  fabric.is_paused[3] = false;
  fabric.filter = [](size_t, size_t to, Bytes datagram) {
    return to != 3 || datagram.size() < 1000;
  };
  fabric.run_for(5ms);
  const proto::Placement recovered = std::exchange(fabric.placement, sealing);
  fabric.publish_placement();
  fabric.placement = recovered;
  fabric.publish_placement();
  fabric.filter = nullptr;
  EXPECT_EQ(finish_traffic(fabric, {1, 2, 3}), 0);
}

TEST(Node, SoleSurvivorReleasesNothingUntilItHasABackup) {
  TestFabric fabric;
  fabric.run_for(10ms);
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  fabric.run_for(1ms);
  ASSERT_TRUE(fabric.recover({1}));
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
  fabric.inject_datagram(1, ByteVector(original.begin(), original.end() - 1));
  // The version, the incarnation, the slice ID and the tag.
  for (const size_t index : {size_t{0}, size_t{8}, sizeof(DatagramHeader), original.size() - 1}) {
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
  EXPECT_THAT(fabric.get_load_report(2).drops(), ElementsAre(Pair("tunnel_unknown_key", 1)));
}

}  // namespace
}  // namespace zinnia
