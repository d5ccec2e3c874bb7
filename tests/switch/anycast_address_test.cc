#include "gateway/port/underlay/anycast_address.h"

#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <future>
#include <thread>

#include "transport/loop_runner.h"

namespace zinnia::anycast_address_test {
namespace {

bool has_device_address() {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{};
  std::ranges::copy("zinnia-anycast", request.ifr_name);
  return ioctl(descriptor.get_value(), SIOCGIFADDR, &request) == 0;
}

// The address tasks run in order.
void wait_for_address_tasks(AttachmentContext& context) {
  const auto end = std::make_shared<std::promise<void>>();
  const std::future<void> future = end->get_future();
  context.post_address_task([end] { end->set_value(); });
  future.wait();
}

void check_delayed_announcement() {
  if (unshare(CLONE_NEWNET) != 0) {
    GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
  }
  Poller poller;
  TaskQueue tasks(poller);
  AttachmentContext context{poller, tasks};
  AnycastAddress address(0xac100064, context, {[] {}, [] {}, [] {}}, nullptr);
  wait_for_address_tasks(context);

  std::promise<void> pause_end;
  context.post_address_task([future = pause_end.get_future().share()] { future.wait(); });
  address.set_route(/*is_announced=*/true);
  std::this_thread::sleep_for(1100ms);
  pause_end.set_value();
  wait_for_address_tasks(context);
  EXPECT_NE(if_nametoindex("zinnia-anycast"), 0U);
  EXPECT_FALSE(has_device_address());

  bool is_announced = false;
  for (const Time deadline = read_clock() + kTestTimeout;
       !is_announced && read_clock() < deadline;) {
    address.set_route(/*is_announced=*/true);
    wait_for_address_tasks(context);
    is_announced = has_device_address();
  }
  EXPECT_TRUE(is_announced);
}

// GW-1500. Only this thread and its workers enter the namespace.
TEST(AnycastAddress, SkipsAnAnnouncementThatAnEvictionMayHaveFollowed) {
  std::thread(check_delayed_announcement).join();
}

}  // namespace
}  // namespace zinnia::anycast_address_test
