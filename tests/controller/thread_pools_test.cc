#include <gtest/gtest.h>
#include <httplib.h>

#include <atomic>
#include <future>
#include <thread>

#include "controller/http_server.h"

namespace zinnia {
namespace {

TEST(ThreadPoolsTest, BlockedSwitchQueriesDelayNoOtherRequest) {
  std::vector<std::promise<void>> starts(kHttpThreadCount);
  std::atomic<size_t> start_count = 0;
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  const auto block_query = [&](const HttpRequest&) {
    starts.at(start_count++).set_value();
    released.wait();
    return HttpReply{};
  };
  HttpServer server({{"GET", "/query", {}, block_query, {}, Scheduling::kSwitchQuery},
                     {"GET", "/view", {}, [](const HttpRequest&) { return HttpReply{}; }}});
  ASSERT_TRUE(server.bind({"127.0.0.1", 0}).ok());
  server.start();
  const auto send_request = [&](const std::string& path) {
    httplib::Client client("127.0.0.1", server.get_port());
    client.set_read_timeout(60s);
    return client.Get(path);
  };
  std::vector<std::jthread> clients;
  for (std::promise<void>& start : starts) {
    const std::future<void> started = start.get_future();
    clients.emplace_back(send_request, "/query");
    EXPECT_EQ(started.wait_for(60s), std::future_status::ready);
  }
  EXPECT_TRUE(send_request("/view"));
  release.set_value();
}

}  // namespace
}  // namespace zinnia
