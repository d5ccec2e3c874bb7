#include "gateway/port/ingress_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

namespace zinnia::ingress_scheduler_test {
namespace {

constexpr IngressPolicy kPolicy{.delay_per_read = 2ms, .tick = 100us};

// A port at which frames arrive at a constant rate.
struct TestPort {
  TestPort(IngressScheduler& scheduler, const Time& now, SliceId slice_id, int64_t frames_per_s,
           size_t frame_size)
      : now(now),
        frames_per_s(frames_per_s),
        frame_size(frame_size),
        source(scheduler, slice_id,
               {[this] { read_input(); }, [this] { is_watched = !source.is_polled(); },
                [this] { return commitment; }}) {}

  int64_t count_waiting_frames() const { return now * frames_per_s / 1s - read_frame_count; }

  void read_input() {
    const int64_t count = std::max<int64_t>(count_waiting_frames(), 0);
    read_frame_count += count;
    read_times.push_back(now);
    source.record_read(count, count * frame_size, has_remaining_input);
  }

  Duration get_last_period() const { return read_times.back() - read_times.end()[-2]; }

  const Time& now;
  int64_t frames_per_s;
  size_t frame_size;
  int64_t read_frame_count = 0;
  bool is_watched = true;
  bool has_remaining_input = false;
  std::vector<Time> read_times;
  proto::Commitment commitment;
  IngressScheduler::Source source;
};

struct TestGateway {
  TestPort& add_port(SliceId slice_id, int64_t frames_per_s, size_t frame_size = 64) {
    return ports.emplace_back(scheduler, now, slice_id, frames_per_s, frame_size);
  }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end;) {
      now += 10us;
      scheduler.poll_sources(policy, now, now + unix_offset);
      for (TestPort& port : ports) {
        if (port.is_watched && port.count_waiting_frames() > 0) {
          port.read_input();
        }
      }
    }
  }

  IngressPolicy policy = kPolicy;
  Time now{};
  Duration unix_offset = 1'800'000'000s;
  IngressScheduler scheduler;
  std::deque<TestPort> ports;
};

