#include "tunnel/path/peer_monitor.h"

#include <gtest/gtest.h>

#include "link/test_network.h"

namespace zinnia::peer_monitor_test {
namespace {

class PeerMonitorTest : public testing::Test {
 protected:
  PeerMonitorTest() { network.run_for(5s); }

  // Switch 1 sends a message to switch 0 every 200 us.
  void start_traffic() {
    traffic.emplace(network[1].scheduler, Priority::kForeground, [this](Time now) {
      network[1].send_message(0, 1);
      network[1].monitor.expect_reply(TestNetwork::get_address(0), now);
      return now + 200us;
    });
    traffic->wake();
    network.run_for(50ms);
  }

  // Returns the time in ms until switch 0 finds switch 1 in `state`.
  double wait_for_state(PathState state, Duration timeout = 10s) {
    return network.run_until([&] { return network[0].get_state(1) == state; }, timeout) / 1.0ms;
  }

  double measure_detection_ms(Duration pause) {
    network.pause_switch(1, pause);
    const double elapsed_ms = wait_for_state(PathState::kUnreachable, pause);
    network.run_for(pause + 10ms);
    return elapsed_ms;
  }

  const Address peer = TestNetwork::get_address(1);
  TestNetwork network;
  PeerMonitor& monitor = network[0].monitor;
  int wake_count = 0;
  Task listener{network[0].scheduler, Priority::kForeground, [this](Time /*now*/) {
                  ++wake_count;
                  return kNever;
                }};
  PeerMonitor::Watch watch = network[0].watch_peer(1, 1, &listener);
  std::optional<Task> traffic;
};

TEST_F(PeerMonitorTest, BusyPeerIsUnreachableOneTimeoutAfterItGoesSilent) {
  start_traffic();
  wake_count = 0;
  network.pause_switch(1, 1s);
  EXPECT_NEAR(wait_for_state(PathState::kUnreachable), 11, 1.5);
  network.run_for(1ms);
  EXPECT_EQ(wake_count, 1);
  EXPECT_TRUE(monitor.take_suspects_change());
  EXPECT_TRUE(monitor.get_suspects().contains(peer));
  watch.reset();
  EXPECT_TRUE(monitor.get_suspects().empty());
  EXPECT_EQ(monitor.get_state(peer), PathState::kUnknown);
}

TEST_F(PeerMonitorTest, TimeoutIncludesTheRoundTrip) {
  network.set_rtt(40ms);
  network.run_for(60s);
  EXPECT_NEAR(monitor.get_rtt(peer).value_or(0ms) / 1.0ms, 40, 0.1);
  start_traffic();
  // The last message arrives 20 ms after the pause starts.
  EXPECT_NEAR(measure_detection_ms(1s), 20 + 40 + 11, 1.5);
}

TEST_F(PeerMonitorTest, IdlePeerCostsOneRoundTripPerIdleInterval) {
  network.directions = {};
  network.run_for(10 * kIdleProbeInterval);
  EXPECT_NEAR(network.directions[0].datagram_count, 10, 1);
  EXPECT_NEAR(network.directions[1].datagram_count, 10, 1);
}

TEST_F(PeerMonitorTest, WrongSuspicionDoublesTheTimeoutWhichThenDecays) {
  start_traffic();
  EXPECT_LT(measure_detection_ms(100ms), 13);
  EXPECT_NEAR(measure_detection_ms(100ms), 22, 3);
  EXPECT_NEAR(measure_detection_ms(100ms), 43, 6);
  network.run_for(3 * kStallHalfLife);
  EXPECT_LT(measure_detection_ms(100ms), 13);
}

TEST_F(PeerMonitorTest, RecurringWrongSuspicionsDecaySlowly) {
  for (int round = 0; round < 8; ++round) {
    start_traffic();
    measure_detection_ms(40ms);
    traffic.reset();
    network.run_for(20s);
  }
  start_traffic();
  EXPECT_GE(measure_detection_ms(40ms), 40);
  traffic.reset();
  network.run_for(3 * kMaxStallHalfLife);
  start_traffic();
  EXPECT_LT(measure_detection_ms(40ms), 13);
}

TEST_F(PeerMonitorTest, RecurringCutsAreNoWrongSuspicions) {
  for (int round = 0; round < 8; ++round) {
    start_traffic();
    network.set_loss(1);
    EXPECT_LT(wait_for_state(PathState::kUnreachable), 13);
    network.run_for(30ms);
    network.set_loss(0);
    traffic.reset();
    network.run_for(20s);
  }
}

TEST_F(PeerMonitorTest, IdlePeerHasALongerTimeoutUntilItIsNeeded) {
  network.run_for(3s);
  network.pause_switch(1, 10s);
  network.directions = {};
  network.run_until([&] { return network.directions[0].datagram_count > 0; }, 3s);
  EXPECT_GE(wait_for_state(PathState::kUnreachable, 300ms), 300);
  monitor.check_liveness(peer);
  EXPECT_LT(wait_for_state(PathState::kUnreachable), 1);
}

TEST_F(PeerMonitorTest, OwnStallCausesNoSuspicion) {
  start_traffic();
  wake_count = 0;
  monitor.request_proof(peer, network.now);
  network.run_for(10us);
  network.pause_switch(0, 500ms);
  network.pause_switch(1, 505ms);
  EXPECT_GE(wait_for_state(PathState::kUnreachable, 1s), 1000);
}

TEST_F(PeerMonitorTest, AdaptsToAHostWhoseProcessesWaitForACpu) {
  start_traffic();
  int suspicion_count = 0;
  for (int round = 0; round < 300; ++round) {
    network.pause_switch(0, 1ms * (network.random() % 100));
    network.pause_switch(1, 1ms * (network.random() % 100));
    network.run_for(100ms);
    suspicion_count += monitor.take_suspects_change() ? 1 : 0;
  }
  EXPECT_LE(suspicion_count, 4);
}

// MOV-1630: switches 1 and 3 are on one machine, and switch 5 is on another.
TEST(PeerMonitor, StallsOfOneMachineRaiseNoOtherTimeout) {
  TestNetwork network(6);
  std::vector<PeerMonitor::Watch> watches;
  for (const size_t index : {1, 3, 5}) {
    watches.push_back(network[0].watch_peer(index, 1));
  }
  network.run_for(5s);
  Task traffic(network[0].scheduler, Priority::kForeground, [&](Time now) {
    for (const size_t index : {1, 3, 5}) {
      network[0].send_message(index, 1);
      network[0].monitor.expect_reply(TestNetwork::get_address(index), now);
    }
    return now + 1ms;
  });
  traffic.wake();
  for (int round = 0; round < 8; ++round) {
    network.pause_switch(1, 200ms);
    network.pause_switch(3, 200ms);
    network.run_for(1300ms);
  }
  network.pause_switch(5, 1s);
  const auto is_suspected = [&] { return network[0].get_state(5) == PathState::kUnreachable; };
  EXPECT_LT(network.run_until(is_suspected, 1s) / 1ms, 13);
}

TEST_F(PeerMonitorTest, WakesATaskWhenItsProofArrives) {
  network.set_rtt(10ms);
  const Time request_time = network.now;
  Time proof_seen_at = kNever;
  Task checker(network[0].scheduler, Priority::kForeground, [&](Time now) {
    if (monitor.get_proof_time(peer) >= request_time) {
      proof_seen_at = now;
    } else {
      monitor.request_proof(peer, request_time);
      monitor.notify_on_proof(peer, request_time);
    }
    return kNever;
  });
  checker.wake();
  network.run_for(100ms);
  EXPECT_EQ((proof_seen_at - request_time) / 1ms, 10);
}

TEST_F(PeerMonitorTest, OneWayCutIsUnreachableAtBothEndsUntilItHeals) {
  const PeerMonitor::Watch reverse_watch = network[1].watch_peer(0, 1);
  start_traffic();
  for (TestNetwork::Direction& direction : network.directions) {
    direction.loss_probability = 1;
    network.run_for(30ms);
    EXPECT_EQ(network[0].get_state(1), PathState::kUnreachable);
    EXPECT_EQ(network[1].get_state(0), PathState::kUnreachable);
    network.run_for(10s);
    direction.loss_probability = 0;
    EXPECT_LT(wait_for_state(PathState::kReachable), 21);
    EXPECT_GE(wait_for_state(PathState::kDegraded), 10'000);
  }
}

TEST_F(PeerMonitorTest, HealOfAnIdlePathIsNoticedWithin50Ms) {
  network.set_loss(1);
  network.run_for(60s);
  network.set_loss(0);
  EXPECT_LT(wait_for_state(PathState::kReachable), 51);
}

TEST_F(PeerMonitorTest, HeavyLossIsDegradedUntilItHasStoppedForAWhile) {
  start_traffic();
  for (TestNetwork::Direction& direction : network.directions) {
    direction.loss_probability = 0.8;
    EXPECT_LT(wait_for_state(PathState::kDegraded), 100);
    EXPECT_GE(wait_for_state(PathState::kReachable, 5s), 5000);
    direction.loss_probability = 0;
    EXPECT_NEAR(wait_for_state(PathState::kReachable), 550, 450);
    network.run_for(3 * kStallHalfLife);
  }
}

TEST_F(PeerMonitorTest, LightLossIsNeverDegraded) {
  network.set_loss(0.08);
  EXPECT_GE(wait_for_state(PathState::kDegraded, 60s), 60'000);
  start_traffic();
  EXPECT_GE(wait_for_state(PathState::kDegraded, 60s), 60'000);
}

TEST_F(PeerMonitorTest, PersistentlySlowPathIsDegraded) {
  start_traffic();
  network.set_rtt(kMaxUsableRtt + 100ms);
  EXPECT_LT(wait_for_state(PathState::kDegraded), 3000);
}

// A series of pauses makes round trips of seconds, which count as losses.
TEST(LossMeter, VerdictDoesNotLastForSeveralOfTheRoundTripsOfAPause) {
  LossMeter meter;
  Time now{};
  while (!meter.is_lossy()) {
    meter.add_datagrams(10, 10, 8s, now += 40s);
  }
  for (const Time end = now + 2s; now < end; now += 10ms) {
    meter.add_datagrams(10, 0, 1ms, now);
  }
  EXPECT_FALSE(meter.is_lossy());
}

TEST_F(PeerMonitorTest, RestartedPeerIsUnreachableUnderItsFormerIncarnationOnly) {
  const Incarnation former = network[1].incarnation;
  EXPECT_EQ(monitor.get_state(peer, former), PathState::kReachable);
  network.restart_switch(1);
  wake_count = 0;
  monitor.request_proof(peer, network.now);
  network.run_for(8ms);
  EXPECT_EQ(monitor.get_state(peer, former), PathState::kUnreachable);
  EXPECT_EQ(monitor.get_state(peer, network[1].incarnation), PathState::kReachable);
  EXPECT_GT(wake_count, 0);
}

TEST_F(PeerMonitorTest, ProofRequestEndsInAProofOrASuspicion) {
  for (const size_t index : {0, 0, 1, 1}) {
    network[index].send_message(1 - index, 1, kMaxUnsplitMessageSize);
  }
  network.run_for(10ms);
  const Time request_time = network.now;
  wake_count = 0;
  monitor.request_proof(peer, request_time);
  network.run_for(1ms);
  EXPECT_EQ(monitor.get_proof_time(peer), request_time);
  // Each move requests proofs, and a peer can have thousands of listeners.
  EXPECT_EQ(wake_count, 0);
  for (const TestNetwork::Direction& direction : network.directions) {
    EXPECT_EQ(direction.last_datagram.size(), TestNetwork::kMaxDatagramSize);
  }
  network.run_for(100ms);
  network.pause_switch(1, 1s);
  monitor.request_proof(peer, network.now);
  EXPECT_LT(wait_for_state(PathState::kUnreachable), 10.5);
  EXPECT_EQ(monitor.get_proof_time(peer), request_time);
}

TEST_F(PeerMonitorTest, PeerThatNeverAnswersIsUnknownAndThenUnreachable) {
  TestNetwork cut_network;
  cut_network.set_loss(1);
  const PeerMonitor::Watch cut_watch = cut_network[0].watch_peer(1, 1);
  cut_network.run_for(kMaxUsableRtt);
  EXPECT_EQ(cut_network[0].get_state(1), PathState::kUnknown);
  cut_network.run_for(70ms);
  EXPECT_EQ(cut_network[0].get_state(1), PathState::kUnreachable);
}

}  // namespace
}  // namespace zinnia::peer_monitor_test
