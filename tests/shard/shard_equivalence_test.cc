// Sends the same seeded packets and updates through an unsharded vswitch, and through one whose
// shards split and merge all the time. Both must give the same answers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "function/forwarding_fixture.h"
#include "packet/ip_address.h"
#include "packet/reply.h"

namespace zinnia::shard_equivalence_test {
namespace {

using Random = std::mt19937;

// The clock advances in steps of this size, and no timeout ends near one.
constexpr Duration kClockStep = 10s;

// Returns a random subset of `items`, concatenated.
std::string draw_items(Random& random, std::initializer_list<std::string_view> items) {
  std::string text;
  for (const std::string_view item : items) {
    text += random() % 2 == 0 ? item : "";
  }
  return text;
}

std::string make_filters(Random& random, int timeout_s, int first_id) {
  return fmt::format(
      "functions {{id: {0} name: 'meter{0}' meter {{idle_timeout_s: {1}}}}} "
      "functions {{id: {2} name: 'firewall{2}' firewall {{{3} rules {{action: ACTION_ALLOW}} "
      "timeouts {{udp_s: {4} udp_stream_s: {4} tcp_opening_s: {4}}}}}}} ",
      first_id, timeout_s, first_id + 1,
      draw_items(random, {"rules {action: ACTION_DROP protocol: 'tcp'}"}), timeout_s);
}

std::string make_nat(Random& random, int timeout_s, bool may_change_static_mappings) {
  constexpr std::string_view kFirstMapping =
      "static_mappings {protocol: 'udp' inside: '10.0.0.1:1' outside: '203.0.113.1:53'}";
  return fmt::format(
      "functions {{id: 9 name: 'nat' nat {{pool: '203.0.113.0/29' {} {} {} timeouts {{udp_s: {} "
      "tcp_opening_s: 25 port_hold_s: 100000}}}}}} ",
      // Shards refuse the removal of their first addresses, so the pool only grows. Subscribers
      // then get different addresses, on which the filtering of hairpinned packets would depend.
      timeout_s > 25 ? "pool: '203.0.114.0/28'"
                     : draw_items(random, {"filtering: FILTERING_ADDRESS_DEPENDENT"}),
      draw_items(random, {"ports_per_subscriber: 2"}),
      may_change_static_mappings ? draw_items(random, {kFirstMapping,
                                                       "static_mappings {protocol: 'udp' inside: "
                                                       "'10.0.0.2:2' outside: '203.0.113.2:53'}"})
                                 : std::string(kFirstMapping),
      timeout_s);
}

std::string make_balancer(Random& random, int timeout_s) {
  return fmt::format(
      "functions {{id: 9 name: 'balancer' load_balancer {{backend_port: 'outside' timeouts "
      "{{udp_s: "
      "{}}} services {{protocol: 'udp' address: '192.0.2.1' port: 80 backends {{address: "
      "'192.0.2.2' {}}} {} drain_timeout_s: {}}}}}}} ",
      timeout_s, draw_items(random, {"drain: true"}),
      draw_items(random, {"backends {address: '192.0.2.3'} ", "backends {address: '192.0.2.4'} ",
                          "affinity_timeout_s: 15 "}),
      random() % 2 == 0 ? 0 : 5);
}

struct Scenario {
  friend std::ostream& operator<<(std::ostream& stream, const Scenario& scenario) {
    return stream << scenario.name;
  }

  std::string name;
  std::function<std::string(Random&, int timeout_s)> make_config;
  // A NAT draws its ports at random, so they differ between the two vswitches.
  bool has_nat = false;
};

class ShardEquivalenceTest : public testing::TestWithParam<Scenario> {
 protected:
  // One frame for each vswitch.
  using Frames = std::array<ByteVector, 2>;

  void apply_update() {
    const int timeout_s = 15 + ++config_version_ / 8 * 10;
    config_ =
        fmt::format("version: {} {}", config_version_, GetParam().make_config(random_, timeout_s));
    for (TestVSwitch& vswitch : vswitches_) {
      ASSERT_EQ(vswitch.configure(config_), absl::OkStatus());
      // A NAT ends obsolete sessions in the background.
      vswitch.advance_clock(10ms);
      // Shards report their use of a new limit.
      vswitch.pipeline.run_timers(vswitch.clock);
    }
  }

  // Compares the outputs, and keeps those that left for the outside.
  void send_frames(uint32_t port, const Frames& frames) {
    std::array<std::vector<SentFrame>, 2> outputs;
    for (size_t index = 0; index < outputs.size(); ++index) {
      outputs[index] = process_frame(vswitches_[index], port, frames[index]);
    }
    ASSERT_EQ(outputs[1].size(), outputs[0].size())
        << "port " << port << ", destination " << format_destination(frames[1]) << ", " << config_;
    for (size_t index = 0; index < outputs[0].size(); ++index) {
      auto& [output_port, expected] = outputs[0][index];
      auto& [actual_port, actual] = outputs[1][index];
      ASSERT_EQ(actual_port, output_port);
      if (output_port == kOutside && expected[23] != kProtocolIcmp) {
        requests_.push_back({expected, actual});
      }
      delivered_count_ += output_port == kInside ? 1 : 0;
      if (!GetParam().has_nat) {
        ASSERT_EQ(actual, expected);
      } else if (output_port == kInside) {
        ASSERT_EQ(format_destination(actual), format_destination(expected));
      }
    }
  }

