#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "traffic/client.h"
#include "traffic/pacer.h"
#include "traffic/profile.h"
#include "traffic/sampler.h"

namespace zinnia::traffic::schedule_test {
namespace {

proto::TrafficProfile parse_profile(const std::string& text) {
  proto::TrafficProfile profile;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &profile));
  apply_profile_defaults(profile);
  return profile;
}

int count_events_until(Pacer& pacer, Time end) {
  int count = 0;
  for (; pacer.get_next_time() < end; pacer.advance_schedule()) {
    ++count;
  }
  return count;
}

// The shares of the flows, largest first.
std::vector<double> measure_shares(const proto::TrafficProfile& profile) {
  constexpr int kDrawCount = 1000000;
  const FlowSampler sampler(profile);
  Random random(1);
  std::vector<double> shares(profile.persistent_flows());
  for (int count = 0; count < kDrawCount; ++count) {
    shares.at(sampler.draw_flow(random)) += 1.0 / kDrawCount;
  }
  std::ranges::sort(shares, std::greater());
  return shares;
}

TEST(PacerTest, FollowsBurstsAndRateChanges) {
  const proto::TrafficProfile profile = parse_profile(R"(
      bursts {period_s: 0.5 duration_s: 0.1 factor: 10}
      rate_changes {at_s: 1 factor: 0} rate_changes {at_s: 2 factor: 2}
      rate_changes {at_s: 3 factor: 0})");
  Pacer pacer;
  pacer.start_schedule(5s, 1000, 0.5, &profile, 5s);
  EXPECT_EQ(count_events_until(pacer, 5100ms), 1000);
  EXPECT_EQ(count_events_until(pacer, 5500ms), 400);
  EXPECT_EQ(count_events_until(pacer, 7s), 1400);
  EXPECT_EQ(count_events_until(pacer, kNever), 5600);
}

TEST(PacerTest, ZeroRateSchedulesNothing) {
  Pacer pacer;
  pacer.start_schedule(1s, 0, 0);
  EXPECT_EQ(pacer.get_next_time(), kNever);
}

TEST(SweepTest, DoesNotCatchUpAfterAStall) {
  proto::TenantTraffic tenant;
  tenant.add_paths();
  *tenant.mutable_profile() =
      parse_profile("persistent_flows: 10000 warm_up_window: 10000 setup_packets_per_s: 2000");
  Connection connection({resolve_attachment("unix:/unused").value()}, -1, 0);
  Client client(PathPlan(tenant, 0), 1, connection);
  client.start_sweep(0s);
  while (client.get_next_send_time() <= 8s) {
    client.send_due_packets(8s);
  }
  Progress progress;
  client.add_progress(progress);
  // The client opens 1,000 flows per second.
  EXPECT_EQ(progress.sent, 101);
}

TEST(FlowSamplerTest, ApproximatesZipf) {
  const std::vector<double> shares =
      measure_shares(parse_profile("persistent_flows: 10000 zipf_exponent: 1"));
  for (const size_t index : {0, 1, 9, 99}) {
    EXPECT_NEAR(shares[index] / compute_zipf_share(index, 10000, 1), 1, 0.1) << index;
  }
}

TEST(FlowSamplerTest, GivesHeavyFlowsTheirShare) {
  const std::vector<double> shares =
      measure_shares(parse_profile("persistent_flows: 100 heavy_flows: 2 heavy_flow_share: 0.5"));
  EXPECT_NEAR(shares[1], 0.255, 0.005);
  EXPECT_NEAR(shares[2], 0.005, 0.001);
  EXPECT_NEAR(shares[99], 0.005, 0.001);
}

TEST(SizeSamplerTest, DefaultsToImix) {
  const SizeSampler sampler(parse_profile(""));
  Random random(1);
  std::map<uint32_t, int> counts;
  for (int count = 0; count < 120000; ++count) {
    ++counts[sampler.draw_size(random)];
  }
  EXPECT_NEAR(counts[64], 70000, 1000);
  EXPECT_NEAR(counts[594], 40000, 1000);
  EXPECT_NEAR(counts[1518], 10000, 1000);
}

}  // namespace
}  // namespace zinnia::traffic::schedule_test
