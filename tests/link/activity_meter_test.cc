#include "runtime/activity_meter.h"

#include <gtest/gtest.h>

namespace zinnia::activity_meter_test {
namespace {

// Records a batch of `packet_count` packets every 100 us for `duration`, and advances `now`.
void record_batches(ActivityMeter& meter, Time& now, Duration duration, uint64_t packet_count) {
  for (const Time end = now + duration; now < end; now += 100us) {
    meter.add_packets(packet_count);
    meter.update_window(now);
  }
}

TEST(ActivityMeter, TrafficIsBulkFromTwoMillionPacketsPerSecond) {
  ActivityMeter meter;
  Time now = 1s;
  for (const uint64_t packet_count : {190U, 210U, 190U}) {
    record_batches(meter, now, 30ms, packet_count);
    EXPECT_EQ(meter.is_bulk(), packet_count > 200);
  }
}

TEST(ActivityMeter, OnlyBulkTrafficIsHeavyFromFourGigabitsPerSecond) {
  ActivityMeter meter;
  meter.add_packets(4000, 5'000'000);
  meter.update_window(10ms);
  EXPECT_EQ(meter.get_load_level(), LoadLevel::kLight);
  meter.set_bulk_packet_rate(100'000);
  EXPECT_EQ(meter.get_load_level(), LoadLevel::kHeavy);
  meter.add_packets(4000, 4'999'999);
  meter.update_window(20ms);
  EXPECT_EQ(meter.get_load_level(), LoadLevel::kBulk);
}

TEST(ActivityMeter, AShortBurstIsNotBulk) {
  ActivityMeter meter;
  Time now = 1s;
  record_batches(meter, now, 5ms, 10);
  record_batches(meter, now, 1ms, 1000);
  record_batches(meter, now, 5ms, 10);
  EXPECT_FALSE(meter.is_bulk());
}

TEST(ActivityMeter, TheFirstBatchAfterASilenceIsNotBulk) {
  ActivityMeter meter;
  Time now = 1s;
  record_batches(meter, now, 30ms, 500);
  ASSERT_TRUE(meter.is_bulk());
  meter.update_window(now + 1s);
  EXPECT_FALSE(meter.is_bulk());
}

TEST(ActivityMeter, UrgentWorkCountsAtOnceAndForAtLeastOneWindow) {
  ActivityMeter meter;
  Time now = 1s;
  record_batches(meter, now, 9ms, 0);
  EXPECT_FALSE(meter.is_urgent());
  meter.add_packets(1);
  EXPECT_TRUE(meter.is_urgent());
  record_batches(meter, now, 10ms, 0);
  EXPECT_TRUE(meter.is_urgent());
  record_batches(meter, now, 10ms, 0);
  EXPECT_FALSE(meter.is_urgent());
}

}  // namespace
}  // namespace zinnia::activity_meter_test
