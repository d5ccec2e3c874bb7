#include "switch/batch_time_meter.h"

#include <gtest/gtest.h>

namespace zinnia::batch_time_meter_test {
namespace {

class BatchTimeMeterTest : public testing::Test {
 protected:
  // Starts a batch of `batch_time` every `interval`, for `duration`.
  void run_batches(Duration batch_time, Duration interval, Duration duration,
                   Duration peer_batch_time = {}) {
    for (const Time end = now_ + duration; now_ < end; now_ += interval) {
      if (meter_.record_batch(now_, now_ + batch_time)) {
        meter_.finish_window(now_ + batch_time, peer_batch_time);
      }
    }
  }

  BatchTimeMeter meter_;
  Time now_ = 1s;
};

TEST_F(BatchTimeMeterTest, IdleTimeCountsAsBatchesOfZeroLength) {
  run_batches(400us, 400us, 1s);
  EXPECT_NEAR(meter_.get_batch_time() / 1us, 400, 2);
  run_batches(400us, 1600us, 1s);
  EXPECT_NEAR(meter_.get_batch_time() / 1us, 100, 2);
}

TEST_F(BatchTimeMeterTest, APreemptionAddsLittleAndAnOverloadShowsQuickly) {
  run_batches(100us, 100us, 1s);
  run_batches(30ms, 30ms, 30ms);
  EXPECT_LT(meter_.get_batch_time(), 150us);
  run_batches(2ms, 2ms, 40ms);
  EXPECT_GT(meter_.get_batch_time(), 600us);
}

TEST_F(BatchTimeMeterTest, APeersTimeLastsOneWindowAndIsNotPassedOn) {
  run_batches(100us, 100us, 1s, 800us);
  EXPECT_EQ(meter_.get_max_batch_time(), 800us);
  EXPECT_LE(meter_.get_batch_time(), 100us);
  run_batches(100us, 100us, 20ms);
  EXPECT_LE(meter_.get_max_batch_time(), 100us);
}

}  // namespace
}  // namespace zinnia::batch_time_meter_test
