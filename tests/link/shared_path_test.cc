// Streams that share a path or a link, in virtual time.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ranges>

#include "link/test_stream.h"

namespace zinnia::shared_path_test {
namespace {

constexpr size_t kPairCount = 20;

// Delay that no stream causes, in each direction.
struct Noise {
  Duration offset{};
  // A further delay of up to `max_drift` is drawn again every `drift_interval` on average.
  Duration max_drift{};
  Duration drift_interval = 1s;
  // The link stalls for up to this long, 30 times per second.
  Duration max_stall{};
  // For each datagram, with reordering.
  Duration jitter{};
};

class SharedPathTest : public testing::Test {
 protected:
  void create_link(Duration rtt, double bits_per_s, size_t pair_count = 1) {
    streams.clear();
    network = std::make_unique<TestNetwork>(2 * pair_count);
    network->set_rtt(rtt);
    base_latency = rtt / 2;
    drifts = {};
    network->directions[0].bytes_per_s = bits_per_s / 8;
    network->directions[0].queue_limit = 50ms;
  }

  TestStream& add_stream(TrafficClass traffic_class, size_t pair = 0) {
    return streams.emplace_back(*network, 2 * pair, traffic_class);
  }

  // Adds a tenant with 500 packets/s, and lets every path measure its round trip.
  TestStream& add_thin_stream() {
    TestStream& stream = add_stream(TrafficClass::kPackets);
    stream.start_traffic(2ms);
    network->run_for(100ms);
    stream.max_delay_ms = 0;
    return stream;
  }

  // Sends `byte_count` on each of the first `stream_count` streams. Returns the seconds it took.
  double transfer_bytes(size_t stream_count, size_t byte_count) {
    const auto selected = streams | std::views::take(stream_count);
    for (TestStream& stream : selected) {
      stream.queue_bytes(byte_count);
    }
    const auto is_finished = [&] {
      apply_noise();
      return std::ranges::all_of(selected, &TestStream::is_delivered);
    };
    return network->run_until(is_finished, 20s) / 1.0s;
  }

  // Advances `noise` by one step of TestNetwork::run_until().
  void apply_noise() {
    if (!noise.has_value()) {
      return;
    }
    const auto draw_duration = [&](Duration limit) {
      return Duration(network->random() % (limit.count() + 1));
    };
    for (size_t index = 0; index < drifts.size(); ++index) {
      TestNetwork::Direction& direction = network->directions[index];
      if (draw_duration(noise->drift_interval) < 100us) {
        drifts[index] = draw_duration(noise->max_drift);
      }
      direction.latency = base_latency + noise->offset + drifts[index];
      direction.jitter = noise->jitter;
      direction.is_ordered = noise->jitter == Duration{};
      if (draw_duration(33ms) < 100us) {
        direction.last_arrival_time =
            std::max(direction.last_arrival_time,
                     network->now + direction.latency + draw_duration(noise->max_stall));
      }
    }
  }

  // The seconds for one copy over a fast link, on which `new_noise` starts with the copy.
  double measure_noisy_copy(Duration rtt, size_t byte_count, const Noise& new_noise) {
    create_link(rtt, 2e9);
    add_stream(TrafficClass::kSnapshot);
    add_thin_stream();
    noise = new_noise;
    return transfer_bytes(1, byte_count);
  }

