#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <functional>
#include <mutex>
#include <utility>

namespace zinnia {

// Runs tasks on a pool, one at a time. Unlike a strand, it yields the thread after each task, so
// the queues of one pool are served in round-robin order.
class SerialQueue {
 public:
  explicit SerialQueue(boost::asio::thread_pool& pool) : pool_(pool) {}

  void post_task(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) {
      schedule_first_task();
    }
  }

 private:
  void schedule_first_task() {
    boost::asio::post(pool_, std::bind_front(&SerialQueue::run_first_task, this));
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

  boost::asio::thread_pool& pool_;
  std::mutex mutex_;
  // The first one is scheduled or running.
  std::deque<std::function<void()>> tasks_;
};

}  // namespace zinnia
