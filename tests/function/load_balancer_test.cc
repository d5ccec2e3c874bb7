#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "function/forwarding_fixture.h"
#include "function/load_balancer/backend_pool.h"
#include "function/validation.h"
#include "packet/ip_address.h"

namespace zinnia::load_balancer_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kTwoBackends =
    "backends {address: '10.0.0.1'} backends {address: '10.0.0.2'} ";

std::string make_service(std::string_view settings, int port = 80) {
  return fmt::format("services {{protocol: 'udp' address: '192.0.2.1' port: {} {}}} ", port,
                     settings);
}

class LoadBalancerTest : public testing::Test {
 protected:
  void configure(const std::string& settings, const std::string& limits = "") {
    ASSERT_TRUE(
        vswitch_
            .configure(fmt::format("limits {{{}}} {} functions {{id: 1 load_balancer {{{}}}}}",
                                   limits, inner_functions_, settings))
            .ok());
    advance_clock(0s);
  }

  // Runs the timers, and answers the ICMP checks of `live_hosts_`.
  void advance_clock(Duration duration) {
    const Time end = vswitch_.clock + duration;
    while (vswitch_.pipeline.get_next_timer(vswitch_.clock) <= end) {
      vswitch_.clock = vswitch_.pipeline.get_next_timer(vswitch_.clock);
      for (auto& [port, frame] : copy_outputs(vswitch_.pipeline.run_timers(vswitch_.clock))) {
        if (live_hosts_.contains(frame[33])) {
          std::swap_ranges(&frame[26], &frame[30], &frame[30]);
          store<uint32_t>(&frame[34], 0);
          store_be16(&frame[36], compute_reference_checksum(Bytes(frame).subspan(34)));
          EXPECT_TRUE(process_frame(vswitch_, port, frame).empty());
        }
      }
    }
    vswitch_.clock = end;
  }

  static FrameSpec make_request(uint16_t port) {
    return {.source = "198.51.100.1", .source_port = port};
  }

  // Returns the last byte of each flow's backend address, or 0 if the packet reached none.
  std::vector<int> send_flows(uint16_t first_port, int count) {
    std::vector<int> hosts;
    for (int index = 0; index < count; ++index) {
      const auto outputs =
          process_frame(vswitch_, kOutside, build_frame(make_request(first_port + index)));
      hosts.push_back(!outputs.empty() && outputs[0].first == kInside ? outputs[0].second[33] : 0);
    }
    return hosts;
  }

  std::set<int> find_used_hosts(uint16_t first_port) {
    const std::vector<int> hosts = send_flows(first_port, 100);
    return {hosts.begin(), hosts.end()};
  }

  proto::BackendStatistics get_backend(int host) const {
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    vswitch_.pipeline.read_statistics(statistics);
    const auto& backends = statistics.rbegin()->backends();
    const auto backend = std::ranges::find(backends, fmt::format("10.0.0.{}:80", host),
                                           &proto::BackendStatistics::address);
    return backend == backends.end() ? proto::BackendStatistics() : *backend;
  }

  TestVSwitch vswitch_;
  // Between the load balancer and the backends.
  std::string inner_functions_;
  std::set<int> live_hosts_ = {1, 2};
};

TEST_F(LoadBalancerTest, WeightsApplyBeforeAndAfterTheFirstTimer) {
  ASSERT_TRUE(
      vswitch_
          .configure(fmt::format(
              "functions {{id: 1 load_balancer {{{}}}}}",
              make_service(
                  "backends {address: '10.0.0.1'} backends {address: '10.0.0.2' weight: 3}")))
          .ok());
  EXPECT_NEAR(std::ranges::count(send_flows(1, 20000), 2), 15000, 300);
  advance_clock(0s);
  EXPECT_NEAR(std::ranges::count(send_flows(30000, 20000), 2), 15000, 300);
}