  Duration base_latency{};
  std::optional<Noise> noise;
  std::array<Duration, 2> drifts{};
  std::unique_ptr<TestNetwork> network;
  std::deque<TestStream> streams;
};

// The link needs 2.2 s for the copies with their headers.
TEST_F(SharedPathTest, TwentyCopiesFillANarrowLinkWithLittleQueueing) {
  for (const size_t pair_count : {size_t{1}, size_t{5}, kPairCount}) {
    SCOPED_TRACE(testing::Message() << pair_count << " switch pairs");
    create_link(6ms, 150e6, pair_count);
    for (size_t index = 0; index < kPairCount; ++index) {
      add_stream(TrafficClass::kSnapshot, index % pair_count);
    }
    const TestStream& tenant = add_thin_stream();
    EXPECT_LT(transfer_bytes(kPairCount, 1'850'000), 2.7);
    EXPECT_LT(tenant.max_delay_ms, 3 + 6);
  }
}

TEST_F(SharedPathTest, JitterDoesNotSlowACopy) {
  for (const Duration jitter : {0ms, 1ms, 2ms}) {
    create_link(20ms, 2e9);
    network->directions[0].jitter = network->directions[1].jitter = jitter;
    add_stream(TrafficClass::kSnapshot);
    add_thin_stream();
    EXPECT_LT(transfer_bytes(1, 18'500'000), 0.9) << "jitter " << jitter / 1ms << " ms";
  }
}

// The copies must not mistake each other's queue for the path's own delay.
TEST_F(SharedPathTest, QueueOfLongCopiesDoesNotGrow) {
  for (const size_t pair_count : {size_t{5}, kPairCount}) {
    create_link(6ms, 100e6, pair_count);
    for (size_t pair = 0; pair < pair_count; ++pair) {
      add_stream(TrafficClass::kSnapshot, pair);
    }
    const TestStream& tenant = add_thin_stream();
    EXPECT_LT(transfer_bytes(pair_count, 80'000'000 / pair_count), 9) << pair_count << " pairs";
    EXPECT_LT(tenant.max_delay_ms, 3 + 10) << pair_count << " pairs";
  }
}

// The RTT falls abruptly after each reduction of the window, which must not count as noise.
TEST_F(SharedPathTest, LoneCopyKeepsTheQueueOfANarrowLinkShort) {
  for (const Duration rtt : {6ms, 20ms, 60ms}) {
    create_link(rtt, 40e6);
    add_stream(TrafficClass::kSnapshot);
    const TestStream& tenant = add_thin_stream();
    EXPECT_LT(transfer_bytes(1, 30'000'000), 11) << "RTT " << rtt / 1ms << " ms";
    EXPECT_LT(tenant.max_delay_ms, rtt / 2.0ms + 7) << "RTT " << rtt / 1ms << " ms";
  }
}

TEST_F(SharedPathTest, DriftingDelayDoesNotStarveACopy) {
  for (const Duration max_drift : {2ms, 4ms}) {
    for (const Duration interval : {3ms, 30ms, 300ms}) {
      EXPECT_LT(measure_noisy_copy(10ms, 30'000'000,
                                   {.max_drift = max_drift, .drift_interval = interval}),
                6)
          << max_drift / 1ms << " ms every " << interval / 1ms << " ms";
    }
  }
}

TEST_F(SharedPathTest, StarvingCopyToleratesMoreDelayThanPackets) {
  for (const Duration interval : {3ms, 30ms}) {
    EXPECT_LT(measure_noisy_copy(10ms, 30'000'000, {.max_drift = 8ms, .drift_interval = interval}),
              10)
        << "every " << interval / 1ms << " ms";
  }
}

TEST_F(SharedPathTest, LongerRouteDoesNotStarveACopy) {
  for (const Duration offset : {500us, 1500us, 2000us, 5000us}) {
    EXPECT_LT(measure_noisy_copy(10ms, 30'000'000, {.offset = offset}), 3) << offset / 1us << " us";
  }
}

TEST_F(SharedPathTest, StallsDoNotStarveACopy) {
  EXPECT_LT(measure_noisy_copy(20ms, 18'500'000,
                               {.max_drift = 1ms, .drift_interval = 1ms, .max_stall = 6ms}),
            3);
}

// As towards a virtual machine that gets under half of its CPU time. The link needs 0.12 s.
TEST_F(SharedPathTest, LargeDriftDoesNotStarveACopy) {
  const double duration_s =
      measure_noisy_copy(2ms, 30'000'000, {.max_drift = 20ms, .drift_interval = 20ms});
  EXPECT_LT(duration_s, 15);
}

TEST_F(SharedPathTest, KnownBugALargerDriftStarvesACopy) {
  const double duration_s =
      measure_noisy_copy(2ms, 30'000'000, {.max_drift = 100ms, .drift_interval = 20ms});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration_s, 20) << "MOV-350", "MOV-350");
}

// MOV-871: the packets of another path need half of the link.
TEST_F(SharedPathTest, CopyThatToleratesALargeDriftStillYieldsToPackets) {
  for (const Noise& new_noise :
       {Noise{.max_drift = 20ms, .drift_interval = 20ms}, Noise{.max_stall = 40ms}}) {
    create_link(2ms, 20e6, 2);
    add_stream(TrafficClass::kSnapshot, 1);
    TestStream& tenant = add_thin_stream();
    tenant.start_traffic(800us);
    noise = new_noise;
    transfer_bytes(1, 50'000'000);
    noise.reset();
    EXPECT_LT(tenant.max_delay_ms, 300) << "max_stall " << new_noise.max_stall / 1ms << " ms";
  }
}