  static std::string format_destination(const ByteVector& frame) {
    return fmt::format("{}:{}", format_ip_address(Bytes(frame).subspan(30, 4)),
                       frame[23] == kProtocolIcmp ? frame[34] : load_be16(&frame[36]));
  }

  FrameSpec draw_request() {
    const bool is_tcp = random_() % 4 == 0;
    return {.protocol = is_tcp ? kProtocolTcp : kProtocolUdp,
            .source = fmt::format("10.0.0.{}", 1 + random_() % 12),
            .destination = fmt::format("192.0.2.{}", 1 + random_() % 4),
            .source_port = static_cast<uint16_t>(1 + random_() % 3),
            .flags = is_tcp ? kTcpSyn : uint8_t{0}};
  }

  // Sends `convert(request)` for one of the latest requests, as each vswitch has forwarded it.
  void send_response(uint32_t port, const std::function<ByteVector(ByteVector)>& convert) {
    if (!requests_.empty()) {
      const Frames request =
          requests_[requests_.size() - 1 - random_() % std::min<size_t>(requests_.size(), 100)];
      send_frames(port, {convert(request[0]), convert(request[1])});
    }
  }

  static FrameSpec make_reply(const ByteVector& request) {
    return {.protocol = request[23],
            .source = format_ip_address(Bytes(request).subspan(30, 4)),
            .destination = format_ip_address(Bytes(request).subspan(26, 4)),
            .source_port = load_be16(&request[36]),
            .destination_port = load_be16(&request[34]),
            .flags = kTcpSyn};
  }

  // Returns the number of flows for each description.
  std::map<std::string, uint64_t> list_flows(const TestVSwitch& vswitch) const {
    std::map<std::string, uint64_t> counts;
    for (const proto::Flow& flow : vswitch.read_flows()) {
      if (flow.protocol() == "icmp" && GetParam().has_nat) {
        // Several shards can list the errors for a static mapping's address (FN-602).
        continue;
      }
      const std::string endpoints = GetParam().has_nat && !flow.source().starts_with("10.")
                                        ? ""
                                        : fmt::format("{}:{}", flow.source(), flow.source_port());
      ++counts[fmt::format("{} {} {} {} {} {}", flow.function(), flow.protocol(), endpoints,
                           flow.state(), flow.backend(), flow.packets())];
    }
    return counts;
  }

  void run_step() {
    const uint32_t choice = random_() % 100;
    if (choice < 50) {
      const ByteVector request = build_frame(draw_request());
      send_frames(kInside, {request, request});
    } else if (choice < 85) {
      send_response(kOutside,
                    [](const ByteVector& request) { return build_frame(make_reply(request)); });
    } else if (choice < 90) {
      send_response(kOutside, [](ByteVector request) {
        PacketView view;
        view.parse_frame(request);
        return make_icmp_error(view, IcmpError::kPortUnreachable);
      });
    } else if (choice < 96 && GetParam().has_nat) {
      send_response(kInside, [sender = draw_request()](const ByteVector& request) {
        FrameSpec hairpin = make_reply(request);
        hairpin.source = sender.source;
        hairpin.source_port = sender.source_port;
        return build_frame(hairpin);
      });
    } else if (choice < 99) {
      for (TestVSwitch& vswitch : vswitches_) {
        vswitch.advance_clock(kClockStep);
      }
      ASSERT_THAT(list_flows(vswitches_[1]), testing::ContainerEq(list_flows(vswitches_[0])));
    } else {
      apply_update();
    }
  }

  Random random_{static_cast<uint32_t>(GTEST_FLAG_GET(random_seed))};
  std::array<TestVSwitch, 2> vswitches_{TestVSwitch{.shard_count = 1},
                                        TestVSwitch{.shard_count = 4, .has_transfers = true}};
  std::string config_;
  int config_version_ = 0;
  std::vector<Frames> requests_;
  int delivered_count_ = 0;
};

// --gtest_random_seed selects other packets and updates.
TEST_P(ShardEquivalenceTest, ShardsGiveTheAnswersOfAnUnshardedVSwitch) {
  apply_update();
  for (int step = 0; step < 3000; ++step) {
    ASSERT_NO_FATAL_FAILURE(run_step()) << "step " << step;
  }
  EXPECT_GT(delivered_count_, 100);
}

INSTANTIATE_TEST_SUITE_P(
    Functions, ShardEquivalenceTest,
    testing::Values(Scenario{"Limits",
                             [](Random& random, int timeout_s) {
                               const std::string limits =
                                   draw_items(random, {"limits {flows: 20} "});
                               return limits + make_filters(random, timeout_s, 1);
                             }},
                    Scenario{"FiltersBeforeANat",
                             [](Random& random, int timeout_s) {
                               const std::string filters = make_filters(random, timeout_s, 1);
                               return filters + make_nat(random, timeout_s, true);
                             },
                             true},
                    Scenario{"FiltersAfterANat",
                             [](Random& random, int timeout_s) {
                               const std::string nat = make_nat(random, timeout_s, false);
                               return nat + make_filters(random, timeout_s, 1);
                             },
                             true},
                    Scenario{"LoadBalancer",
                             [](Random& random, int timeout_s) {
                               std::string config = make_filters(random, timeout_s, 1);
                               config += make_balancer(random, timeout_s);
                               return config + make_filters(random, timeout_s, 3);
                             }}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace zinnia::shard_equivalence_test