TEST_F(LoadBalancerTest, RemovingABackendChangesTheChoiceForFewOtherNewFlows) {
  std::string backends;
  for (int host = 1; host < 20; ++host) {
    backends += fmt::format("backends {{address: '10.0.0.{}'}} ", host);
  }
  configure(make_service("backends {address: '10.0.0.20'} " + backends));
  const std::vector<int> before = send_flows(1, 10000);
  advance_clock(200s);
  ASSERT_TRUE(vswitch_.read_flows().empty());
  configure(make_service(backends));
  const std::vector<int> after = send_flows(1, 10000);
  int changed_count = 0;
  for (size_t index = 0; index < before.size(); ++index) {
    changed_count += before[index] != 20 && before[index] != after[index] ? 1 : 0;
  }
  EXPECT_LT(changed_count, 200);
}

TEST_F(LoadBalancerTest, HealthFollowsRiseAndFall) {
  configure(
      make_service(fmt::format("{} health_check {{interval_s: 1 rise: 2 fall: 3}}", kTwoBackends)));
  EXPECT_THAT(find_used_hosts(1000), ElementsAre(1, 2));
  live_hosts_ = {2};
  advance_clock(3500ms);
  EXPECT_THAT(find_used_hosts(1000), ElementsAre(1, 2));
  advance_clock(1s);
  EXPECT_EQ(get_backend(1).health(), "unhealthy");
  EXPECT_EQ(get_backend(1).flow_count(), 0);
  EXPECT_THAT(find_used_hosts(1000), ElementsAre(2));
  live_hosts_ = {1, 2};
  advance_clock(1s);
  EXPECT_THAT(find_used_hosts(2000), ElementsAre(2));
  advance_clock(1s);
  EXPECT_THAT(find_used_hosts(3000), ElementsAre(1, 2));
  EXPECT_THAT(find_used_hosts(1000), ElementsAre(2));
}

TEST_F(LoadBalancerTest, WhenAllAreDownFlowsStayUnlessThePolicyRejects) {
  const std::string settings = fmt::format("{} health_check {{}} ", kTwoBackends);
  configure(make_service(settings));
  const std::vector<int> pinned = send_flows(1000, 100);
  live_hosts_ = {};
  advance_clock(20s);
  EXPECT_THAT(find_used_hosts(2000), ElementsAre(1, 2));
  live_hosts_ = {1, 2};
  advance_clock(20s);
  EXPECT_EQ(get_backend(1).flow_count() + get_backend(2).flow_count(), 200);
  EXPECT_EQ(send_flows(1000, 100), pinned);

  live_hosts_ = {};
  configure(make_service(settings + "when_all_down: ALL_DOWN_POLICY_REJECT"));
  advance_clock(20s);
  const auto outputs = process_frame(vswitch_, kOutside, build_frame(make_request(1000)));
  ASSERT_EQ(outputs.size(), 1);
  EXPECT_EQ(outputs[0].first, kOutside);
  EXPECT_EQ(load_be16(&outputs[0].second[34]), 0x0303);
  EXPECT_EQ(vswitch_.drops.get_count(proto::DROP_REASON_NO_BACKEND), 1);
}

TEST_F(LoadBalancerTest, ARemovedBackendKeepsItsFlowsWhileItPassesChecks) {
  configure(make_service(fmt::format("{} health_check {{}}", kTwoBackends)));
  const std::vector<int> pinned = send_flows(1000, 100);
  configure(make_service("backends {address: '10.0.0.2'} health_check {}"));
  for (int step = 0; step < 3; ++step) {
    advance_clock(20s);
    EXPECT_EQ(send_flows(1000, 100), pinned);
  }
  live_hosts_ = {2};
  advance_clock(9s);
  EXPECT_THAT(find_used_hosts(1000), ElementsAre(2));
}

