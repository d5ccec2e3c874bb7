#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "switch/poller.h"

namespace zinnia {

// Hands tasks from any thread to the thread that waits on a Poller.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  explicit TaskQueue(Poller& poller);

  // Thread-safe. Wakes the poller.
  void post_task(Task task);

  // Runs, in order, at most `limit` of the tasks that the poller's dispatches have collected. They
  // run here and not in the dispatch because they may destroy handlers. Returns whether more
  // remain.
  bool run_tasks(size_t limit);

 private:
  void collect_tasks();

  Poller::Handler handler_;
  FileDescriptor event_;
  // Never held across a system call or a task.
  std::mutex mutex_;
  std::vector<Task> posted_;
  std::deque<Task> collected_;
};

}  // namespace zinnia
