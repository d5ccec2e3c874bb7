#include "io/task_queue.h"

#include <sys/eventfd.h>

#include "base/clock.h"

namespace zinnia {

TaskQueue::TaskQueue(Poller& poller)
    : handler_([this](uint32_t /*events*/) { collect_tasks(); }),
      event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  check_system_call(poller.watch_descriptor(event_, EPOLLIN, handler_).ok() ? 0 : -1, "epoll_ctl");
}

void TaskQueue::post_task(Task task) {
  posted_.add_value(std::move(task));
  eventfd_write(event_.get_value(), 1);
}

void TaskQueue::collect_tasks() {
  eventfd_t count = 0;
  eventfd_read(event_.get_value(), &count);
  posted_.take_values(collected_);
}

bool TaskQueue::run_tasks(Duration max_duration) {
  if (!posted_.is_empty()) {
    collect_tasks();
  }
  if (collected_.empty()) {
    return false;
  }
  const Time end = read_clock() + max_duration;
  do {
    collected_.front()();
    collected_.pop_front();
  } while (!collected_.empty() && read_clock() < end);
  return !collected_.empty();
}

}  // namespace zinnia
