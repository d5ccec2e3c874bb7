// What changes for the functions in shards. The tests in tests/function also run on shards.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "function/forwarding_fixture.h"
#include "function/nat/nat_log.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"
#include "packet/ip_address.h"
#include "packet/reply.h"

namespace zinnia::sharded_functions_test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint32_t kShardCount = 4;
constexpr int kHostCount = 24;

PacketView parse_view(ByteVector& frame) {
  PacketView view;
  EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
  return view;
}

// Of a UDP datagram or its first fragment.
FrameSpec read_spec(ByteVector frame) {
  const PacketView view = parse_view(frame);
  EXPECT_TRUE(view.has_valid_transport_checksum());
  return {
      .source = format_ip_address({view.get_source_address(), view.get_address_size()}),
      .destination = format_ip_address({view.get_destination_address(), view.get_address_size()}),
      .source_port = view.get_source_port(),
      .destination_port = view.get_destination_port()};
}

std::string get_host(int index) { return fmt::format("10.0.0.{}", index + 1); }

ByteVector make_error(ByteVector frame) {
  return make_icmp_error(parse_view(frame), IcmpError::kTimeExceeded, ByteVector{9, 9, 9, 9});
}

class ShardedFunctionsTest : public testing::Test {
 protected:
  void configure(const std::string& text) { ASSERT_EQ(vswitch.configure(text), absl::OkStatus()); }
  // With a firewall on each side.
  void configure_nat(const std::string& settings) {
    configure(fmt::format(
        "functions {{id: 1 {0}}} functions {{id: 2 nat {{{1} {2}}}}} functions {{id: 3 {0}}}",
        "firewall {rules {action: ACTION_ALLOW}}", "pool: '203.0.113.0/29'", settings));
  }

  // Returns the only output, which must leave by `output_port`.
  ByteVector forward_frame(uint32_t port, ByteVector frame, uint32_t output_port) {
    const std::vector<SentFrame> outputs = process_frame(vswitch, port, std::move(frame));
    EXPECT_THAT(outputs, ElementsAre(testing::Key(output_port)));
    return outputs.at(0).second;
  }
  FrameSpec forward_packet(uint32_t port, const FrameSpec& spec) {
    return read_spec(forward_frame(port, build_frame(spec), 1 - port));
  }
  // Sends the fragments in reverse order.
  std::vector<SentFrame> send_fragments(uint32_t port, ByteVector frame, size_t max_size) {
    std::vector<ByteVector> fragments;
    split_datagram(parse_view(frame), max_size, 0, fragments, true);
    for (; fragments.size() > 1; fragments.pop_back()) {
      EXPECT_THAT(process_frame(vswitch, port, fragments.back()), IsEmpty());
    }
    return process_frame(vswitch, port, fragments[0]);
  }
  static std::string publish_hosts() {
    std::string settings;
    for (int index = 0; index < kHostCount; ++index) {
      settings += fmt::format(
          "static_mappings {{protocol: 'udp' inside: '{}:53' outside: '203.0.113.1:{}'}}",
          get_host(index), 100 + index);
    }
    return settings;
  }
  // Offers one packet of a new flow per millisecond from each of `host_count` hosts.
  int count_admitted_packets(int host_count, Duration duration) {
    int admitted_count = 0;
    for (const Time end = vswitch.clock + duration; vswitch.clock < end; vswitch.clock += 1ms) {
      for (int index = 0; index < host_count; ++index) {
        const FrameSpec spec{.source = get_host(index),
                             .source_port = static_cast<uint16_t>(vswitch.clock / 1ms)};
        admitted_count += vswitch.send_packet(kInside, spec) == "forwarded" ? 1 : 0;
      }
    }
    return admitted_count;
  }

  TestVSwitch vswitch{kShardCount};
};

TEST_F(ShardedFunctionsTest, AShardDropsThePacketsAndFragmentsOfOtherShards) {
  configure("functions {id: 1 meter {}}");
  for (ByteVector frame :
       {build_frame({}), build_frame({.payload_size = 16, .fragment_field = 0x2000})}) {
    const MutableBytes view = frame;
    const uint32_t owner = vswitch.pipeline.select_shard(kInside, frame);
    for (uint32_t index = 0; index < kShardCount; ++index) {
      vswitch.drops = {};
      vswitch.pipeline.get_shard(index).process_frames(kInside, {&view, 1}, 0s);
      EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_WRONG_SHARD), index == owner ? 0 : 1);
    }
  }
  EXPECT_THAT(vswitch.read_flows(), SizeIs(1));
}

