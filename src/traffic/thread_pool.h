#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

namespace zinnia::traffic {

// Runs the iterations of a loop in parallel, for loops that take microseconds. Its threads spin
// between loops, and sleep only after a millisecond.
class ThreadPool {
 public:
  // `thread_count` excludes the thread that calls run_loop().
  explicit ThreadPool(size_t thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  std::vector<std::jthread>& get_threads() { return threads_; }

  // Calls `body` for each index below `count`, and returns when all calls have. An index stays with
  // one thread, and so in one cache, unless that thread has not started when the caller is done.
  void run_loop(size_t count, absl::FunctionRef<void(size_t)> body);

 private:
  // The iterations of one thread. The first share is the caller's.
  struct alignas(64) Share {
    std::atomic<bool> is_pending = false;
  };

  // Does nothing if another thread has taken the share.
  void run_share(size_t share_index);
  void run_thread(size_t share_index);

  std::vector<Share> shares_;
  size_t count_ = 0;
  const absl::FunctionRef<void(size_t)>* body_ = nullptr;
  std::atomic<bool> is_stopping_ = false;
  alignas(64) std::atomic<size_t> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace zinnia::traffic
