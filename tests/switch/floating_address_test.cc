#include "gateway/port/underlay/floating_address.h"

#include <gmock/gmock.h>

#include <future>

#include "base/gateway_timeouts.h"
#include "transport/loop_runner.h"

#include "zinnia/restart.pb.h"

namespace zinnia::floating_address_test {
namespace {

// The interface does not exist, so each attempt to change the address shows as an error.
class FloatingAddressTest : public testing::Test {
 protected:
  bool wait_for_attempt(const FloatingAddress& address) {
    for (const Time deadline = read_clock() + kTestTimeout; read_clock() < deadline;) {
      poller_.wait_for_events(10ms);
      tasks_.run_tasks(1h);
      if (address.get_status().message().find(config_.floating_interface) != std::string::npos) {
        return true;
      }
    }
    return false;
  }

  Poller poller_;
  TaskQueue tasks_{poller_};
  AttachmentContext context_{poller_, tasks_};
  const VxlanConfig config_{.floating_interface = "zinnia-absent"};
  const AttachmentHandlers handlers_{.on_egress_resumed = [] {}, .on_status_changed = [] {}};
};

TEST_F(FloatingAddressTest, DoesNotWaitForTheSetupOfTapDevices) {
  std::promise<void> setup_end;
  context_.get_setup_thread().post_task(
      [future = setup_end.get_future().share()] { future.wait(); });
  const FloatingAddress address(config_, context_, handlers_, nullptr);
  EXPECT_TRUE(wait_for_attempt(address));
  setup_end.set_value();
}

TEST_F(FloatingAddressTest, DoesNotWaitForAProbe) {
  std::promise<void> stall_end;
  context_.get_probe_thread().post_task(
      [future = stall_end.get_future().share()] { future.wait(); });
  VxlanConfig config = config_;
  config.remote = Address::from_parts(0x7f000001, 4789);
  FloatingAddress address(config, context_, handlers_, &proto::SavedPort::default_instance());
  address.probe_path(Time::min());
  EXPECT_TRUE(wait_for_attempt(FloatingAddress(config_, context_, handlers_, nullptr)));
  // A finished probe has a proof or an error.
  EXPECT_FALSE(address.get_proof_time().has_value());
  EXPECT_EQ(address.get_status(), absl::OkStatus());
  stall_end.set_value();
}

TEST_F(FloatingAddressTest, SkipsARequestThatATakeoverMayHaveFollowed) {
  FloatingAddress address(config_, context_, handlers_, &proto::SavedPort::default_instance());
  address.set_mode(PortMode::kActive, read_clock() - kMaxGatewayStall);
  // The thread runs its tasks in order.
  ASSERT_TRUE(wait_for_attempt(FloatingAddress(config_, context_, handlers_, nullptr)));
  EXPECT_EQ(address.get_status(), absl::OkStatus());
  EXPECT_FALSE(address.is_settled());
  EXPECT_FALSE(address.is_local());
  address.set_mode(PortMode::kActive, read_clock() + kTestTimeout);
  EXPECT_TRUE(wait_for_attempt(address));
}

}  // namespace
}  // namespace zinnia::floating_address_test
