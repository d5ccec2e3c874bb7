#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <utility>

#include "controller/thread_pool.h"

namespace zinnia {

// Runs a client's tasks on a pool, one at a time, and yields the thread after each.
class SerialQueue {
 public:
  SerialQueue(ThreadPool& pool, std::string client_name)
      : pool_(pool), client_name_(std::move(client_name)) {}

  void post_task(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) {
      schedule_first_task();
    }
  }

 private:
  void schedule_first_task() {
    pool_.post_task(client_name_, std::bind_front(&SerialQueue::run_first_task, this));
  }

  void run_first_task() {
    std::unique_lock lock(mutex_);
    const std::function<void()> task = std::move(tasks_.front());
    lock.unlock();
    task();
    lock.lock();
    tasks_.pop_front();
    if (!tasks_.empty()) {
      schedule_first_task();
    }
  }

  ThreadPool& pool_;
  const std::string client_name_;
  std::mutex mutex_;
  // The first one is scheduled or running.
  std::deque<std::function<void()>> tasks_;
};

}  // namespace zinnia
