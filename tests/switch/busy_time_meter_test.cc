#include "switch/busy_time_meter.h"

#include <gtest/gtest.h>

namespace zinnia::busy_time_meter_test {
namespace {

Duration measure_batch(Duration duration, int send_count, size_t send_size, bool is_timer_driven) {
  BusyTimeMeter meter;
  for (int count = 0; count < send_count; ++count) {
    meter.record_send(send_size);
  }
  meter.record_batch(duration, is_timer_driven);
  return meter.get_busy_time();
}

TEST(BusyTimeMeter, SmallSendsToManyPeersAreNoLoad) {
  EXPECT_EQ(measure_batch(150us, 10, 200, false), 0us);
}

TEST(BusyTimeMeter, FullSendsAreLoad) {
  EXPECT_EQ(measure_batch(900us, 10, kMaxBytesPerSend, false), 850us);
}

TEST(BusyTimeMeter, SlowFunctionsAreLoad) { EXPECT_GT(measure_batch(2ms, 10, 200, false), 1800us); }

TEST(BusyTimeMeter, SendsOfTimerDrivenBatchesAreLoad) {
  EXPECT_EQ(measure_batch(150us, 10, 200, true), 100us);
}

TEST(BusyTimeMeter, SendsDiscountOnlyTheirOwnBatch) {
  BusyTimeMeter meter;
  for (int count = 0; count < 10; ++count) {
    meter.record_send(200);
  }
  meter.record_batch(10us, false);
  meter.record_batch(150us, false);
  EXPECT_EQ(meter.get_busy_time(), 100us);
}

}  // namespace
}  // namespace zinnia::busy_time_meter_test
