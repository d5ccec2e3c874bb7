// Sharded vswitches with a NAT whose static mappings pass packets between the shards.

#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation::shard_test {
namespace {

// The last vswitch has the NAT.
ScenarioOptions create_options(const std::vector<uint32_t>& shard_counts, uint64_t flow_limit = 0) {
  const auto edit_spec = [=](proto::SliceSpec& spec) {
    for (int index = 0; index < spec.vswitches_size(); ++index) {
      if (shard_counts[index] > 1) {
        set_shard_count(*spec.mutable_vswitches(index), shard_counts[index]);
      }
    }
    proto::VSwitchSpec& edge = *spec.mutable_vswitches()->rbegin();
    edge.mutable_functions()->DeleteSubrange(3, edge.functions_size() - 3);
    add_function(edge, "nat { pool: '203.0.113.0/28' timeouts { udp_s: 86400 } }");
    add_static_mappings(*edge.mutable_functions(3)->mutable_nat());
    spec.mutable_limits()->set_flows(flow_limit);
  };
  return {.chain = {.vswitch_count = shard_counts.size()},
          .edit_spec = edit_spec,
          .host_sites = std::vector<size_t>(8),
          .profile = {.has_parallel_routes = true}};
}

proto::EndpointStatistics read_statistics(Scenario& scenario, const proto::VSwitchView& shard) {
  return scenario.cluster.get_switch(shard.primary())
      .read_statistics(scenario.get_slice_view().id(), shard.id());
}

uint64_t count_flows(Scenario& scenario) {
  uint64_t flow_count = 0;
  for (const proto::VSwitchView& shard : scenario.get_slice_view().vswitches()) {
    flow_count += read_statistics(scenario, shard).functions(0).flow_count();
  }
  return flow_count;
}

void crash_primary(Scenario& scenario, int shard_index) {
  scenario.crash_processes(
      {&scenario.cluster.get_switch(scenario.get_vswitch_view(shard_index).primary())}, 1s);
}

class ShardedChain : public ::testing::TestWithParam<std::vector<uint32_t>> {};

TEST_P(ShardedChain, LosesNothingInAMoveAndAFailoverWithoutControllers) {
  Scenario scenario(create_options(GetParam()));
  const int last_index = scenario.get_slice_view().vswitches_size() - 1;
  scenario.start_traffic(200us);
  scenario.request_move({7}, std::nullopt);
  EXPECT_TRUE(scenario.wait_for_move());
  EXPECT_TRUE(scenario.run_until(
      [&] {
        return std::ranges::all_of(scenario.get_slice_view().vswitches(), [&](const auto& shard) {
          return shard.primary() == scenario.get_host(7).name && shard.active_move_id() == 0;
        });
      },
      5s));
  scenario.isolate_controllers(500ms);
  crash_primary(scenario, last_index);
  scenario.run_for(300ms);
  scenario.expect_no_loss(100ms);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, ShardedChain,
                         ::testing::ValuesIn(std::vector<std::vector<uint32_t>>{
                             {4}, {16}, {1, 4}, {4, 1}, {3, 4}}));

TEST(Shards, TheFlowLimitHoldsForAllShardsAndThroughAFailover) {
  constexpr uint64_t kFlowLimit = 400;
  Scenario scenario(create_options({4}, kFlowLimit));
  // One new flow in 2 ms, so at most 15 in the 30 ms for which a report can be outdated.
  scenario.start_traffic(1ms);
  scenario.run_for(1s);
  const uint64_t flow_count = count_flows(scenario);
  EXPECT_GE(flow_count, kFlowLimit);
  EXPECT_LE(flow_count, kFlowLimit + 15);
  crash_primary(scenario, 1);
  scenario.run_for(900ms);
  EXPECT_EQ(count_flows(scenario), flow_count);
}

TEST(Shards, AShardServesMovesAndFailsOverWhileItsSiblingIsUnavailable) {
  ScenarioOptions options = create_options({2});
  options.host_sites.resize(9);
  Scenario scenario(options);
  scenario.request_move({3, 4, 5}, 1);
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.start_traffic(1ms);
  scenario.isolate_processes(scenario.list_hosts({3, 4, 5}), 6s);
  scenario.run_for(3s);
  scenario.request_move({6, 7, 8}, 0);
  EXPECT_TRUE(scenario.run_until(
      [&] { return scenario.get_vswitch_view(0).primary() == scenario.get_host(6).name; }, 1s));
  scenario.run_for(200ms);
  crash_primary(scenario, 0);
  scenario.run_for(500ms);
  EXPECT_GT(read_statistics(scenario, scenario.get_vswitch_view(0)).packets_out(), 100);
  scenario.expect_no_loss(7s);
}

TEST(Shards, AShardThatLosesBothBackupsResumesAfterOneCopy) {
  Scenario scenario(create_options({2}));
  scenario.start_traffic(2ms);
  scenario.run_for(100ms);
  const Switches members = scenario.cluster.views.list_members(scenario.get_vswitch_view(1));
  scenario.isolate_processes({members[1]}, 5s);
  scenario.isolate_processes({members[2]}, 5s);
  scenario.run_for(4s);
  scenario.expect_no_loss(1s);
}

// Host 7 is in a remote site.
ScenarioOptions create_relink_options() {
  ScenarioOptions options = create_options({4});
  // Every flow has a static mapping and passes no firewall, so it needs no state.
  options.profile.max_flow_count = 24;
  options.edit_spec = [edit_spec = options.edit_spec](proto::SliceSpec& spec) {
    edit_spec(spec);
    spec.mutable_vswitches(0)->mutable_functions()->DeleteSubrange(0, 3);
  };
  options.host_sites.back() = 1;
  return options;
}

// With `keeps_vswitch`, the former vswitch stays, behind the new one.
void expect_lossless_relink(Scenario& scenario, bool keeps_vswitch) {
  scenario.start_traffic(20us);
  scenario.run_for(10ms);
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  spec.mutable_links(0)->set_to("next.inside");
  if (keeps_vswitch) {
    add_function(*spec.add_vswitches(), "meter {}");
    spec.add_links()->set_to("v0.inside");
  }
  spec.mutable_vswitches()->rbegin()->set_name("next");
  spec.mutable_links()->rbegin()->set_from("next.outside");
  apply_defaults(spec);
  scenario.cluster.slices[0].submitted_specs[1] = {spec.SerializeAsString()};
  std::optional<absl::Status> status;
  scenario.cluster.controllers[0]->submit_request(
      ApplySliceRequest{spec}, [&](const ApiResponse& response) { status = response.status; });
  ASSERT_TRUE(scenario.run_until([&] { return status.has_value(); }, 2s));
  EXPECT_EQ(status, absl::OkStatus());
  scenario.run_for(50ms);
  scenario.stop_traffic();
  scenario.run_for(500ms);
  const Tenant& tenant = scenario.tenants[0].tenant;
  EXPECT_EQ(scenario.get_counter("packets.delivered"),
            tenant.get_packets(0).size() + tenant.get_packets(1).size());
}

class ShardReplacement : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(KeepsVSwitch, ShardReplacement, ::testing::Bool());

TEST_P(ShardReplacement, DeliversThePacketsBetweenTheShards) {
  Scenario scenario(create_relink_options());
  // It owns the outside address.
  scenario.request_move({7}, 1);
  ASSERT_TRUE(scenario.wait_for_move());
  expect_lossless_relink(scenario, GetParam());
}

TEST_P(ShardReplacement, DeliversThePacketsForAShardThatAppliesTheUpdateLate) {
  Scenario scenario(create_relink_options());
  // A primary applies a configuration once its backups have compiled it.
  scenario.request_move({5, 6, 7}, 2);
  ASSERT_TRUE(scenario.wait_for_move());
  expect_lossless_relink(scenario, GetParam());
}

TEST(Shards, IdleShardsAppendNoRecords) {
  Scenario scenario(create_options({4}));
  const auto sum_log_positions = [&] {
    uint64_t sum = 0;
    for (const proto::VSwitchView& shard : scenario.get_slice_view().vswitches()) {
      proto::Query query;
      query.mutable_mapping_log()->set_vswitch_id(shard.id());
      sum += scenario.cluster.get_switch(shard.primary()).answer_query(query).log_position();
    }
    return sum;
  };
  scenario.run_for(4s);
  const uint64_t position_sum = sum_log_positions();
  EXPECT_GT(position_sum, 0);
  scenario.run_for(3s);
  EXPECT_EQ(sum_log_positions(), position_sum);
}

}  // namespace
}  // namespace zinnia::simulation::shard_test
