// Functions whose input arrived at its gateway before the current clock.
#include <random>

#include "function/nat/nat_log.h"
#include "function/pipeline_fixture.h"
#include "state/table.h"

namespace zinnia::arrival_time_test {
namespace {

class ArrivalTimeTest : public testing::Test {
 protected:
  // Returns how many of `packet_count` packets from the inside, each `age` old, are not forwarded.
  int count_drops(Duration age, int packet_count = 1, const FrameSpec& spec = {}) {
    return count_interval_drops({vswitch.clock - age, vswitch.clock - age}, packet_count, spec);
  }
  // The same for packets that arrived at unknown times within `arrival`, as at a paused gateway.
  int count_interval_drops(TimeInterval arrival, int packet_count, const FrameSpec& spec = {}) {
    BatchTime time(vswitch.clock, arrival.earliest);
    time.arrival = arrival;
    time.may_be_merged = true;
    int drop_count = 0;
    for (int index = 0; index < packet_count; ++index) {
      ByteVector frame = build_frame(spec);
      const MutableBytes view = frame;
      const auto outputs = vswitch.pipeline.process_frames(kInside, {&view, 1}, time);
      drop_count += outputs.empty() || outputs[0].port != kOutside ? 1 : 0;
    }
    return drop_count;
  }

  TestVSwitch vswitch;
};

class MergedInputTest : public ArrivalTimeTest {
 protected:
  void SetUp() override {
    vswitch.clock = 1h;
    ASSERT_EQ(vswitch.configure(
                  "functions {id: 1 policer {from_inside {packets_per_s: 400 burst_packets: 10}}}"),
              absl::OkStatus());
  }

  // Three sites at different distances send 300 packets/s together for 2 s. The policer processes
  // none of them during the first `stall_duration`.
  int count_merged_drops(Duration stall_duration) {
    const Time start = vswitch.clock;
    int drop_count = 0;
    for (int index = 1; index <= 500; ++index) {
      const Duration wait = std::max<Duration>(stall_duration - index * 4ms, 0ms);
      vswitch.clock = start + index * 4ms + wait;
      drop_count += count_drops(wait + 120ms);
      if (index % 5 == 0) {
        drop_count += count_drops(wait + (index % 50 == 0 ? 0ms : 60ms));
      }
    }
    return drop_count;
  }

  // One site's packets of the last 2 s.
  int count_backlog_drops(Duration packet_interval = 10ms) {
    int drop_count = 0;
    for (Duration age = 2s; age > 0s; age -= packet_interval) {
      drop_count += count_drops(age);
    }
    return drop_count;
  }