// The receiver reads its socket every 2 ms, and other traffic waits there for up to 6 ms.
TEST_F(SharedPathTest, BatchesOfABusyPeerDoNotStarveALocalCopy) {
  create_link(100us, 10e9);
  TestStream& copy = add_stream(TrafficClass::kSnapshot);
  add_thin_stream();
  const PeerMonitor::Watch watch = (*network)[1].watch_peer(0, 1);
  TestNetwork::Direction& link = network->directions[0];
  link.is_ordered = true;
  copy.queue_bytes(30'000'000);
  const Time start = network->now;
  for (int index = 0; !copy.is_delivered() && network->now < start + 20s; ++index) {
    link.latency = base_latency + 200us * std::abs(index % 60 - 30);
    network->pause_switch(1, 2ms);
    network->run_for(2ms + 10us);
  }
  EXPECT_LT((network->now - start) / 1ms, 2500);
}

TEST_F(SharedPathTest, ReorderingDoesNotStarveACopy) {
  EXPECT_LT(measure_noisy_copy(10ms, 30'000'000, {.jitter = 4ms}), 3);
}

// The link needs 4.3 s for the packets alone.
TEST_F(SharedPathTest, CopyGetsASmallShareBesideALongBacklog) {
  for (const double bits_per_s : {60e6, 300e6}) {
    create_link(20ms, bits_per_s, 2);
    add_stream(TrafficClass::kPackets);
    TestStream& copy = add_stream(TrafficClass::kSnapshot, 1);
    network->run_for(100ms);
    const auto byte_count = static_cast<size_t>(bits_per_s / 2);
    copy.queue_bytes(byte_count);
    EXPECT_LT(transfer_bytes(1, byte_count), 5.5) << bits_per_s << " bits/s";
    EXPECT_GT(copy.get_delivered_bytes(), 1'000'000) << bits_per_s << " bits/s";
  }
}

TEST_F(SharedPathTest, CopySurvivesRandomLoss) {
  create_link(20ms, 2e9);
  network->set_loss(0.01);
  add_stream(TrafficClass::kSnapshot);
  EXPECT_LT(transfer_bytes(1, 5'000'000), 2);
}

TEST_F(SharedPathTest, HeavyRandomLossDoesNotStarveACopy) {
  for (const double probability : {0.01, 0.03, 0.06}) {
    create_link(10ms, 2e9);
    network->set_loss(probability);
    add_stream(TrafficClass::kSnapshot);
    EXPECT_LT(transfer_bytes(1, 30'000'000), 1.5) << "loss " << probability;
  }
}

TEST_F(SharedPathTest, RandomLossAboveTenPercentDoesNotStarveACopy) {
  for (const double probability : {0.1, 0.12, 0.15, 0.19}) {
    create_link(10ms, 2e9);
    network->set_loss(probability);
    add_stream(TrafficClass::kSnapshot);
    EXPECT_LT(transfer_bytes(1, 10'000'000), 5) << "loss " << probability;
  }
}

// A policer gives no warning through the delay, and its losses also hit the tenants' packets.
TEST_F(SharedPathTest, CopiesCauseLittleLossAtAPolicer) {
  for (const size_t pair_count : {1, 5}) {
    create_link(10ms, 150e6, pair_count);
    TestNetwork::Direction& link = network->directions[0];
    link.is_policer = true;
    link.queue_limit = 5ms;
    for (size_t pair = 0; pair < pair_count; ++pair) {
      add_stream(TrafficClass::kSnapshot, pair);
    }
    EXPECT_LT(transfer_bytes(pair_count, 60'000'000 / pair_count), 6) << pair_count << " pairs";
    EXPECT_LT(1000 * link.overflow_count / link.datagram_count, 70) << pair_count << " pairs";
  }
}

