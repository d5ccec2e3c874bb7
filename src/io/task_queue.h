#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "io/poller.h"

namespace zinnia {

// Hands tasks from any thread to the thread that waits on a Poller.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  explicit TaskQueue(Poller& poller);

  // Thread-safe. Wakes the poller.
  void post_task(Task task);

  // Runs, in order, at most `limit` of the posted tasks, with or without a dispatch of the poller.
  // They run here and not in the dispatch because they may destroy handlers. Returns whether more
  // remain.
  bool run_tasks(size_t limit);

 private:
  void collect_tasks();

  Poller::Handler handler_;
  FileDescriptor event_;
  // Never held across a system call or a task.
  std::mutex mutex_;
  std::vector<Task> posted_;
  std::atomic<bool> has_posted_tasks_ = false;
  std::deque<Task> collected_;
};

}  // namespace zinnia
