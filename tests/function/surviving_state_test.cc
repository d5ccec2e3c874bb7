// State that an update or a bucket transfer does not concern survives it.
#include <fmt/format.h>

#include "function/forwarding_fixture.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"

namespace zinnia::surviving_state_test {
namespace {

proto::VSwitchConfig make_config(bool has_router) {
  auto config = parse_message<proto::VSwitchConfig>(
      std::string("ports {name: 'inside'} ports {name: 'outside'} functions {id: 1 meter {}} ") +
      (has_router ? "functions {id: 2 router {ports {name: 'inside'} ports {name: 'outside'} "
                    "routes {prefixes: '192.0.2.0/24' port: 'outside'} "
                    "routes {prefixes: '10.0.0.0/8' port: 'inside'}}}"
                  : ""));
  compile_routes(config);
  return config;
}

TEST(SurvivingStateTest, FragmentsSurviveAddingAndRemovingARouter) {
  for (const bool had_router : {false, true}) {
    for (const uint32_t port : {0, 1}) {
      TestVSwitch vswitch;
      ASSERT_EQ(vswitch.pipeline.apply_config(make_config(had_router)), absl::OkStatus());
      FrameSpec spec{.payload_size = 1000};
      if (port == 1) {
        std::swap(spec.source, spec.destination);
      }
      ByteVector datagram = build_frame(spec);
      PacketView view;
      ASSERT_EQ(view.parse_frame(datagram), ParseResult::kOk);
      std::vector<ByteVector> fragments;
      split_datagram(view, 600, 7, fragments, true);
      ASSERT_EQ(fragments.size(), 2);
      EXPECT_TRUE(process_frame(vswitch, port, fragments[0]).empty());
      ASSERT_EQ(vswitch.pipeline.apply_config(make_config(!had_router)), absl::OkStatus());
      EXPECT_EQ(process_frame(vswitch, port, fragments[1]).size(), 2);
    }
  }
}

TEST(SurvivingStateTest, ARemovedBackendIsCheckedAfterASplit) {
  HeapPageAllocator allocator;
  StateStore store(allocator);
  DropCounters drops;
  PipelineGroup group(store, drops, 3);
  const auto apply_backend = [&](std::string_view address) {
    return group.apply_config(parse_message<proto::VSwitchConfig>(fmt::format(
        "ports {{name: 'outside'}} ports {{name: 'inside'}} functions {{id: 1 load_balancer {{"
        "services {{protocol: 'udp' address: '192.0.2.1' port: 80 backends {{address: '{}'}} "
        "health_check {{interval_s: 1}}}}}}}}",
        address)));
  };
  Time clock = 0s;
  // Returns the number of health checks of 10.0.0.1.
  const auto run_timers = [&](Duration duration) {
    size_t check_count = 0;
    for (const Time end = clock + duration; clock < end; clock += 100ms) {
      check_count += std::ranges::count_if(
          group.run_timers(clock), [](const auto& output) { return output.frame[33] == 1; });
    }
    return check_count;
  };
  const auto make_request = [](int host) {
    return build_frame({.source = fmt::format("198.51.100.{}", host)});
  };
  ASSERT_EQ(apply_backend("10.0.0.1"), absl::OkStatus());
  run_timers(1s);
  const uint32_t checking_shard =
      group.select_shard(kOutside, build_frame({.source = "192.0.2.1"}));
  const uint32_t flow_shard = (checking_shard + 1) % 3;
  const uint32_t target_shard = (checking_shard + 2) % 3;
  int host = 1;
  while (group.select_shard(kOutside, make_request(host)) != flow_shard) {
    ++host;
  }
  ByteVector request = make_request(host);
  const MutableBytes frame = request;
  ASSERT_EQ(group.process_frames(kOutside, {&frame, 1}, clock).size(), 1);
  ASSERT_EQ(apply_backend("10.0.0.2"), absl::OkStatus());
  ASSERT_GT(run_timers(2s), 0);
  // The target runs its timers between the steps of the copy.
  group.start_transfer(checking_shard, target_shard, ~BucketSet(1));
  while (group.advance_transfer(1)) {
    run_timers(100ms);
  }
  ASSERT_EQ(group.select_shard(kOutside, build_frame({.source = "192.0.2.1"})), target_shard);
  EXPECT_GT(run_timers(2s), 0);
}

TEST(SurvivingStateTest, ShardsAndVersionsShareTheCompiledFunctionsThatAreEqual) {
  auto config = parse_message<proto::VSwitchConfig>(R"(
      functions {id: 1 firewall {}}
      functions {id: 2 load_balancer {services {
          protocol: 'udp' address: '192.0.2.1' port: 80 backends {address: '10.0.0.1'}}}}
      shard {vswitch_id: 1})");
  ASSERT_FALSE(derive_steering(config.functions(), 2, *config.mutable_shard()->mutable_steering()));
  FunctionCache cache;
  const ConfigPointer first_shard = compile_config(config, &cache).value();
  config.mutable_shard()->set_index(1);
  EXPECT_EQ(compile_config(config, &cache).value()->functions, first_shard->functions);
  config.mutable_functions(1)->mutable_load_balancer()->mutable_services(0)->set_port(81);
  const ConfigPointer updated = compile_config(config, &cache).value();
  EXPECT_EQ(updated->functions[0], first_shard->functions[0]);
  EXPECT_NE(updated->functions[1], first_shard->functions[1]);
}

}  // namespace
}  // namespace zinnia::surviving_state_test