  // A near and a distant site send 200 packets/s together for `duration`. Returns that interval.
  TimeInterval run_other_sites(Duration duration) {
    const Time start = vswitch.clock;
    while (vswitch.clock < start + duration) {
      vswitch.clock += 10ms;
      EXPECT_EQ(count_drops(0ms), 0);
      EXPECT_EQ(count_drops(15ms), 0);
    }
    return {start, vswitch.clock};
  }
};

TEST_F(MergedInputTest, ConformingSitesLoseNothing) {
  EXPECT_EQ(count_merged_drops(0s), 0);
  EXPECT_EQ(count_merged_drops(1s), 0);
  vswitch.clock += 2s;
  EXPECT_EQ(count_backlog_drops(), 0);
}

TEST_F(MergedInputTest, AHistoryOfLevel2ContinuesInItsOwnTable) {
  EXPECT_EQ(count_drops(0ms), 0);
  // Level 2 stored the history in two entries of the bucket table.
  using Key = std::array<uint64_t, 2>;
  using Bucket = std::array<uint32_t, 7>;
  struct History {
    std::array<Bucket, 2> parts;
    uint32_t reserved;
  };
  Table<Key, Bucket> buckets(vswitch.store, {1, 0});
  Table<Key, History> histories(vswitch.store, {1, 1});
  const auto history = histories.find_stored_entry({});
  ASSERT_TRUE(history);
  for (uint64_t index = 0; index < 2; ++index) {
    buckets.write_entry({}, {0, (index + 1) << 32}, history->value.parts[index], history->deadline);
  }
  histories.erase_entry(history);
  EXPECT_EQ(count_drops(0ms), 0);
  EXPECT_EQ(vswitch.store.get_entry_count(), 2);
  // Only the history has the idle time that these packets need.
  EXPECT_EQ(count_backlog_drops(), 0);
}

TEST_F(MergedInputTest, ADistantBurstGainsNothing) {
  EXPECT_EQ(count_drops(0ms), 0);
  EXPECT_GE(count_drops(120ms, 100), 90);
}

TEST_F(MergedInputTest, SitesAboveTheRateShareIt) {
  int drop_count = 0;
  for (int index = 0; index < 2000; ++index) {
    vswitch.clock += 1ms;
    drop_count += count_drops(0ms);
    drop_count += count_drops(120ms);
  }
  // The arrivals span 2.12 s.
  EXPECT_NEAR(4000 - drop_count, 10 + 848, 1);
}

TEST_F(MergedInputTest, ConsecutiveBacklogsOfConformingSitesLoseNothing) {
  for (int site = 0; site < 3; ++site) {
    EXPECT_EQ(count_backlog_drops(), 0);
  }
  for (int site = 0; site < 9; ++site) {
    EXPECT_EQ(count_backlog_drops(100ms), 0);
  }
}

TEST_F(MergedInputTest, ASecondBacklogGetsOnlyTheRateThatWasUnusedAtItsArrival) {
  for (int index = 0; index < 100; ++index) {
    vswitch.clock += 100ms;
    ASSERT_EQ(count_drops(2100ms), 0);
  }
  // Each site sends 500 packets, and the rate allows 810.
  ASSERT_EQ(count_backlog_drops(4ms), 0);
  EXPECT_NEAR(count_backlog_drops(4ms), 190, 3);
}

TEST_F(MergedInputTest, ABurstBetweenAnotherSitesPacketsGainsNothing) {
  int drop_count = 0;
  for (Duration age = 1s; age > 0s; age -= 10ms) {
    ASSERT_EQ(count_drops(age), 0);
    drop_count += count_drops(2s);
  }
  EXPECT_EQ(drop_count, 90);
}

// Five sites send 50 packets/s each, and each site's link stalls at random.
TEST_F(MergedInputTest, RandomStallsOfConformingSitesLoseNothing) {
  std::mt19937 random(1);
  std::array<Time, 5> next_arrivals;
  next_arrivals.fill(vswitch.clock);
  std::array<Time, 5> stall_ends{};
  int drop_count = 0;
  for (int step = 0; step < 300'000; ++step) {
    vswitch.advance_clock(1ms);
    for (size_t site = 0; site < next_arrivals.size(); ++site) {
      if (random() % 2000 == 0) {
        stall_ends[site] = vswitch.clock + static_cast<int>(random() % 3000) * 1ms;
      }
      for (Time& arrival = next_arrivals[site];
           std::max(arrival, stall_ends[site]) <= vswitch.clock; arrival += 20ms) {
        drop_count += count_drops(vswitch.clock - arrival);
      }
    }
  }
  EXPECT_EQ(drop_count, 0);
}

TEST_F(MergedInputTest, APausedGatewayGetsTheRateThatWasUnusedDuringItsPause) {
  for (const Duration transit_time : {0ms, 500ms}) {
    run_other_sites(5s);
    const TimeInterval pause = run_other_sites(2s);
    run_other_sites(transit_time);
    // The unused rate allows 400 packets.
    EXPECT_EQ(count_interval_drops(pause, 380), 0) << transit_time / 1ms;
    EXPECT_EQ(count_drops(0ms, 5), 0) << "the backlog has used another site's burst";
  }
}

TEST_F(MergedInputTest, APausedGatewayGetsNoRateFromOutsideItsPause) {
  for (const Duration transit_time : {0ms, 2000ms}) {
    run_other_sites(5s);
    const TimeInterval pause = run_other_sites(100ms);
    run_other_sites(transit_time);
    // The whole rate and one burst allow 50 packets.
    EXPECT_GE(count_interval_drops(pause, 1000), 950) << transit_time / 1ms;
  }
}

TEST_F(MergedInputTest, TheOnlyGatewayGetsTheRateOfItsPauseOnce) {
  run_other_sites(5s);
  vswitch.clock += 500ms;
  EXPECT_NEAR(count_interval_drops({vswitch.clock - 100ms, vswitch.clock}, 1000), 950, 1);
}

TEST_F(MergedInputTest, AnUnknownArrivalAfterAFailoverGainsNothing) {
  const TimeInterval recent = run_other_sites(5s);
  EXPECT_GE(count_interval_drops({0s, recent.latest}, 1000), 990);
}

TEST_F(MergedInputTest, APausedGatewayGetsTheUnusedRateOfNewFlows) {
  ASSERT_EQ(vswitch.configure("limits {new_flows_per_s: 100} functions {id: 2 meter {}}"),
            absl::OkStatus());
  uint16_t port = 0;
  for (int index = 0; index < 1000; ++index) {
    vswitch.clock += 20ms;
    ASSERT_EQ(count_drops(0ms, 1, {.source_port = ++port}), 0);
  }
  int drop_count = 0;
  for (int index = 0; index < 1000; ++index) {
    drop_count +=
        count_interval_drops({vswitch.clock - 10s, vswitch.clock}, 1, {.source_port = ++port});
  }
  // The unused rate allows 500 flows, and the burst 100.
  EXPECT_NEAR(drop_count, 400, 5);
}

// The limit is 100 flows/s, of which a site that never pauses uses 20.
class PausedFlowsTest : public MergedInputTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(vswitch.configure("limits {new_flows_per_s: 100} functions {id: 2 meter {}}"),
              absl::OkStatus());
    run_steady_site(20s);
  }