TEST_F(SharedPathTest, AdoptingSenderRepairsOnlyWhatWasLost) {
  create_link(20ms, 2e9);
  TestStream& stream = add_stream(TrafficClass::kPackets);
  transfer_bytes(1, 100'000);
  network->run_for(200ms);
  for (const double loss_probability : {0, 1, 0}) {
    network->set_loss(loss_probability);
    stream.queue_bytes(loss_probability == 0 ? 100'000 : 10'000);
    network->run_for(3ms);
  }
  StreamSender& sender = stream.get_sender();
  const uint64_t end = sender.get_next_offset();
  stream.restart_sender();
  sender.adopt_bytes(end, network->now);
  network->directions[0].datagram_count = 0;
  EXPECT_LT(transfer_bytes(1, 1000), 0.05);
  EXPECT_NEAR(sender.take_retransmitted_bytes(), 12'000, 2000);
  EXPECT_LT(network->directions[0].datagram_count, 20);
}

TEST_F(SharedPathTest, RestartedCopyKeepsTheWindowOfItsPath) {
  create_link(20ms, 2e9);
  TestStream& copy = add_stream(TrafficClass::kSnapshot);
  const double first_duration_s = transfer_bytes(1, 5'000'000);
  network->run_for(50ms);
  copy.restart_sender();
  EXPECT_LT(transfer_bytes(1, 5'000'000), first_duration_s / 3);
}

TEST_F(SharedPathTest, BacklogsOfManyTenantsShareOneWindowAndDoNotBlockAThinTenant) {
  create_link(20ms, 300e6);
  for (int index = 0; index < 50; ++index) {
    add_stream(TrafficClass::kPackets);
  }
  TestStream& tenant = add_thin_stream();
  EXPECT_LT(transfer_bytes(50, 1'000'000), 1.7);
  network->run_for(100ms);
  std::ranges::for_each(streams, &TestStream::restart_sender);
  tenant.max_delay_ms = 0;
  EXPECT_LT(transfer_bytes(50, 1'000'000), 1.7);
  EXPECT_LT(tenant.max_delay_ms, 10 + 20);
  EXPECT_EQ(network->directions[0].overflow_count, 0);
}

TEST_F(SharedPathTest, LogGoesBeforePacketsAndPacketsBeforeSnapshots) {
  create_link(20ms, 300e6);
  for (const auto traffic_class :
       {TrafficClass::kLog, TrafficClass::kPackets, TrafficClass::kSnapshot}) {
    add_stream(traffic_class);
  }
  network->run_for(100ms);
  for (TestStream& stream : streams) {
    stream.queue_bytes(20'000'000);
  }
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_LT(network->run_until([&] { return streams[index].is_delivered(); }, 1s), 1s);
    EXPECT_LT(streams[index + 1].get_delivered_bytes(), 2'000'000) << "stream " << index + 1;
  }
}

TEST_F(SharedPathTest, PacketsOnACleanPathAreAcknowledgedLazilyAndTheLogPromptly) {
  create_link(100us, 0);
  add_stream(TrafficClass::kPackets).start_traffic(500us);
  add_stream(TrafficClass::kLog).start_traffic(500us);
  network->run_for(1s);
  EXPECT_LT(streams[0].ack_count, 260);
  EXPECT_GE(streams[1].ack_count, 1990);
}

TEST_F(SharedPathTest, LazyAcknowledgementsDoNotDelayTheRepairOfALastPacket) {
  create_link(100us, 0);
  TestStream& stream = add_stream(TrafficClass::kPackets);
  for (const double loss_probability : {0, 0, 0, 1}) {
    network->set_loss(loss_probability);
    stream.queue_bytes(TestStream::kRecordSize);
    network->run_for(100us);
    network->set_loss(0);
    network->run_for(100ms);
  }
  EXPECT_TRUE(stream.is_delivered());
  EXPECT_NEAR(stream.max_delay_ms, 2.5, 0.5);
}

// After a move, the new sender repairs a backlog that its predecessor has lost.
TEST_F(SharedPathTest, LostRepairsOfAdoptedBytesReduceTheWindow) {
  create_link(15ms, 20e6);
  network->directions[0].queue_limit = 5ms;
  TestStream& stream = add_stream(TrafficClass::kPackets);
  network->run_for(100ms);
  stream.queue_bytes(3'000'000);
  stream.get_sender().adopt_bytes(3'000'000, network->now);
  EXPECT_LT(transfer_bytes(1, TestStream::kRecordSize), 2);
  EXPECT_LT(network->directions[0].overflow_count, 5000);
}

}  // namespace
}  // namespace zinnia::shared_path_test