TEST_F(ShardedFunctionsTest, ASubscriberGetsTheAddressThatAnUnshardedNatGivesIt) {
  const std::string config = "functions {id: 7 nat {pool: ['203.0.113.8/30', '198.51.100.7']}}";
  configure(config);
  TestVSwitch unsharded{1};
  ASSERT_EQ(unsharded.configure(config), absl::OkStatus());
  for (int index = 0; index < 100; ++index) {
    const FrameSpec spec{.source = get_host(index)};
    const FrameSpec translated = forward_packet(kInside, spec);
    EXPECT_EQ(translated.source,
              read_spec(process_frame(unsharded, kInside, build_frame(spec))[0].second).source);
    EXPECT_EQ(forward_packet(kOutside, translated.make_reply()).destination, spec.source);
  }
  int record_count = 0;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    proto::MappingLogPage page;
    vswitch.pipeline.get_shard(index).find_mapping_log("")->read_records(0, SIZE_MAX, 0s, page);
    EXPECT_GT(page.records_size(), 0);
    record_count += page.records_size();
  }
  EXPECT_EQ(record_count, 100);
  EXPECT_EQ(vswitch.pipeline.get_relayed_packet_count(), 0);
}

TEST_F(ShardedFunctionsTest, AddedPoolAddressesAreUsedAndMappingsContinue) {
  configure_nat("");
  const FrameSpec former = forward_packet(kInside, {});
  configure_nat("pool: '198.51.100.0/27'");
  EXPECT_EQ(forward_packet(kOutside, former.make_reply()).destination, "10.0.0.1");
  std::set<std::string> addresses;
  for (int index = 0; index < 200; ++index) {
    const FrameSpec translated = forward_packet(kInside, {.source = get_host(index)});
    EXPECT_EQ(forward_packet(kOutside, translated.make_reply()).destination, get_host(index));
    addresses.insert(translated.source);
  }
  EXPECT_GT(addresses.size(), 30);
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  vswitch.pipeline.read_statistics(statistics);
  EXPECT_EQ(statistics[1].counters().at("pool_ports"), 40 * 64512);
}

class ShardedHairpinTest : public ShardedFunctionsTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasFirewalls, ShardedHairpinTest, testing::Bool());

TEST_P(ShardedHairpinTest, PacketsAndErrorsPassBetweenShards) {
  GetParam() ? configure_nat("") : configure("functions {id: 1 nat {pool: '203.0.113.0/29'}}");
  const FrameSpec server = forward_packet(kInside, {.source = "10.1.0.1"});
  for (int index = 0; index < kHostCount; ++index) {
    const ByteVector request = forward_frame(kInside,
                                             build_frame({.source = get_host(index),
                                                          .destination = server.source,
                                                          .destination_port = server.source_port}),
                                             kInside);
    EXPECT_EQ(read_spec(request).destination, "10.1.0.1");
    EXPECT_THAT(read_spec(request).source, testing::StartsWith("203.0.113."));
    const FrameSpec reply =
        read_spec(forward_frame(kInside, build_frame(read_spec(request).make_reply()), kInside));
    EXPECT_EQ(reply.source, server.source);
    EXPECT_EQ(reply.destination, get_host(index));
    EXPECT_EQ(read_spec(forward_frame(kInside, make_error(request), kInside)).destination,
              get_host(index));
  }
  EXPECT_GT(vswitch.pipeline.get_relayed_packet_count(), kHostCount);
}

TEST_F(ShardedFunctionsTest, StaticMappingsOfOneAddressReachHostsInAllShards) {
  configure_nat("");
  configure_nat(publish_hosts());
  for (int index = 0; index < kHostCount; ++index) {
    const FrameSpec spec{.source = "192.0.2.1",
                         .destination = "203.0.113.1",
                         .destination_port = static_cast<uint16_t>(100 + index),
                         .payload_size = 30000};
    const std::vector<SentFrame> fragments = send_fragments(kOutside, build_frame(spec), 1500);
    ASSERT_THAT(fragments, SizeIs(21));
    const FrameSpec request = read_spec(fragments[0].second);
    EXPECT_EQ(request.destination, get_host(index));
    const ByteVector reply = forward_frame(kInside, build_frame(request.make_reply()), kOutside);
    EXPECT_EQ(read_spec(reply).source_port, spec.destination_port);
    EXPECT_EQ(read_spec(forward_frame(kOutside, make_error(reply), kInside)).destination,
              get_host(index));
  }
  // Both directions have used one entry of each function.
  EXPECT_THAT(vswitch.read_flows(), SizeIs(3 * kHostCount));
}