  void run_steady_site(Duration duration) {
    for (const Time end = vswitch.clock + duration; vswitch.clock < end;) {
      vswitch.clock += 50ms;
      ASSERT_EQ(count_drops(0ms, 1, {.source_port = ++port_}), 0);
    }
  }

  int count_refused_flows(const TimeInterval& pause, int flow_count) {
    int drop_count = 0;
    for (int index = 0; index < flow_count; ++index) {
      drop_count += count_interval_drops(pause, 1, {.source_port = ++port_});
    }
    return drop_count;
  }

 private:
  uint16_t port_ = 0;
};

TEST_F(PausedFlowsTest, APauseThatEnclosesAnotherKeepsItsUnusedRate) {
  const Time begin = vswitch.clock;
  run_steady_site(9s);
  EXPECT_EQ(count_refused_flows({begin + 7s, vswitch.clock}, 40), 0);
  run_steady_site(1s);
  EXPECT_EQ(count_refused_flows({begin, vswitch.clock}, 600), 0);
  // The rest of the rate allows 160 flows, and the burst 100.
  EXPECT_NEAR(count_refused_flows({begin, vswitch.clock}, 1000), 740, 10);
}

TEST_F(PausedFlowsTest, InterleavedBacklogsOfOverlappingPausesLoseNothing) {
  run_steady_site(10s);
  int drop_count = 0;
  for (int index = 0; index < 100; ++index) {
    drop_count += count_refused_flows({vswitch.clock - 3s, vswitch.clock}, 1);
    drop_count += count_refused_flows({vswitch.clock - 10s, vswitch.clock}, 4);
  }
  EXPECT_EQ(drop_count, 0);
}

TEST_F(PausedFlowsTest, AnOvertakenPauseGetsNoRateFromBeforeItsStart) {
  const TimeInterval pause{vswitch.clock - 1s, vswitch.clock};
  run_steady_site(100ms);
  // The whole rate and one burst allow 210 flows.
  EXPECT_GE(count_refused_flows(pause, 1000), 790);
}

TEST_F(MergedInputTest, BacklogsShareTheRateOfNewFlows) {
  ASSERT_EQ(vswitch.configure("limits {new_flows_per_s: 100} functions {id: 2 meter {}}"),
            absl::OkStatus());
  uint16_t port = 0;
  // Each site opens 400 flows, and the rate allows 1,100.
  for (const int expected_drop_count : {0, 0, 100}) {
    int drop_count = 0;
    for (Duration age = 10s; age > 0s; age -= 25ms) {
      drop_count += count_drops(age, 1, {.source_port = ++port});
    }
    EXPECT_NEAR(drop_count, expected_drop_count, expected_drop_count * 0.03);
  }
}