TEST(IngressSchedulerTest, APeriodFallsWithTheSquareRootOfTheRate) {
  for (const auto& [frames_per_s, expected] :
       {std::pair(1'500, 1600us), std::pair(6'000, 800us), std::pair(24'000, 400us),
        std::pair(96'000, 200us), std::pair(10'000'000, 100us)}) {
    TestGateway gateway;
    const TestPort& port = gateway.add_port(1, frames_per_s);
    gateway.run_for(100ms);
    EXPECT_FALSE(port.is_watched);
    EXPECT_EQ(port.get_last_period(), expected) << frames_per_s;
  }
}

TEST(IngressSchedulerTest, APeriodIsBoundedInTimeAndInBytes) {
  TestGateway gateway;
  gateway.policy.delay_per_read = 1s;
  const TestPort& thin_port = gateway.add_port(1, 1'000);
  const TestPort& bulk_port = gateway.add_port(2, 100'000, 1500);
  TestPort& committed_port = gateway.add_port(3, 2'000);
  committed_port.commitment.set_packets_per_s(2'000);
  gateway.run_for(100ms);
  EXPECT_EQ(committed_port.get_last_period(), 800us);
  EXPECT_EQ(thin_port.get_last_period(), 3200us);
  EXPECT_EQ(bulk_port.get_last_period(), 400us);
}

TEST(IngressSchedulerTest, APortWithLessThanAFramePerPeriodIsNotPolled) {
  TestGateway gateway;
  const TestPort& port = gateway.add_port(1, 200);
  gateway.run_for(1s);
  EXPECT_TRUE(port.is_watched);
  EXPECT_EQ(port.read_times.size(), 200);
}

TEST(IngressSchedulerTest, APortIsWatchedAgainWhenItsInputOrThePolicyEnds) {
  for (const bool is_input_ended : {false, true}) {
    TestGateway gateway;
    TestPort& port = gateway.add_port(1, 24'000);
    gateway.run_for(100ms);
    ASSERT_FALSE(port.is_watched);
    port.frames_per_s = is_input_ended ? 0 : port.frames_per_s;
    gateway.policy.delay_per_read = is_input_ended ? kPolicy.delay_per_read : 0s;
    gateway.run_for(45ms);
    EXPECT_TRUE(port.is_watched);
    EXPECT_EQ(gateway.scheduler.get_deadline(), kNever);
  }
}

TEST(IngressSchedulerTest, RemainingInputIsReadOnceInEachBatch) {
  TestGateway gateway;
  TestPort& port = gateway.add_port(1, 24'000);
  gateway.run_for(100ms);
  port.has_remaining_input = true;
  gateway.run_for(1ms);
  EXPECT_EQ(port.get_last_period(), 10us);
  EXPECT_EQ(gateway.scheduler.get_deadline(), gateway.now);
}

TEST(IngressSchedulerTest, TheGatewaysOfASliceReadAtTheSameUnixTimes) {
  TestGateway thin_gateway;
  TestGateway busy_gateway;
  busy_gateway.unix_offset += 1230us;
  const TestPort& thin_port = thin_gateway.add_port(7, 1'500);
  const TestPort& busy_port = busy_gateway.add_port(7, 24'000);
  thin_gateway.run_for(100ms);
  busy_gateway.run_for(100ms);
  EXPECT_EQ(std::ranges::count(busy_port.read_times, thin_port.read_times.back() - 1230us), 1);
}

TEST(IngressSchedulerTest, EvenlySpacedSliceIdsAreReadAtDifferentTicks) {
  for (const SliceId step : {1, 2, 7, 16}) {
    TestGateway gateway;
    for (SliceId index = 1; index <= 320; ++index) {
      gateway.add_port(index * step, 1'500);
    }
    gateway.run_for(50ms);
    std::array<int, 16> port_counts{};
    for (const TestPort& port : gateway.ports) {
      ++port_counts.at(port.read_times.back() / kPolicy.tick % port_counts.size());
    }
    EXPECT_LT(std::ranges::max(port_counts), 40) << "step " << step;
  }
}

TEST(IngressSchedulerTest, OnlyACommittedPortKeepsItsPeriodBesideFloods) {
  TestGateway gateway;
  // Each read of a flood takes a whole batch.
  for (SliceId slice_id = 1; slice_id <= 100; ++slice_id) {
    gateway.add_port(slice_id, 1'000'000, 1500).has_remaining_input = true;
  }
  TestPort& committed_port = gateway.add_port(101, 96'000);
  committed_port.commitment.set_packets_per_s(96'000);
  const TestPort& other_port = gateway.add_port(102, 96'000);
  gateway.run_for(100ms);
  EXPECT_EQ(committed_port.get_last_period(), 200us);
  EXPECT_GT(other_port.get_last_period(), 300us);
}

TEST(IngressSchedulerTest, ReportsTheLastReadOfAPortThatWaitsForOthers) {
  TestGateway gateway;
  const TestPort& port = gateway.add_port(1, 96'000);
  gateway.run_for(100ms);
  EXPECT_EQ(gateway.scheduler.find_oldest_read_time(), kNever);
  for (SliceId slice_id = 2; slice_id <= 100; ++slice_id) {
    gateway.add_port(slice_id, 1'000'000, 1500).has_remaining_input = true;
  }
  gateway.run_for(100ms);
  for (int step = 0; step < 1000 && gateway.now != port.read_times.back() + 300us; ++step) {
    gateway.run_for(10us);
  }
  EXPECT_EQ(gateway.scheduler.find_oldest_read_time(), port.read_times.back());
}

TEST(IngressSchedulerTest, AReadMayDestroyAnotherDuePort) {
  IngressScheduler scheduler;
  std::array<std::optional<IngressScheduler::Source>, 2> sources;
  int read_count = 0;
  scheduler.poll_sources(kPolicy, 1s, 1s);
  for (size_t index = 0; index < sources.size(); ++index) {
    const auto read_input = [&, index] {
      ++read_count;
      sources[1 - index].reset();
    };
    sources[index].emplace(scheduler, index, IngressScheduler::Source::Handlers{read_input, [] {}});
    sources[index]->record_read(100'000, 100'000, false);
  }
  scheduler.poll_sources(kPolicy, 2s, 2s);
  EXPECT_EQ(read_count, 1);
}

}  // namespace
}  // namespace zinnia::ingress_scheduler_test
