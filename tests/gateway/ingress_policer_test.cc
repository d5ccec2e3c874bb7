#include "gateway/core/ingress_policer.h"

#include <gtest/gtest.h>

#include "zinnia/restart.pb.h"

namespace zinnia::ingress_policer_test {
namespace {

// A contract of 1,000 packets/s, with a burst of 400.
class IngressPolicerTest : public testing::Test {
 protected:
  IngressPolicerTest() {
    proto::SliceLimits limits;
    limits.set_packets_per_s(1000);
    policer_.set_limits(limits);
  }

  // Reads `frame_count` frames 100 ms after the last batch, and returns how many are admitted.
  size_t read_batch(size_t frame_count, bool has_unread_input) {
    now_ += 100ms;
    policer_.refill_tokens(now_);
    size_t admitted_count = 0;
    for (size_t index = 0; index < frame_count; ++index) {
      admitted_count += policer_.admit_frame(frame_) ? 1 : 0;
    }
    if (has_unread_input) {
      policer_.report_unread_input();
    }
    return admitted_count;
  }

  // Reads for 5 s.
  size_t read_batches(size_t frame_count, bool has_unread_input) {
    size_t admitted_count = 0;
    for (int batch = 0; batch < 50; ++batch) {
      admitted_count += read_batch(frame_count, has_unread_input);
    }
    return admitted_count;
  }

  ByteVector frame_ = ByteVector(64);
  IngressPolicer policer_;
  Time now_ = 1s;
};

TEST_F(IngressPolicerTest, AdmitsTheBacklogOfASlowGateway) {
  // The tenant sends 800 packets/s, and the gateway reads 100.
  read_batches(10, true);
  EXPECT_EQ(read_batch(3500, false), 3500);
}

TEST_F(IngressPolicerTest, GivesNoCreditForAnIdleTenant) {
  read_batches(10, false);
  EXPECT_EQ(read_batch(3500, false), 400);
}

TEST_F(IngressPolicerTest, GivesNoCreditToAFlood) {
  EXPECT_NEAR(read_batches(5000, true), 400 + 4900, 1);
}

TEST_F(IngressPolicerTest, UnusedCreditDecays) {
  read_batches(10, true);
  read_batches(10, false);
  read_batches(10, false);
  EXPECT_EQ(read_batch(3500, false), 400);
}

TEST_F(IngressPolicerTest, UnusedCreditDecaysWithoutInput) {
  read_batches(10, true);
  read_batch(10, false);
  now_ += 6s;
  EXPECT_EQ(read_batch(3500, false), 400);
}

TEST_F(IngressPolicerTest, AFloodAboveTheBitRateEarnsNoPackets) {
  proto::SliceLimits limits;
  limits.set_packets_per_s(1000);
  limits.set_bits_per_s(8'000'000);
  policer_.set_limits(limits);
  frame_.resize(9000);
  read_batches(100, true);
  frame_.resize(20);
  EXPECT_EQ(read_batch(3500, false), 400);
}

class RestartedPolicerTest : public IngressPolicerTest {
 protected:
  void restart_policer() {
    proto::SavedAttachment saved;
    std::exchange(policer_, successor_).save_state(saved);
    policer_.restore_state(saved, now_);
  }

  const IngressPolicer successor_ = policer_;
};

TEST_F(RestartedPolicerTest, AdmitsWhatAClientHasHeldForALaneChange) {
  policer_.set_lane_count(2);
  policer_.retain_unused_tokens(now_);
  read_batches(0, false);
  restart_policer();
  EXPECT_EQ(policer_.get_retention_start(now_), 1s);
  EXPECT_EQ(read_batch(4000, false), 4000);
}

TEST_F(RestartedPolicerTest, KeepsTheCreditOfAPauseUntilItExpires) {
  policer_.credit_pause({now_, now_ + 3s});
  now_ += 3s;
  restart_policer();
  EXPECT_EQ(read_batch(1500, false), 1500);
  now_ += 13s;
  EXPECT_EQ(read_batch(1500, false), 400);
}

// The parameter is the new `packets_per_s`.
class UpdatedPolicerTest : public IngressPolicerTest, public testing::WithParamInterface<int> {
 protected:
  void update_limits() {
    proto::SliceLimits limits;
    limits.set_packets_per_s(GetParam());
    limits.set_flows(12345);
    policer_.set_limits(limits);
  }
};

INSTANTIATE_TEST_SUITE_P(Rates, UpdatedPolicerTest, testing::Values(500, 1000, 2000));

TEST_P(UpdatedPolicerTest, AdmitsTheBacklogOfAPause) {
  policer_.credit_pause({now_, now_ + 3s});
  now_ += 3s;
  ASSERT_EQ(read_batch(100, true), 100);
  update_limits();
  EXPECT_EQ(read_batch(2900, false), 2900);
}

TEST_P(UpdatedPolicerTest, AdmitsTheBacklogOfASlowGateway) {
  read_batches(10, true);
  update_limits();
  EXPECT_EQ(read_batch(3500, false), 3500);
}

TEST_P(UpdatedPolicerTest, AdmitsWhatAClientHasHeldForALaneChange) {
  policer_.set_lane_count(2);
  policer_.retain_unused_tokens(now_);
  read_batches(0, false);
  update_limits();
  EXPECT_EQ(read_batch(4000, false), 4000);
}

TEST_F(IngressPolicerTest, ALoweredRateStopsAFloodThatWasBelowTheFormerOne) {
  proto::SliceLimits limits;
  limits.set_packets_per_s(1'000'000);
  policer_.set_limits(limits);
  for (int count = 0; count < 10; ++count) {
    read_batches(5000, true);
  }
  limits.set_packets_per_s(1000);
  policer_.set_limits(limits);
  read_batches(5000, true);
  EXPECT_NEAR(read_batches(5000, true), 5000, 1);
}

TEST_P(UpdatedPolicerTest, GivesAnIdleTenantOnlyTheNewBurst) {
  read_batches(10, false);
  update_limits();
  EXPECT_EQ(read_batch(3500, false), GetParam() * 4 / 10);
}

}  // namespace
}  // namespace zinnia::ingress_policer_test
