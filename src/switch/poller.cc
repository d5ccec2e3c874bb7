#include "switch/poller.h"

#include <span>

namespace zinnia {

Poller::Poller() : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  const timespec zero{};
  check_system_call(epoll_pwait2(epoll_.get_value(), events_.data(), 1, &zero, nullptr),
                    "epoll_pwait2, which needs Linux 5.11");
}

absl::Status Poller::watch_descriptor(const FileDescriptor& descriptor, uint32_t events,
                                      Handler& handler) {
  epoll_event event{.events = events, .data = {.ptr = &handler}};
  if (epoll_ctl(epoll_.get_value(), EPOLL_CTL_MOD, descriptor.get_value(), &event) != 0 &&
      epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, descriptor.get_value(), &event) != 0) {
    return make_errno_status("epoll_ctl");
  }
  return absl::OkStatus();
}

void Poller::unwatch_descriptor(const FileDescriptor& descriptor) {
  epoll_ctl(epoll_.get_value(), EPOLL_CTL_DEL, descriptor.get_value(), nullptr);
}

bool Poller::wait_for_events(Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  // The only possible error is EINTR.
  event_count_ = std::max(
      0, epoll_pwait2(epoll_.get_value(), events_.data(), events_.size(), &limit, nullptr));
  return event_count_ > 0;
}

void Poller::dispatch_events() {
  for (const epoll_event& event : std::span(events_).first(std::exchange(event_count_, 0))) {
    (*static_cast<Handler*>(event.data.ptr))(event.events);
  }
}

}  // namespace zinnia
