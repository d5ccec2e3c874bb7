#include "io/task_queue.h"

#include <sys/eventfd.h>

namespace zinnia {

TaskQueue::TaskQueue(Poller& poller)
    : handler_([this](uint32_t /*events*/) { collect_tasks(); }),
      event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  check_system_call(poller.watch_descriptor(event_, EPOLLIN, handler_).ok() ? 0 : -1, "epoll_ctl");
}

void TaskQueue::post_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(task));
    has_posted_tasks_ = true;
  }
  eventfd_write(event_.get_value(), 1);
}

void TaskQueue::collect_tasks() {
  eventfd_t count = 0;
  eventfd_read(event_.get_value(), &count);
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
    has_posted_tasks_ = false;
  }
  std::ranges::move(tasks, std::back_inserter(collected_));
}

bool TaskQueue::run_tasks(size_t limit) {
  if (has_posted_tasks_) {
    collect_tasks();
  }
  for (size_t count = 0; count < limit && !collected_.empty(); ++count) {
    collected_.front()();
    collected_.pop_front();
  }
  return !collected_.empty();
}

}  // namespace zinnia
