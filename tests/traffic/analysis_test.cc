#include <gtest/gtest.h>

#include "traffic/delay_analysis.h"
#include "traffic/delay_recorder.h"
#include "traffic/frame.h"
#include "traffic/sequence.h"
#include "traffic/synthetic_stream.h"
#include "traffic/verdict.h"

namespace zinnia::traffic::analysis_test {
namespace {

TEST(DelayAnalysisTest, ExcessIsAboveTheFirstMedianPlusAddedPropagation) {
  proto::TrafficResults results;
  // A move at 2.5 s lengthens the path from 200 us to 1 ms, and holds 2% of one second's packets.
  add_stream(results, 0, [](Time time) -> Duration {
    return time < 2500ms ? 200us : time < 2520ms ? 6000us : 1000us;
  });
  add_stream(results, 1,
             [](Time time) -> Duration { return time >= 3s && time < 3100ms ? 400us : 100us; });
  const Window move = {2s, 4s, {0}};
  const Window control = {6s, 8s, {0}};
  const ExcessAnalysis analysis(results, {{0s, 2s}, {{{2s, kNever, {0}}, 0, 800us}}});

  const ExcessDelay excess = analysis.compute_excess_delay(move).value();
  EXPECT_NEAR(excess.max_us, 5000, 40);
  EXPECT_NEAR(excess.worst_second_p99_us, 5000, 300);
  EXPECT_NEAR(excess.bystander_worst_second_p99_us.value(), 300, 20);
  EXPECT_EQ(analysis.compute_excess_delay(control)->max_us, 0);
  EXPECT_FALSE(analysis.compute_excess_delay({20s, 21s}).has_value());

  const ExcessSummary summary = analysis.summarize_excess_delay({control, move, control}).value();
  EXPECT_EQ(summary.max_median_us, 0);
  EXPECT_EQ(summary.max_us, excess.max_us);

  const DelaySummary steady = summarize_delay(results, {control});
  EXPECT_EQ(steady.packet_count, 20000);
  EXPECT_NEAR(steady.p99_us, 1000, 1);

  const std::vector<DelayPoint> series = compute_delay_series(results, move, 1s);
  ASSERT_EQ(series.size(), 2);
  EXPECT_NEAR(series[0].delay.max_us, 6000, 1);
  EXPECT_NEAR(series[1].delay.max_us, 1000, 1);
}

TEST(DelayAnalysisTest, OutageCoversHeldAndLostPackets) {
  proto::TrafficResults results;
  add_stream(results, 0, [](Time time) -> Duration {
    return 100us + (time >= 2s && time < 2040ms ? 2040ms - time : 0s);
  });
  add_stream(results, 1, [](Time time) -> std::optional<Duration> {
    return time >= 2s && time < 2070ms ? std::nullopt : std::optional(100us);
  });
  const ExcessAnalysis analysis(results, {{0s, 1s}});
  EXPECT_NEAR(analysis.compute_outage({1900ms, 3s, {0}}) / 1.0ms, 40, 0.1);
  EXPECT_NEAR(analysis.compute_outage({1900ms, 3s, {1}}) / 1.0ms, 70, 0.1);
  EXPECT_EQ(analysis.compute_outage({5s, 6s}), 0s);
  EXPECT_EQ(compute_verdict(results).lost, 700);
  EXPECT_EQ(count_lost_outside(compute_verdict(results), {{2s, 2010ms}}), 600);
}

TEST(DelayRecorderTest, BinsAreContiguousAndWithinThreePercent) {
  for (uint32_t bin = 0; bin + 1 < kBinCount; ++bin) {
    const uint32_t maximum = get_bin_maximum(bin);
    ASSERT_EQ(get_delay_bin(maximum), bin);
    ASSERT_EQ(get_delay_bin(maximum + 1), bin + 1);
    ASSERT_LE(get_bin_maximum(bin + 1) - maximum, maximum / 32 + 1);
  }
}

TEST(RecoveryTimeTest, StreamWithJitterThatStartsAfterTheBaselineRecoversFromItsBacklog) {
  proto::TrafficResults results;
  add_stream(results, 0, [](Time time) -> std::optional<Duration> {
    if (time < 2s) {
      return std::nullopt;
    }
    return time < 4s ? 500ms : time % 1ms == 0s ? 100us : 5ms;
  });
  EXPECT_EQ(ExcessAnalysis(results, {.window = {0s, 1s}}).find_recovery_time(3s), 4s);
}

TEST(SequenceTrackerTest, PacketAfterALongGapIsNotADuplicate) {
  constexpr uint64_t kModulus = 1U << kSequenceBits;
  SequenceTracker tracker;
  tracker.record_arrival(tracker.restore_sequence(kModulus - 10, 10s));
  EXPECT_EQ(tracker.restore_sequence(kModulus - 20, 10s), kModulus - 20);
  EXPECT_EQ(tracker.restore_sequence(kModulus - 20, 30s), 2 * kModulus - 20);
}

TEST(SequenceTrackerTest, LateReplyAmongOverduePacketsFillsItsGap) {
  SequenceTracker tracker;
  tracker.record_arrival(tracker.restore_sequence(1, 10s, 16s));
  EXPECT_EQ(tracker.restore_sequence(0, 15s, 16s), 0);
}

TEST(SequenceTrackerTest, RestoresAPacketThatManyMillionsHaveOvertaken) {
  constexpr uint64_t kModulus = 1U << kSequenceBits;
  constexpr uint64_t kStep = 1000;
  SequenceTracker tracker;
  const auto receive_packet = [&](uint64_t sequence) {
    const uint64_t restored = tracker.restore_sequence(sequence % kModulus, sequence * 100ns);
    tracker.record_arrival(restored);
    return restored;
  };
  for (uint64_t sequence = 0; sequence < 3 * kModulus; sequence += kStep) {
    ASSERT_EQ(receive_packet(sequence), sequence);
  }
  for (uint64_t sequence = 1; sequence < 3 * kModulus; sequence += kStep) {
    ASSERT_EQ(receive_packet(sequence), sequence);
  }
}

TEST(SequenceTrackerTest, SplitsGapsAndRestoresWrappedNumbers) {
  using Arrival = SequenceTracker::Arrival;
  constexpr uint64_t kModulus = 1U << kSequenceBits;
  SequenceTracker tracker;
  EXPECT_EQ(tracker.record_arrival(kModulus - 2), Arrival::kNewest);
  EXPECT_EQ(tracker.restore_sequence(3, 0s), kModulus + 3);
  EXPECT_EQ(tracker.record_arrival(kModulus + 3), Arrival::kNewest);
  EXPECT_EQ(tracker.restore_sequence(kModulus - 1, 0s), kModulus - 1);
  for (const uint64_t sequence : {kModulus + 1, kModulus - 1, kModulus + 2, kModulus}) {
    EXPECT_EQ(tracker.record_arrival(sequence), Arrival::kLate);
    EXPECT_EQ(tracker.record_arrival(sequence), Arrival::kDuplicate);
  }
  proto::ReceiverRecord record;
  tracker.write_record(record);
  ASSERT_EQ(record.gap_ends_size(), 1);
  EXPECT_EQ(record.gap_ends(0), kModulus - 2);
}

}  // namespace
}  // namespace zinnia::traffic::analysis_test