TEST_F(LoadBalancerTest, WithoutChecksARemovedBackendKeepsUdpFlowsWhileItReplies) {
  configure(make_service("backends {address: '10.0.0.1'}"));
  send_flows(1000, 1);
  configure(make_service("backends {address: '10.0.0.2'}"));
  for (int step = 0; step < 3; ++step) {
    EXPECT_THAT(send_flows(1000, 1), ElementsAre(1));
    process_frame(
        vswitch_, kInside,
        build_frame({.destination = "198.51.100.1", .source_port = 80, .destination_port = 1000}));
    advance_clock(20s);
  }
  for (const int expected_host : {1, 1, 2}) {
    EXPECT_THAT(send_flows(1000, 1), ElementsAre(expected_host));
    advance_clock(6s);
  }
}

TEST_F(LoadBalancerTest, AtAFullTableOnlyConflictingDirectPacketsAreDropped) {
  configure(make_service("backends {address: '10.0.0.1'}"), "flows: 1");
  send_flows(1000, 1);
  FrameSpec direct{.source = "198.51.100.1", .destination = "10.0.0.1"};
  EXPECT_EQ(vswitch_.send_packet(kOutside, direct), "table_full");
  direct.source_port = 1001;
  EXPECT_EQ(vswitch_.send_packet(kOutside, direct), "forwarded");
  EXPECT_EQ(vswitch_.send_packet(kInside, direct.make_reply()), "forwarded");
}

TEST_F(LoadBalancerTest, FlowCountsFollowRefreshAndExpiry) {
  configure(make_service("backends {address: '10.0.0.1'}"));
  send_flows(1000, 100);
  advance_clock(100s);
  send_flows(1000, 30);
  EXPECT_EQ(get_backend(1).flow_count(), 100);
  advance_clock(40s);
  EXPECT_EQ(get_backend(1).flow_count(), 30);
  advance_clock(100s);
  EXPECT_EQ(get_backend(1).flow_count(), 0);
  EXPECT_EQ(get_backend(1).packets(), 130);
  EXPECT_EQ(vswitch_.store.get_entry_count(), 1);
}

TEST_F(LoadBalancerTest, OneClientPortReachesOneBackendThroughTwoServices) {
  const std::string backend = "backends {address: '10.0.0.1' port: 80}";
  configure(make_service(backend) + make_service(backend, 81));
  std::map<uint16_t, FrameSpec> requests;
  for (const uint16_t port : {80, 81}) {
    FrameSpec request = make_request(1000);
    request.destination_port = port;
    requests[load_be16(&process_frame(vswitch_, kOutside, build_frame(request)).at(0).second[34])] =
        request;
  }
  ASSERT_EQ(requests.size(), 2);
  for (const auto& [port, request] : requests) {
    const FrameSpec reply{
        .destination = request.source, .source_port = 80, .destination_port = port};
    EXPECT_THAT(process_frame(vswitch_, kInside, build_frame(reply)),
                ElementsAre(SentFrame(kOutside, build_frame(request.make_reply()))));
  }
}

TEST_F(LoadBalancerTest, AFullTableKeepsItsFlowsAndOtherTrafficPasses) {
  configure(make_service("backends {address: '10.0.0.1'}"), "flows: 2");
  EXPECT_THAT(send_flows(1000, 3), ElementsAre(1, 1, 0));
  EXPECT_THAT(send_flows(1000, 3), ElementsAre(1, 1, 0));
  EXPECT_EQ(vswitch_.drops.get_count(proto::DROP_REASON_TABLE_FULL), 2);
  EXPECT_EQ(vswitch_.send_packet(kInside, {.destination = "203.0.113.1"}), "forwarded");
}

// A snapshot from a faulty primary can hold one key in two slots.
TEST_F(LoadBalancerTest, DuplicateBackendRecordsAreRemoved) {
  BackendPool::Records records(vswitch_.store, {1, kFirstAuxiliaryTableIndex});
  const uint64_t backend_id = 7;
  for (int copy = 0; copy < 3; ++copy) {
    records.insert_entry(backend_id, records.compute_hash(backend_id),
                         {.packet_count = 1, .drain_timeout = get_tick(1h)}, kNoDeadline);
  }
  configure(make_service(kTwoBackends));
  vswitch_.advance_clock(1s);
  // Two configured backends and one that drains.
  EXPECT_EQ(records.get_entry_count(), 3);
}