TEST_F(ShardedFunctionsTest, ShardsThatSendFromOneAddressUseDistinctIdentifications) {
  configure_nat(publish_hosts());
  std::set<uint16_t> identifications;
  for (int index = 0; index < 4000; ++index) {
    const FrameSpec spec{
        .source = get_host(index % kHostCount), .source_port = 53, .payload_size = 600};
    identifications.insert(load_be16(&forward_frame(kInside, build_frame(spec), kOutside)[18]));
  }
  EXPECT_EQ(identifications.size(), 4000);
}

TEST_F(ShardedFunctionsTest, AFragmentedErrorReachesTheShardOfItsFlow) {
  configure("functions {id: 1 firewall {rules {action: ACTION_ALLOW from: 'inside'}}}");
  for (int index = 0; index < kHostCount; ++index) {
    const ByteVector frame = forward_frame(
        kInside, build_frame({.source = get_host(index), .payload_size = 500}), kOutside);
    EXPECT_THAT(send_fragments(kOutside, make_error(frame), 400), SizeIs(2));
  }
  EXPECT_GT(vswitch.pipeline.get_relayed_packet_count(), 0);
}

TEST_F(ShardedFunctionsTest, APacketThatARouterTurnsBackIsPolicedInTheShardOfItsReceiver) {
  auto config = parse_message<proto::VSwitchConfig>(R"(
      ports {name: 'uplink'} ports {name: 'inside'}
      functions {id: 1 policer {per_subscriber: true from_outside {packets_per_s: 1 burst_packets: 3}}}
      functions {id: 2 router {ports {name: 'uplink'} ports {name: 'inside' addresses: '10.9.9.9/8'}}})");
  compile_routes(config);
  ASSERT_EQ(vswitch.pipeline.apply_config(config), absl::OkStatus());
  size_t delivered_count = 0;
  for (int index = 0; index < kHostCount; ++index) {
    delivered_count +=
        process_frame(vswitch, kInside,
                      build_frame({.source = get_host(index), .destination = "10.1.0.1"}))
            .size();
  }
  EXPECT_EQ(delivered_count, 3);
}

TEST_F(ShardedFunctionsTest, ATraceContinuesAtTheSibling) {
  configure_nat(publish_hosts());
  int relayed_count = 0;
  for (int index = 0; index < kHostCount; ++index) {
    const ByteVector frame = build_frame({.source = "192.0.2.1",
                                          .destination = "203.0.113.1",
                                          .destination_port = static_cast<uint16_t>(100 + index)});
    proto::TraceQuery query;
    query.add_inputs()->set_frame(frame.data(), frame.size());
    query.mutable_inputs(0)->set_port("outside");
    proto::TraceHop hop;
    ASSERT_TRUE(vswitch.pipeline.get_shard(1).trace_frame(query, 0s, hop).ok());
    if (hop.outputs(0).has_sibling_hop()) {
      ++relayed_count;
      *query.mutable_inputs(0) = hop.outputs(0);
      Pipeline& owner =
          vswitch.pipeline.get_shard(hop.outputs(0).sibling_hop().bucket() % kShardCount);
      ASSERT_TRUE(owner.trace_frame(query, 0s, hop).ok());
    }
    EXPECT_EQ(hop.stages_size(), 3);
    EXPECT_EQ(hop.outputs(0).port(), "inside");
  }
  EXPECT_GT(relayed_count, 0);
  EXPECT_THAT(vswitch.read_flows(), IsEmpty());
}

TEST_F(ShardedFunctionsTest, TheFlowAndMemoryLimitsCoverAllShards) {
  configure("limits {flows: 100} functions {id: 1 meter {idle_timeout_s: 1}}");
  EXPECT_EQ(count_admitted_packets(kHostCount, 50ms), 100);
  vswitch.advance_clock(5s);
  // One shard may use the whole limit.
  EXPECT_EQ(count_admitted_packets(1, 200ms), 100);
  // An entry has 40 bytes, and 16 in the index.
  configure("limits {memory_bytes: 5600} functions {id: 2 meter {}}");
  vswitch.pipeline.run_timers(vswitch.clock);
  EXPECT_EQ(count_admitted_packets(kHostCount, 50ms), 100);
}

TEST_F(ShardedFunctionsTest, TheLimitOfHeldPortsCoversAllShards) {
  configure("functions {id: 1 nat {pool: '203.0.113.0/29' max_held_ports: 5 timeouts {udp_s: 1}}}");
  for (int index = 0; index < kHostCount; ++index) {
    forward_packet(kInside, {.source = get_host(index)});
    vswitch.advance_clock(3s);
  }
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  vswitch.pipeline.read_statistics(statistics);
  EXPECT_EQ(statistics[0].counters().at("held_ports"), 5);
}

