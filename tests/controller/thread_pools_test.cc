#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <httplib.h>
#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <latch>
#include <mutex>
#include <thread>

#include "controller/http_server.h"
#include "controller/thread_pool.h"

namespace zinnia::thread_pools_test {
namespace {

// Until the result is destroyed, the stack of a new thread exceeds the address space.
auto disable_thread_creation() {
  const auto exchange_stack_size = [](size_t size) {
    pthread_attr_t attributes;
    size_t previous_size = 0;
    EXPECT_EQ(pthread_getattr_default_np(&attributes), 0);
    pthread_attr_getstacksize(&attributes, &previous_size);
    pthread_attr_setstacksize(&attributes, size);
    EXPECT_EQ(pthread_setattr_default_np(&attributes), 0);
    pthread_attr_destroy(&attributes);
    return previous_size;
  };
  const size_t size = exchange_stack_size(size_t{1} << 60);
  return absl::Cleanup([=] { exchange_stack_size(size); });
}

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

TEST(ThreadPoolsTest, RequestsAreServedWhileNoThreadCanStart) {
  const auto create_reply = [](const HttpRequest&) { return HttpReply{}; };
  HttpServer server({{"GET", "/query", {}, create_reply, {}, Scheduling::kSwitchQuery}});
  ASSERT_TRUE(server.bind({"127.0.0.1", 0}).ok());
  server.start();
  const auto cleanup = disable_thread_creation();
  httplib::Client client("127.0.0.1", server.get_port());
  client.set_read_timeout(60s);
  EXPECT_TRUE(client.Get("/query"));
}

TEST(ThreadPoolsTest, IdleThreadsExitAfterEachBurst) {
  std::mutex mutex;
  std::condition_variable condition;
  size_t exit_count = 0;
  size_t expected_exit_count = 0;
  const auto count_exit = [&] {
    const std::scoped_lock lock(mutex);
    ++exit_count;
    condition.notify_one();
  };
  std::latch first_burst(kHttpThreadCount);
  std::latch second_burst(kHttpThreadCount);
  ThreadPool pool(kHttpThreadCount);
  for (std::latch* burst : {&first_burst, &second_burst}) {
    for (size_t index = 0; index < kHttpThreadCount; ++index) {
      pool.post_task("a", [&count_exit, burst] {
        thread_local absl::Cleanup cleanup = count_exit;
        burst->arrive_and_wait();
      });
    }
    expected_exit_count += kHttpThreadCount - ThreadPool::kMaxIdleThreadCount;
    std::unique_lock lock(mutex);
    condition.wait_for(lock, 30s, [&] { return exit_count >= expected_exit_count; });
    ASSERT_EQ(exit_count, expected_exit_count);
  }
}

TEST(ThreadPoolsTest, ClientsAreServedInRoundRobinOrder) {
  ThreadPool pool(1);
  std::promise<void> release;
  pool.post_task("a", [released = release.get_future().share()] { released.wait(); });
  std::string order;
  for (const char* task_name : {"b1", "b2", "b3", "c1", "c2"}) {
    pool.post_task(std::string(task_name, 1), [&order, task_name] { order += task_name; });
  }
  release.set_value();
  pool.join_threads();
  EXPECT_EQ(order, "b1c1b2c2b3");
}

}  // namespace
}  // namespace zinnia::thread_pools_test
