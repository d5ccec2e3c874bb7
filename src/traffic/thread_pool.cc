#include "traffic/thread_pool.h"

#include <pthread.h>

#include "base/clock.h"
#include "base/time_slice.h"

namespace zinnia::traffic {
namespace {

constexpr Duration kSpinDuration = 1ms;

}  // namespace

ThreadPool::ThreadPool(size_t thread_count) : shares_(thread_count + 1) {
  for (size_t index = 1; index <= thread_count; ++index) {
    threads_.emplace_back([this, index] { run_thread(index); });
    pthread_setname_np(threads_.back().native_handle(), "traffic");
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  for (Share& share : shares_) {
    share.is_pending = true;
    share.is_pending.notify_one();
  }
}

void ThreadPool::run_loop(size_t count, absl::FunctionRef<void(size_t)> body) {
  count_ = count;
  body_ = &body;
  unfinished_count_ = shares_.size();
  for (Share& share : shares_) {
    share.is_pending = true;
    share.is_pending.notify_one();
  }
  for (size_t index = 0; index < shares_.size(); ++index) {
    run_share(index);
  }
  while (unfinished_count_ != 0) {
    std::this_thread::yield();
  }
}

void ThreadPool::run_share(size_t share_index) {
  if (!shares_[share_index].is_pending.exchange(false)) {
    return;
  }
  for (size_t index = share_index; index < count_; index += shares_.size()) {
    (*body_)(index);
  }
  --unfinished_count_;
}

void ThreadPool::run_thread(size_t share_index) {
  shorten_time_slice();
  const std::atomic<bool>& is_pending = shares_[share_index].is_pending;
  while (true) {
    const Time spin_end = read_clock() + kSpinDuration;
    while (!is_pending && read_clock() < spin_end) {
    }
    is_pending.wait(false);
    if (is_stopping_) {
      return;
    }
    run_share(share_index);
  }
}

}  // namespace zinnia::traffic