TEST_F(ShardedFunctionsTest, ShardsDivideARateAndOneMayUseAllOfIt) {
  for (const char* config :
       {"limits {new_flows_per_s: 500} functions {id: 1 meter {}}",
        "functions {id: 2 policer {approximate: true from_inside {packets_per_s: 500}}}",
        // A frame has 53 bytes.
        "functions {id: 3 policer {approximate: true from_inside {bits_per_s: 212000}}}"}) {
    configure(config);
    count_admitted_packets(kHostCount, 500ms);
    EXPECT_NEAR(count_admitted_packets(kHostCount, 1s), 500, 10) << config;
    for (int step = 0; step < 200; ++step) {
      vswitch.pipeline.run_timers(vswitch.clock += 100ms);
    }
    count_admitted_packets(1, 1500ms);
    EXPECT_NEAR(count_admitted_packets(1, 1s), 500, 10) << config;
  }
}

class ShardedLoadBalancerTest : public ShardedFunctionsTest {
 protected:
  void configure_backends(const std::vector<int>& hosts) {
    std::string backends;
    for (const int host : hosts) {
      backends += fmt::format("backends {{address: '10.0.0.{}'}}", host);
    }
    configure(fmt::format(
        "functions {{id: 1 load_balancer {{services {{{} {}}}}}}}",
        "protocol: 'udp' address: '192.0.2.1' port: 80 health_check {interval_s: 1}", backends));
  }

  // Answers the checks of `live_hosts`. Returns the number of checks.
  int run_checks(Duration duration, const std::set<int>& live_hosts) {
    int check_count = 0;
    for (const Time end = vswitch.clock + duration; vswitch.clock < end; vswitch.clock += 50ms) {
      for (auto& [port, frame] : copy_outputs(vswitch.pipeline.run_timers(vswitch.clock))) {
        ++check_count;
        if (live_hosts.contains(frame[33])) {
          EXPECT_THAT(process_frame(vswitch, port, make_echo_reply(parse_view(frame))), IsEmpty());
        }
      }
    }
    return check_count;
  }

  // Returns each client's backend. No client is in the shard that sends the checks.
  std::vector<int> send_requests() {
    const uint32_t checking_shard = vswitch.pipeline.select_shard(kInside, build_frame({}));
    std::vector<int> hosts;
    for (int index = 0; index < kHostCount; ++index) {
      const ByteVector frame = build_frame({.source = fmt::format("198.51.100.{}", index)});
      if (vswitch.pipeline.select_shard(kOutside, frame) != checking_shard) {
        hosts.push_back(forward_frame(kOutside, frame, kInside)[33]);
      }
    }
    return hosts;
  }
};

TEST_F(ShardedLoadBalancerTest, OneShardChecksAndAllFollowItsResults) {
  configure_backends({1, 2});
  EXPECT_EQ(run_checks(5s, {1, 2}), 10);
  EXPECT_THAT(send_requests(), testing::IsSupersetOf({1, 2}));
  run_checks(5s, {2});
  EXPECT_THAT(send_requests(), Each(2));
  run_checks(5s, {1});
  EXPECT_THAT(send_requests(), Each(1));
}

TEST_F(ShardedLoadBalancerTest, ARemovedBackendIsCheckedWhileAnotherShardHasItsFlows) {
  configure_backends({1, 2});
  run_checks(2s, {1, 2});
  const std::vector<int> hosts = send_requests();
  configure_backends({2});
  run_checks(5s, {1, 2});
  EXPECT_EQ(send_requests(), hosts);
  run_checks(6s, {2});
  EXPECT_THAT(send_requests(), Each(2));
  EXPECT_EQ(run_checks(5s, {2}), 5);
}

TEST_F(ShardedLoadBalancerTest, EveryBackendReachesItsOwnService) {
  configure_backends({1, 2, 3, 4, 5, 6});
  run_checks(2s, {1, 2, 3, 4, 5, 6});
  for (int index = 0; index < 6; ++index) {
    const FrameSpec request =
        read_spec(forward_frame(kInside, build_frame({.source = get_host(index)}), kInside));
    EXPECT_EQ(
        read_spec(forward_frame(kInside, build_frame(request.make_reply()), kInside)).destination,
        get_host(index));
  }
}

}  // namespace
}  // namespace zinnia::sharded_functions_test
