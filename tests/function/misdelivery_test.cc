// A reply reaches the subscriber who sent the request, or nobody.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"

namespace zinnia {
namespace {

std::string format_subscriber(int index) {
  return fmt::format("10.1.{}.{}", index / 250, 1 + index % 250);
}

// `frame` is an untagged IPv4 frame. The result has no checksum errors.
ByteVector make_reply(ByteVector frame) {
  std::swap_ranges(&frame[26], &frame[30], &frame[30]);
  std::swap_ranges(&frame[34], &frame[36], &frame[36]);
  return frame;
}

// Returns the forwarded requests of the subscribers from `first_index` on, and omits refused ones.
std::vector<ByteVector> send_requests(TestVSwitch& vswitch, int first_index, int count,
                                      FrameSpec spec = {}) {
  std::vector<ByteVector> requests;
  for (int index = first_index; index < first_index + count; ++index) {
    spec.source = format_subscriber(index);
    for (auto& [port, frame] : process_frame(vswitch, kInside, build_frame(spec))) {
      if (port == kOutside) {
        requests.push_back(std::move(frame));
      }
    }
  }
  return requests;
}

size_t count_delivered_replies(TestVSwitch& vswitch, const std::vector<ByteVector>& requests) {
  return std::ranges::count_if(requests, [&](const ByteVector& request) {
    const auto outputs = process_frame(vswitch, kOutside, make_reply(request));
    return !outputs.empty() && outputs[0].first == kInside;
  });
}

class ConflictingPortTest : public testing::Test {
 protected:
  static constexpr int kSubscriberCount = 2000;

  void SetUp() override {
    ASSERT_EQ(vswitch.configure(R"(
        functions {id: 1 nat {pool: '203.0.113.1'}}
        functions {id: 2 load_balancer {backend_port: 'outside' timeouts {udp_s: 2} services {
            protocol: 'udp' address: '192.0.2.1' port: 80 backends {address: '192.0.2.2'}}}})"),
              absl::OkStatus());
    send_requests(vswitch, kSubscriberCount, kSubscriberCount, {.destination = "198.51.100.1"});
    send_requests(vswitch, 0, kSubscriberCount, {.destination = "192.0.2.2"});
    requests = send_requests(vswitch, 0, kSubscriberCount);
    ASSERT_EQ(requests.size(), kSubscriberCount);
  }

  TestVSwitch vswitch;
  // The load balancer has replaced their source ports.
  std::vector<ByteVector> requests;
};

TEST_F(ConflictingPortTest, RepliesPassWhileTheirFlowsExist) {
  EXPECT_EQ(count_delivered_replies(vswitch, requests), kSubscriberCount);
}

TEST_F(ConflictingPortTest, RepliesToExpiredFlowsReachNobody) {
  vswitch.advance_clock(4s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
}

// The flow began before its server was a backend, so it has no entry.
TEST(DirectFlowTest, KnownBugANewBackendsRepliesToItsDirectClientsAreDropped) {
  TestVSwitch vswitch{.shard_count = 1};
  const auto add_backend = [&](std::string_view address) {
    return vswitch.configure(fmt::format(
        "functions {{id: 1 load_balancer {{backend_port: 'outside' services {{protocol: 'udp' "
        "address: '192.0.2.1' port: 80 backends {{address: '{}'}}}}}}}}",
        address));
  };
  ASSERT_EQ(add_backend("192.0.2.2"), absl::OkStatus());
  const std::vector<ByteVector> requests =
      send_requests(vswitch, 0, 1, {.destination = "192.0.2.3", .source_port = 30000});
  ASSERT_EQ(count_delivered_replies(vswitch, requests), 1);
  ASSERT_EQ(add_backend("192.0.2.3"), absl::OkStatus());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_delivered_replies(vswitch, requests), 1) << "FN-604",
                          "FN-604");
}

constexpr std::string_view kSmallNat =
    "functions {id: 1 nat {pool: '203.0.113.1' ports: '1024-2047'}}";

TEST(EmptyRestartTest, RepliesToLostMappingsReachNobody) {
  std::vector<ByteVector> lost_requests;
  for (uint32_t loss_count = 0; loss_count < 8; ++loss_count) {
    TestVSwitch vswitch{.shard_count = 1};
    vswitch.store.set_state_loss(Time{}, loss_count);
    ASSERT_EQ(vswitch.configure(std::string(kSmallNat)), absl::OkStatus());
    std::vector<ByteVector> requests =
        send_requests(vswitch, static_cast<int>(loss_count) * 400, 400);
    EXPECT_EQ(requests.size(), 400);
    EXPECT_EQ(count_delivered_replies(vswitch, lost_requests), 0);
    lost_requests = std::move(requests);
  }
}

TEST(EmptyRestartTest, AllPortsAreAvailableAfterTheRecoveryPeriod) {
  TestVSwitch vswitch{.shard_count = 1};
  vswitch.store.set_state_loss(Time{}, 1);
  ASSERT_EQ(vswitch.configure(std::string(kSmallNat)), absl::OkStatus());
  EXPECT_EQ(send_requests(vswitch, 0, 1024).size(), 448);
  vswitch.advance_clock(430s);
  EXPECT_EQ(send_requests(vswitch, 0, 1024).size(), 1024);
}

TEST(RenumberedNatTest, ASubscriberGetsAnAddressOfItsShardAfterASplit) {
  constexpr int kSubscriberCount = 64;
  const auto make_config = [](std::string_view pool) {
    return parse_message<proto::VSwitchConfig>(
        fmt::format("ports {{name: 'outside' link_id: 1}} ports {{name: 'inside' link_id: 2}} "
                    "functions {{id: 1 nat {{pool: '{}' timeouts {{udp_s: 2}}}}}}",
                    pool));
  };
  TestVSwitch vswitch{.shard_count = 2};
  PipelineGroup& group = vswitch.pipeline;
  ASSERT_EQ(group.get_shard(0).apply_config(make_config("198.51.100.0/28")), absl::OkStatus());
  send_requests(vswitch, 0, kSubscriberCount, {.protocol = kProtocolTcp, .flags = kTcpSyn});
  const proto::VSwitchConfig config = make_config("203.0.113.0/30");
  ASSERT_EQ(group.get_shard(0).apply_config(config), absl::OkStatus());
  send_requests(vswitch, 0, kSubscriberCount);
  vswitch.advance_clock(5s);
  ASSERT_EQ(group.add_sharding(config), absl::OkStatus());
  group.start_transfer(0, 1, BucketSet(0b1100));
  group.finish_transfer();
  ASSERT_GT(group.apply_steering_exceptions(), 0);
  group.start_transfer(0, 1, BucketSet(0b1100));
  group.finish_transfer();
  ASSERT_TRUE(group.get_buckets(1).any());
  EXPECT_EQ(count_delivered_replies(vswitch, send_requests(vswitch, 0, kSubscriberCount)),
            kSubscriberCount);
}

}  // namespace
}  // namespace zinnia
