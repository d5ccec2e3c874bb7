// The record headers of small frames must not shorten the ingress queue.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::small_frame_backlog_test {
namespace {

// The parameter is the contracted rate. At the lower one, the retention limit is kMinRetention.
class SmallFrameBacklog : public ::testing::TestWithParam<uint64_t> {};

TEST_P(SmallFrameBacklog, LastsHalfASecond) {
  constexpr uint64_t kFrameSize = 100;
  const uint64_t frames_per_s = GetParam() / 8 / kFrameSize;
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) {
    spec.mutable_limits()->set_bits_per_s(GetParam());
    spec.mutable_limits()->set_packets_per_s(200'000);
  }});
  scenario.start_traffic(Duration(1s) / frames_per_s, kFrameSize);
  scenario.run_for(100ms);
  SimulatedSwitch& gateway = scenario.get_gateway(0);
  scenario.cut_paths({&gateway}, scenario.list_hosts({0, 1, 2, 3, 4, 5}), 600ms);
  scenario.run_for(550ms);
  const uint64_t frame_count =
      gateway.peak_queue_sizes[scenario.cluster.slices[0].get_attachment_id(0)] /
      (kFrameSize + kRecordHeaderSize);
  EXPECT_GE(frame_count, frames_per_s / 2);
  // The peak includes committed frames that the primary has not freed.
  EXPECT_LT(frame_count, frames_per_s * 51 / 100);
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Rates, SmallFrameBacklog, ::testing::Values(66'400'000, 80'000'000));

}  // namespace
}  // namespace zinnia::simulation::small_frame_backlog_test