TEST_F(LoadBalancerTest, TheNewFlowRateDoesNotApplyToHealthChecks) {
  inner_functions_ = "functions {id: 2 meter {}}";
  configure(make_service(fmt::format("{} health_check {{}}", kTwoBackends)), "new_flows_per_s: 10");
  advance_clock(1s);
  live_hosts_ = {2};
  for (uint16_t port = 1; port < 2000; ++port) {
    process_frame(vswitch_, kInside,
                  build_frame({.destination = "203.0.113.1", .source_port = port}));
    advance_clock(10ms);
  }
  EXPECT_EQ(get_backend(1).health(), "unhealthy");
  EXPECT_EQ(get_backend(2).health(), "healthy");
}

TEST_F(LoadBalancerTest, ACheckThatAFullTableRefusesDoesNotFail) {
  inner_functions_ = "functions {id: 2 meter {}}";
  configure(make_service(fmt::format("{} health_check {{}} when_all_down: ALL_DOWN_POLICY_REJECT",
                                     kTwoBackends)),
            "flows: 12");
  const std::vector<int> pinned = send_flows(1000, 10);
  advance_clock(20s);
  EXPECT_GT(vswitch_.drops.get_count(proto::DROP_REASON_TABLE_FULL), 0);
  EXPECT_EQ(send_flows(1000, 10), pinned);
}

TEST_F(LoadBalancerTest, ARemovedBackendFollowsTheDrainTimeoutOfItsService) {
  configure(make_service("backends {address: '10.0.0.1'} drain_timeout_s: 1"));
  send_flows(1000, 1);
  configure(make_service("backends {address: '10.0.0.2'} drain_timeout_s: 600"));
  advance_clock(5s);
  EXPECT_THAT(send_flows(1000, 1), ElementsAre(1));
  configure(make_service("backends {address: '10.0.0.2'} drain_timeout_s: 2"));
  EXPECT_THAT(send_flows(1000, 1), ElementsAre(2));
}

TEST_F(LoadBalancerTest, ANewIntervalDoesNotFailAnOutstandingCheck) {
  configure(make_service(fmt::format("{} health_check {{interval_s: 2 fall: 1}}", kTwoBackends)));
  advance_clock(19s);
  const std::vector<int> pinned = send_flows(1000, 20);
  live_hosts_ = {2};
  advance_clock(1200ms);
  configure(make_service(fmt::format("{} health_check {{interval_s: 3 fall: 1}}", kTwoBackends)));
  advance_clock(2s);
  EXPECT_EQ(send_flows(1000, 20), pinned);
  advance_clock(2s);
  EXPECT_EQ(get_backend(1).health(), "unhealthy");
}

TEST_F(LoadBalancerTest, ANewBackendDoesNotProveThatChecksWork) {
  live_hosts_ = {};
  const std::string settings = fmt::format("{} health_check {{}} ", kTwoBackends);
  configure(make_service(settings));
  advance_clock(20s);
  const std::vector<int> pinned = send_flows(1000, 20);
  configure(make_service(settings + "backends {address: '10.0.0.3'}"));
  EXPECT_EQ(send_flows(1000, 20), pinned);
}

TEST_F(LoadBalancerTest, AffinityAvoidsAnUnhealthyBackendThatHasPassedOneCheck) {
  configure(make_service(
      fmt::format("{} health_check {{rise: 5}} affinity_timeout_s: 600", kTwoBackends)));
  const int host = send_flows(1000, 1).at(0);
  live_hosts_.erase(host);
  advance_clock(10s);
  live_hosts_.insert(host);
  advance_clock(3s);
  ASSERT_EQ(get_backend(host).health(), "unhealthy");
  EXPECT_THAT(send_flows(2000, 1), ElementsAre(3 - host));
}

