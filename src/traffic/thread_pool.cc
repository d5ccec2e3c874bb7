#include "traffic/thread_pool.h"

#include <pthread.h>

#include "base/clock.h"
#include "base/time_slice.h"

namespace zinnia::traffic {
namespace {

constexpr Duration kSpinDuration = 1ms;

}  // namespace

ThreadPool::ThreadPool(size_t thread_count) : stride_(thread_count + 1) {
  for (size_t index = 1; index <= thread_count; ++index) {
    threads_.emplace_back([this, index] { run_thread(index); });
    pthread_setname_np(threads_.back().native_handle(), "traffic");
  }
}

ThreadPool::~ThreadPool() {
  body_ = nullptr;
  ++loop_number_;
  loop_number_.notify_all();
}

void ThreadPool::run_loop(size_t count, absl::FunctionRef<void(size_t)> body) {
  count_ = count;
  body_ = &body;
  running_count_ = threads_.size();
  ++loop_number_;
  loop_number_.notify_all();
  run_iterations(0);
  while (running_count_ != 0) {
    std::this_thread::yield();
  }
}

void ThreadPool::run_iterations(size_t thread_index) const {
  for (size_t index = thread_index; index < count_; index += stride_) {
    (*body_)(index);
  }
}

void ThreadPool::run_thread(size_t thread_index) {
  shorten_time_slice();
  for (uint32_t finished_count = 0;; ++finished_count) {
    const Time spin_end = read_clock() + kSpinDuration;
    while (loop_number_ == finished_count && read_clock() < spin_end) {
      std::this_thread::yield();
    }
    loop_number_.wait(finished_count);
    if (body_ == nullptr) {
      return;
    }
    run_iterations(thread_index);
    --running_count_;
  }
}

}  // namespace zinnia::traffic
