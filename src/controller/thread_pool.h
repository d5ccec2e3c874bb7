#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace zinnia {

// Serves clients in round-robin order, and starts each client's tasks in FIFO order. It begins with
// one thread, and adds one for a task that finds none idle. If that fails, the task waits.
class ThreadPool {
 public:
  // Further idle threads exit, because the process shares its thread limit with etcd.
  static constexpr size_t kMaxIdleThreadCount = 2;

  explicit ThreadPool(size_t max_thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool() { join_threads(); }

  void post_task(const std::string& client_name, std::function<void()> task);
  // Waits for all tasks, including those that they post.
  void join_threads();

 private:
  void run_tasks();
  std::function<void()> take_task();
  // Moves the calling thread to `exited_thread_`, and returns the previous value.
  std::jthread remove_current_thread();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  // By client name. No queue is empty.
  std::map<std::string, std::deque<std::function<void()>>> queues_;
  std::string last_client_name_;
  // Queued or running.
  size_t task_count_ = 0;
  bool is_joining_ = false;
  bool has_logged_failure_ = false;
  std::vector<std::jthread> threads_;
  // Joined by the next thread that exits, or by the destructor.
  std::jthread exited_thread_;
};

}  // namespace zinnia
