// MOV-1604: the packets that wait for repairs on a long path must not overflow the ingress queue.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::lossy_long_path_test {
namespace {

// As scenarios/lossy-long-path.yaml, with more loss for a shorter time.
TEST(LossyLongPath, LosesNothingWithinTheContractedRate) {
  Scenario scenario(
      {.edit_spec =
           [](proto::SliceSpec& spec) { spec.mutable_limits()->set_bits_per_s(100'000'000); },
       .gateway_sites = {1, 1},
       .profile = {.wan_delay = 75ms, .max_flow_count = 10}});
  scenario.start_traffic(125us, 1400);
  scenario.run_for(8s);
  scenario.environment.profile.loss_probability = 0.025;
  scenario.run_for(10s);
  scenario.expect_no_loss(1100ms);
}

}  // namespace
}  // namespace zinnia::simulation::lossy_long_path_test
