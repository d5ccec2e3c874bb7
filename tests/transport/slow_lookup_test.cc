#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <string_view>

#include "transport/connection.h"

namespace {

constexpr std::string_view kSlowName = "slow.invalid";
std::atomic<bool> is_lookup_blocked = false;

}  // namespace

// Resolves kSlowName to the loopback address, once the test allows it.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  if (name != nullptr && name == kSlowName) {
    is_lookup_blocked.wait(true);
    name = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service,
                                                                                   hints, results);
}

namespace zinnia::slow_lookup_test {
namespace {

TEST(SlowLookup, DelaysNeitherAReconnectionNorAnotherName) {
  EventLoop loop;
  const auto listener = create_listener(loop, {"127.0.0.1", 0}, [](auto) {}).value();
  const auto can_connect = [&](std::string_view host) {
    bool is_connected = false;
    const auto connection = create_connection(loop, {std::string(host), listener->get_port()});
    connection->start({.on_connected =
                           [&] {
                             is_connected = true;
                             loop.stop();
                           },
                       .on_message = [](Bytes) {},
                       .on_closed = [&](const absl::Status&) { loop.stop(); }});
    Timer timer(loop);
    timer.start(30s, [&] { loop.stop(); });
    loop.run();
    return is_connected;
  };
  EXPECT_TRUE(can_connect(kSlowName));
  is_lookup_blocked = true;
  EXPECT_TRUE(can_connect(kSlowName));
  EXPECT_TRUE(can_connect("localhost"));
  is_lookup_blocked = false;
  is_lookup_blocked.notify_all();
}

}  // namespace
}  // namespace zinnia::slow_lookup_test
