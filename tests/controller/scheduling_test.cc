// No client can occupy all handler threads, or the event loop.

#include <gmock/gmock.h>
#include <httplib.h>

#include <future>
#include <latch>

#include "controller/http_server.h"

namespace zinnia::scheduling_test {
namespace {

TEST(Scheduling, AReservedRouteAnswersWhileEverySharedThreadWaits) {
  std::latch started(kHttpThreadCount);
  std::latch released(1);
  const auto wait_for_release = [&](const HttpRequest&) {
    started.count_down();
    released.wait();
    return HttpReply();
  };
  HttpServer server({{"GET", "/wait", {}, wait_for_release},
                     {.method = "GET",
                      .path = "/status",
                      .handler = [](const HttpRequest&) { return HttpReply(); },
                      .scheduling = Scheduling::kReserved}});
  ASSERT_TRUE(server.bind({"127.0.0.1", 0}).ok());
  server.start();
  const auto is_served = [&](const char* path) {
    httplib::Client client("127.0.0.1", server.get_port());
    client.set_read_timeout(60s);
    const httplib::Result reply = client.Get(path);
    return reply && reply->status == 200;
  };
  std::vector<std::future<bool>> waits(kHttpThreadCount);
  std::ranges::generate(waits, [&] { return std::async(std::launch::async, is_served, "/wait"); });
  started.wait();
  EXPECT_TRUE(is_served("/status"));
  released.count_down();
}

}  // namespace
}  // namespace zinnia::scheduling_test
