#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::large_configs_test {
namespace {

// ConnectionLimits::max_message_bytes: a switch closes a connection that carries a longer message.
constexpr size_t kMaxMessageBytes = size_t{64} << 20;
constexpr size_t kConfigBytes = size_t{2} << 20;
constexpr size_t kSliceCount = kMaxMessageBytes / kConfigBytes + 1;

class LargeConfigsTest : public FakeCluster {};

TEST_F(LargeConfigsTest, AReconnectedSwitchGetsEveryConfigInMessagesThatItAccepts) {
  for (size_t index = 0; index < kSliceCount; ++index) {
    proto::SliceSpec spec = make_spec(1, fmt::format("t{}", index));
    proto::FirewallRule& rule =
        *spec.mutable_vswitches(0)->add_functions()->mutable_firewall()->add_rules();
    rule.set_name(std::string(kConfigBytes, 'a'));
    rule.set_action(proto::FirewallRule::ACTION_ALLOW);
    ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  }
  run_for(100ms);
  disconnect_switch("s1");
  replicas[1].is_running = replicas[2].is_running = false;
  connect_switch("s1");

  std::set<uint64_t> configured_ids;
  EXPECT_TRUE(run_until([&] {
    // The Hello is sent in the first tick. A stopped switch then leaves its messages in `inbox`.
    switches["s1"].is_running = !get_core().get_switch("s1")->connected();
    for (const proto::ControllerMessage& message : std::exchange(switches["s1"].inbox, {})) {
      EXPECT_LE(message.ByteSizeLong(), kMaxMessageBytes);
      for (const proto::VSwitchUpdate& update : message.vswitches()) {
        if (update.config().ByteSizeLong() > kConfigBytes) {
          configured_ids.insert(update.placement().vswitch_id());
        }
      }
    }
    return configured_ids.size() == kSliceCount;
  }));
}

}  // namespace
}  // namespace zinnia::testing::large_configs_test
