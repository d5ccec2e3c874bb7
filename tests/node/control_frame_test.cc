// Other traffic of an overloaded attachment does not displace its control frames.
#include <gtest/gtest.h>

#include "gateway/protocol/neighbor_message.h"
#include "node/test_fabric.h"
#include "packet/frame_builder.h"
#include "packet/reply.h"

namespace zinnia::control_frame_test {
namespace {

// The backend is behind the ingress, answers every check, and may miss one.
class CheckReplyTest : public testing::TestWithParam<std::string> {
 protected:
  CheckReplyTest() {
    fabric.set_config("functions {id: 2 load_balancer {services {protocol: '" + GetParam() + R"('
        address: "198.51.100.1" port: 80 backends {address: "10.9.0.1"}
        health_check {interval_s: 1 fall: 2 rise: 100}}}})");
    fabric.packet_size = 1400;
    fabric.egress_observer = [this](EndpointId id, Bytes frame) {
      if (id == TestFabric::kIngressId) {
        checks.emplace_back(frame.begin(), frame.end());
      }
    };
  }

  void answer_checks(Duration duration) {
    for (; duration > 0s; duration -= 1ms) {
      fabric.run_for(1ms);
      for (ByteVector& frame : std::exchange(checks, {})) {
        PacketView check;
        ASSERT_EQ(check.parse_frame(frame), ParseResult::kOk);
        if (check.is_icmp()) {
          fabric.inject_frame(make_echo_reply(check), TestFabric::kIngressId);
        } else if (check.get_tcp_flags() == kTcpSyn) {
          fabric.inject_frame(
              make_tcp_segment(
                  {{check.get_destination_address(), 4}, {check.get_source_address(), 4}, 0},
                  {80, check.get_source_port(), 7, get_tcp_sequence(check) + 1, kTcpSyn | kTcpAck}),
              TestFabric::kIngressId);
        }
      }
    }
  }

  void expect_healthy_backend(const std::string& drop_reason) const {
    EXPECT_TRUE(fabric.get_statistics(0).drops().contains(drop_reason));
    EXPECT_EQ(fabric.get_statistics(1).functions(0).backends(0).health(), "healthy");
  }

  TestFabric fabric;
  std::vector<ByteVector> checks;
};

TEST_P(CheckReplyTest, PassesTheRateLimit) {
  fabric.set_contracted_rate(10'000'000);
  answer_checks(5s);
  expect_healthy_backend("rate_limit");
}

TEST_P(CheckReplyTest, PassesAFullQueue) {
  fabric.publish_placement();
  fabric.bottleneck_bytes_per_s = 2e6;
  fabric.queue_limit = 5ms;
  // A reply would fit the room that longer frames leave.
  fabric.packet_size = 46;
  fabric.packets_per_interval = 10;
  answer_checks(10s);
  expect_healthy_backend("queue_full");
}

INSTANTIATE_TEST_SUITE_P(Protocols, CheckReplyTest, testing::Values("tcp", "udp"),
                         [](const auto& test) { return test.param; });

class NeighborMessageRateTest : public testing::TestWithParam<bool> {
 protected:
  // Returns the delivered bytes of `count` messages, which are sent within a second.
  size_t send_messages(int count) {
    size_t byte_count = 0;
    fabric.egress_observer = [&](EndpointId, Bytes frame) {
      byte_count += std::ranges::equal(frame, message) ? frame.size() : 0;
    };
    fabric.set_contracted_rate(16'000'000);
    fabric.run_for(1s);
    for (int index = 0; index < count; ++index) {
      fabric.inject_frame(message, TestFabric::kIngressId);
      fabric.run_for(Duration(1s) / count);
    }
    fabric.run_for(100ms);
    return byte_count;
  }

  // Sends 20,000 frames/s for 10 s, of which every 11th is data, and the others are messages.
  // Returns the fraction of data among those that are delivered.
  double measure_data_share() {
    const ByteVector data = build_frame({.payload_size = 0});
    double data_count = 0;
    double message_count = 0;
    fabric.egress_observer = [&](EndpointId, Bytes frame) {
      data_count += std::ranges::equal(frame, data) ? 1 : 0;
      message_count += std::ranges::equal(frame, message) ? 1 : 0;
    };
    for (int index = 0; index < 200'000; ++index) {
      fabric.inject_frame(index % 11 == 0 ? data : message, TestFabric::kIngressId);
      fabric.run_for(50us);
    }
    fabric.bottleneck_bytes_per_s = 0;
    fabric.run_for(5s);
    return data_count / (data_count + message_count);
  }

  TestFabric fabric;
  ByteVector message = make_neighbor_frame({false, {1, GetParam()}, {2}, {2, GetParam()}}, {4});
};

TEST_P(NeighborMessageRateTest, OtherTrafficDisplacesNone) {
  fabric.packet_size = 1400;
  EXPECT_EQ(send_messages(100), 100 * message.size());
}

TEST_P(NeighborMessageRateTest, AFloodOfThemGetsTheContractedRate) {
  fabric.packet_interval = kNever;
  // One second, and the burst of 0.4 s.
  EXPECT_NEAR(send_messages(100'000), 2'000'000 + 800'000, 2000);
}

TEST_P(NeighborMessageRateTest, OtherTrafficDisplacesNoneWithAVlanTag) {
  message.insert(message.begin() + 12, {0x81, 0, 0, 10});
  fabric.packet_size = 1400;
  EXPECT_EQ(send_messages(100), 100 * message.size());
}

TEST_P(NeighborMessageRateTest, DataPassesWhileTheyExceedTheRate) {
  fabric.packet_interval = kNever;
  fabric.set_contracted_rate(message.size() * 8 * 7000);
  fabric.run_for(1s);
  EXPECT_GT(measure_data_share(), 0.5 / 11);
}

TEST_P(NeighborMessageRateTest, DataPassesWhileTheyOverflowTheQueue) {
  fabric.publish_placement();
  fabric.bottleneck_bytes_per_s = 500'000;
  fabric.queue_limit = 20ms;
  fabric.packet_size = 1400;
  fabric.run_for(10s);
  fabric.packet_interval = kNever;
  ASSERT_TRUE(fabric.get_statistics(0).drops().contains("queue_full"));
  EXPECT_GT(measure_data_share(), 0.5 / 11);
}

INSTANTIATE_TEST_SUITE_P(IsIpv6, NeighborMessageRateTest, testing::Bool());

}  // namespace
}  // namespace zinnia::control_frame_test