// The parameter is a configuration that has room for two flows, with an idle timeout of 3 s.
class ReclaimTest : public ArrivalTimeTest, public testing::WithParamInterface<const char*> {};

TEST_P(ReclaimTest, ALimitReclaimsOnlyOverdueEntries) {
  ASSERT_EQ(vswitch.configure(GetParam()), absl::OkStatus());
  uint16_t port = 0;
  // Every packet has waited since the start.
  const auto open_flow = [&] {
    return count_drops(vswitch.clock, 1, {.source_port = ++port}) == 0;
  };
  ASSERT_TRUE(open_flow());
  vswitch.clock = 5s;
  EXPECT_TRUE(open_flow());
  EXPECT_TRUE(open_flow());
  EXPECT_FALSE(open_flow());
}

INSTANTIATE_TEST_SUITE_P(
    Limits, ReclaimTest,
    testing::Values("limits {flows: 2} functions {id: 1 meter {idle_timeout_s: 3}}",
                    "limits {flows: 2} functions {id: 1 nat {pool: '203.0.113.1' "
                    "timeouts {udp_s: 3}}}",
                    "functions {id: 1 nat {pool: '203.0.113.1' ports: '2000-2001' "
                    "timeouts {udp_s: 3 port_hold_s: 1}}}"),
    [](const auto& parameter) {
      return (std::array{"MeterFlows", "NatFlows", "NatPorts"})[parameter.index];
    });

TEST_F(ArrivalTimeTest, ALateReplyNeitherPassesNorEndsAMappingWhosePacketsWait) {
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1' ports: '2000' filtering: "
                              "FILTERING_ENDPOINT_INDEPENDENT timeouts {udp_s: 3}}}"),
            absl::OkStatus());
  const auto send_reply = [&] {
    FrameSpec spec = FrameSpec{}.make_reply();
    spec.destination = "203.0.113.1";
    spec.destination_port = 2000;
    ByteVector frame = build_frame(spec);
    const MutableBytes view = frame;
    BatchTime time(vswitch.clock);
    time.watermark = 1s;
    return !vswitch.pipeline.process_frames(kOutside, {&view, 1}, time).empty();
  };
  ASSERT_EQ(count_drops(0s), 0);
  vswitch.clock = 10s;
  EXPECT_FALSE(send_reply());
  // The only port would be held if the mapping had ended.
  EXPECT_EQ(count_drops(9s), 0);
  EXPECT_TRUE(send_reply());
}

// The parameter is true if the sweep finds the expired session, and false if a lookup does.
class DelayedReleaseTest : public ArrivalTimeTest, public testing::WithParamInterface<bool> {};

TEST_P(DelayedReleaseTest, TheLogAndThePortHoldUseTheTimeOfTheRelease) {
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1' ports: '2000' "
                              "timeouts {udp_s: 3 port_hold_s: 6}}}"),
            absl::OkStatus());
  ASSERT_EQ(count_drops(0s), 0);
  vswitch.clock = 12s;
  if (GetParam()) {
    BatchTime time(vswitch.clock);
    time.watermark = 4s;
    vswitch.pipeline.run_timers(time);
  } else {
    EXPECT_EQ(count_drops(8s), 1);
  }
  proto::MappingLogPage page;
  vswitch.pipeline.find_mapping_log("")->read_records(0, 10, vswitch.clock, page);
  ASSERT_EQ(page.records_size(), 2);
  EXPECT_EQ(page.records(1).age_s(), 0);
  vswitch.advance_clock(5900ms);
  EXPECT_EQ(count_drops(0s, 1, {.source = "10.0.0.77"}), 1);
  vswitch.advance_clock(2s);
  EXPECT_EQ(count_drops(0s, 1, {.source = "10.0.0.77"}), 0);
}

INSTANTIATE_TEST_SUITE_P(Nat, DelayedReleaseTest, testing::Bool());

}  // namespace
}  // namespace zinnia::arrival_time_test