// FN-1615
TEST_F(LoadBalancerTest, ServicesWithASharedAffinitySelectOneBackendAddress) {
  const std::string settings = fmt::format("{} affinity_timeout_s: 600", kTwoBackends);
  configure(make_service(settings + " shared_affinity: true", 500) +
            make_service(settings + " shared_affinity: true", 4500) + make_service(settings, 80));
  std::map<uint16_t, std::vector<int>> hosts;
  for (int client = 1; client <= 100; ++client) {
    for (const uint16_t port : {500, 4500, 80}) {
      FrameSpec request = make_request(port);
      request.source = fmt::format("198.51.100.{}", client);
      request.destination_port = port;
      hosts[port].push_back(
          process_frame(vswitch_, kOutside, build_frame(request)).at(0).second[33]);
    }
  }
  EXPECT_EQ(hosts[500], hosts[4500]);
  EXPECT_NE(hosts[500], hosts[80]);
}

class SharedAffinityTest : public LoadBalancerTest {
 protected:
  // Opens one flow for each of 100 clients, and returns the last address byte and the port of each
  // flow's backend.
  std::vector<std::pair<int, int>> open_flows(uint16_t service_port) {
    std::vector<std::pair<int, int>> backends;
    ++source_port_;
    for (int client = 1; client <= 100; ++client) {
      FrameSpec request = make_request(source_port_);
      request.source = fmt::format("198.51.100.{}", client);
      request.destination_port = service_port;
      const ByteVector frame = process_frame(vswitch_, kOutside, build_frame(request)).at(0).second;
      backends.emplace_back(frame[33], load_be16(&frame[36]));
    }
    return backends;
  }

 private:
  uint16_t source_port_ = 1000;
};

// FN-1700
TEST_F(SharedAffinityTest, AShorterTimeoutOfAnotherServiceEndsNoAffinity) {
  const std::string settings = fmt::format("{} shared_affinity: true", kTwoBackends);
  configure(make_service(settings + " affinity_timeout_s: 600", 500) +
            make_service(settings + " affinity_timeout_s: 10", 4500));
  const auto backends = open_flows(500);
  for (int round = 0; round < 2; ++round) {
    advance_clock(20s);
    open_flows(4500);
  }
  EXPECT_EQ(open_flows(500), backends);
}

// FN-1700
TEST_F(SharedAffinityTest, AFlowOfAnotherServiceKeepsTheBackendPort) {
  const std::string settings =
      fmt::format("{} shared_affinity: true affinity_timeout_s: 600", kTwoBackends);
  configure(make_service(settings + " backends {address: '10.0.0.1' port: 501}", 500) +
            make_service(settings, 4500));
  const auto backends = open_flows(500);
  open_flows(4500);
  EXPECT_EQ(open_flows(500), backends);
}

TEST_F(LoadBalancerTest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"services {protocol: 'sctp'}", "services[0].protocol: protocol is \"sctp\""},
      {make_service("", 0), "services[0].port: port is 0"},
      {make_service("") + make_service(""), "services[1].address: two services"},
      {make_service("backends {address: 'fd00::1'}"), "backends[0].address"},
      {make_service("backends {address: '10.0.0.0/8'}"), "backends[0].address"},
      {make_service(fmt::format("{0}{0}", kTwoBackends)),
       "backends[2].address: backend 10.0.0.1:80"},
      {make_service("health_check {interval_s: 0.001}"), "health_check.interval_s"},
      {make_service("shared_affinity: true"), "services[0].shared_affinity"},
      {"timeouts {udp_s: -1}", "load_balancer.timeouts.udp_s"}};
  for (const auto& [text, expected] : cases) {
    const FunctionError error =
        validate_function(parse_message<proto::FunctionSpec>("load_balancer {" + text + "}"))
            .value_or(FunctionError{});
    EXPECT_THAT(error.path + ": " + error.message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace zinnia::load_balancer_test
