#pragma once

#include <deque>
#include <functional>

#include "base/time.h"
#include "io/concurrent_inbox.h"
#include "io/poller.h"

namespace zinnia {

// Hands tasks from any thread to the thread that waits on a Poller.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  explicit TaskQueue(Poller& poller);

  // Thread-safe. Wakes the poller.
  void post_task(Task task);

  // Runs, in order, the posted tasks until `max_duration` has passed, with or without a dispatch of
  // the poller. They run here and not in the dispatch because they may destroy handlers. Returns
  // whether more remain.
  bool run_tasks(Duration max_duration);

 private:
  void collect_tasks();

  Poller::Handler handler_;
  FileDescriptor event_;
  ConcurrentInbox<Task> posted_;
  std::deque<Task> collected_;
};

}  // namespace zinnia
