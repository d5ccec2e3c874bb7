#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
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

  // Calls `body` for each index below `count`, and returns when all calls have. An index always
  // runs on the same thread, which keeps its data in one cache.
  void run_loop(size_t count, absl::FunctionRef<void(size_t)> body);

 private:
  void run_iterations(size_t thread_index) const;
  void run_thread(size_t thread_index);

  const size_t stride_;
  size_t count_ = 0;
  // Null stops the threads.
  const absl::FunctionRef<void(size_t)>* body_ = nullptr;
  std::atomic<uint32_t> loop_number_ = 0;
  alignas(64) std::atomic<size_t> running_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace zinnia::traffic
