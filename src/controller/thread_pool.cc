#include "controller/thread_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

namespace zinnia {

ThreadPool::ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {
  threads_.emplace_back([this] { run_tasks(); });
}

void ThreadPool::post_task(const std::string& client_name, std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  queues_[client_name].push_back(std::move(task));
  ++task_count_;
  condition_.notify_one();
  if (is_joining_ || threads_.size() >= std::min(task_count_, max_thread_count_)) {
    return;
  }
  try {
    threads_.emplace_back([this] { run_tasks(); });
  } catch (const std::system_error& error) {
    if (!std::exchange(has_logged_failure_, true)) {
      spdlog::warn("api: requests queue, because thread {} of a pool of {} cannot start: {}",
                   threads_.size() + 1, max_thread_count_, error.what());
    }
  }
}

void ThreadPool::join_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_joining_ = true;
  }
  condition_.notify_all();
  threads_.clear();
}

void ThreadPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_joining_ || !queues_.empty(); });
    if (queues_.empty()) {
      return;
    }
    std::function<void()> task = take_task();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    --task_count_;
    if (!is_joining_ && threads_.size() > task_count_ + kMaxIdleThreadCount) {
      const std::jthread previous_thread = remove_current_thread();
      lock.unlock();
      return;
    }
  }
}

std::jthread ThreadPool::remove_current_thread() {
  const auto thread =
      std::ranges::find(threads_, std::this_thread::get_id(), &std::jthread::get_id);
  std::jthread previous_thread = std::exchange(exited_thread_, std::move(*thread));
  threads_.erase(thread);
  return previous_thread;
}

std::function<void()> ThreadPool::take_task() {
  auto queue = queues_.upper_bound(last_client_name_);
  if (queue == queues_.end()) {
    queue = queues_.begin();
  }
  last_client_name_ = queue->first;
  std::function<void()> task = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) {
    queues_.erase(queue);
  }
  return task;
}

}  // namespace zinnia
