// A shard loses its state in or after a split or a merge.

#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation::transfer_state_loss_test {
namespace {

// The index of the shard, whether it is a merge, and whether an outdated backup remains.
class TransferStateLoss : public ::testing::TestWithParam<std::tuple<int, bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(Ends, TransferStateLoss,
                         ::testing::Combine(::testing::Values(0, 1), ::testing::Bool(),
                                            ::testing::Bool()));

void request_shards(Scenario& scenario, uint32_t shard_count) {
  scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", shard_count));
}

TEST_P(TransferStateLoss, LeavesNoOtherForeignFlowsThanThoseOfAnOutdatedLog) {
  const auto [shard_index, is_merge, has_outdated_backup] = GetParam();
  uint64_t state_loss_count = 0;
  for (Duration delay = 23ms; delay < 64ms; delay += 8ms) {
    SCOPED_TRACE(fmt::format("the crash is {} ms after the request", delay / 1ms));
    Scenario scenario(
        {.edit_spec = [](proto::SliceSpec& spec) { allow_resharding(*spec.mutable_vswitches(0)); },
         .host_sites = std::vector<size_t>(12),
         .profile = {.has_parallel_routes = true, .has_transfers = true}});
    request_shards(scenario, is_merge ? 3 : 2);
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.run_for(100ms);
    Switches members = scenario.cluster.views.list_members(scenario.get_vswitch_view(shard_index));
    if (has_outdated_backup) {
      scenario.isolate_processes({members.back()}, delay);
      members.pop_back();
    }
    scenario.start_traffic(200us);
    request_shards(scenario, is_merge ? 1 : 4);
    scenario.run_for(delay);
    scenario.crash_processes({members.begin(), members.end()}, 100ms);
    scenario.run_for(600ms);
    scenario.start_traffic(5ms);
    scenario.run_for(1s);
    request_shards(scenario, 1);
    scenario.run_for(1s);
    request_shards(scenario, 3);
    scenario.run_for(1s);
    scenario.expect_no_violation();
    state_loss_count += scenario.get_counter("state_losses.after_double_fault");
  }
  EXPECT_GT(state_loss_count, 0);
}

// The NAT's quarantine outlasts the run.
TEST(MergeAfterAStateLoss, ProceedsDuringAQuarantine) {
  Scenario scenario(
      {.edit_spec =
           [](proto::SliceSpec& spec) {
             proto::VSwitchSpec& vswitch = *spec.mutable_vswitches(0);
             vswitch.mutable_functions()->DeleteSubrange(3, vswitch.functions_size() - 3);
             add_function(
                 vswitch,
                 "nat { pool: '203.0.113.0/30' separate_vlans: true timeouts { udp_s: 86400 } }");
             allow_resharding(vswitch);
           },
       .host_sites = std::vector<size_t>(12),
       .profile = {.has_parallel_routes = true, .has_transfers = true}});
  request_shards(scenario, 2);
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.run_for(100ms);
  const Switches members = scenario.cluster.views.list_members(scenario.get_vswitch_view(1));
  scenario.crash_processes({members.begin(), members.end()}, 100ms);
  scenario.run_for(2s);
  ASSERT_EQ(scenario.get_counter("state_losses.after_double_fault"), 1);
  proto::SliceSpec& spec = scenario.cluster.slices[0].spec;
  spec.mutable_vswitches(0)->clear_sharding();
  apply_defaults(spec);
  scenario.cluster.slices[0].submitted_specs[1] = {spec.SerializeAsString()};
  scenario.cluster.controllers[0]->submit_request(
      ApplySliceRequest{spec},
      [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
  scenario.run_for(1s);
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
}

// FN-711
TEST(OutdatedShardLog, LosesTheEntriesOfItsFormerBuckets) {
  uint64_t state_loss_count = 0;
  for (Duration delay = 143ms; delay < 350ms; delay += 15ms) {
    SCOPED_TRACE(fmt::format("the crash is {} ms after the request", delay / 1ms));
    Scenario scenario(
        {.edit_spec = [](proto::SliceSpec& spec) { allow_resharding(*spec.mutable_vswitches(0)); },
         .host_sites = std::vector<size_t>(12),
         .profile = {.has_parallel_routes = true, .has_transfers = true}});
    request_shards(scenario, 2);
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.run_for(100ms);
    const Switches members = scenario.cluster.views.list_members(scenario.get_vswitch_view(0));
    scenario.isolate_processes({members.back()}, delay);
    request_shards(scenario, 4);
    scenario.run_for(delay);
    scenario.crash_processes({members.begin(), members.end() - 1}, 100ms);
    scenario.run_for(1500ms);
    const uint64_t former_count = scenario.get_counter("shard_entries_of_outdated_logs");
    scenario.run_for(500ms);
    EXPECT_EQ(scenario.get_counter("shard_entries_of_outdated_logs"), former_count);
    scenario.expect_no_violation();
    state_loss_count += scenario.get_counter("state_losses.after_double_fault");
  }
  EXPECT_GT(state_loss_count, 0);
}

}  // namespace
}  // namespace zinnia::simulation::transfer_state_loss_test
