#include "io/poller.h"

#include <poll.h>

#include <algorithm>
#include <span>

namespace zinnia {
namespace {

timespec convert_timeout(Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  return {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
}

}  // namespace

Poller::Handler::~Handler() {
  if (poller_ != nullptr) {
    poller_->handlers_.erase(id_);
  }
}

Poller::Poller() : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  const timespec zero{};
  check_system_call(epoll_pwait2(epoll_.get_value(), events_.data(), 1, &zero, nullptr),
                    "epoll_pwait2, which needs Linux 5.11");
}

absl::Status Poller::watch_descriptor(const FileDescriptor& descriptor, uint32_t events,
                                      Handler& handler, size_t group) {
  if (std::exchange(handler.poller_, this) == nullptr) {
    last_handler_id_ += GroupSet().size();
    handler.id_ = last_handler_id_;
    handlers_[handler.id_] = &handler;
  }
  epoll_event event{.events = events, .data = {.u64 = handler.id_ + group}};
  if (epoll_ctl(epoll_.get_value(), EPOLL_CTL_MOD, descriptor.get_value(), &event) != 0 &&
      epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, descriptor.get_value(), &event) != 0) {
    return make_errno_status("epoll_ctl");
  }
  return absl::OkStatus();
}

void Poller::unwatch_descriptor(const FileDescriptor& descriptor) {
  epoll_ctl(epoll_.get_value(), EPOLL_CTL_DEL, descriptor.get_value(), nullptr);
  retained_events_.clear();
}

bool Poller::wait_for_events(Duration timeout, GroupSet deferred_groups) {
  if (has_remaining_events_) {
    events_.resize(2 * events_.size());
  }
  const timespec limit = convert_timeout(timeout);
  // The only possible error is EINTR.
  const size_t ready_count = std::max(
      0, epoll_pwait2(epoll_.get_value(), events_.data(), events_.size(), &limit, nullptr));
  has_remaining_events_ = ready_count == events_.size();
  event_count_ = 0;
  for (epoll_event event : std::span(events_).first(ready_count)) {
    const size_t group = event.data.u64 % deferred_groups.size();
    event.data.u64 -= group;
    const auto has_same_handler = [&](const epoll_event& other) {
      return other.data.u64 == event.data.u64;
    };
    if (event.events != EPOLLIN || !deferred_groups[group] ||
        std::ranges::any_of(retained_events_, has_same_handler)) {
      events_[event_count_++] = event;
    }
  }
  retained_events_.clear();
  return event_count_ > 0;
}

void Poller::dispatch_events() {
  if (has_retained_events()) {
    std::ranges::copy(retained_events_, events_.begin());
    event_count_ = retained_events_.size();
    retained_events_.clear();
  }
  has_remaining_input_ = false;
  for (const epoll_event& event : std::span(events_).first(std::exchange(event_count_, 0))) {
    running_handler_id_ = event.data.u64;
    if (const auto entry = handlers_.find(running_handler_id_); entry != handlers_.end()) {
      entry->second->callback_(event.events);
    }
  }
  running_handler_id_ = 0;
}

void Poller::retain_event(bool has_remaining_input) {
  has_remaining_input_ |= has_remaining_input;
  if (const uint64_t id = std::exchange(running_handler_id_, 0); id != 0) {
    retained_events_.push_back({.events = EPOLLIN, .data = {.u64 = id}});
  }
}

bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout) {
  const timespec limit = convert_timeout(timeout);
  pollfd request{.fd = descriptor.get_value(), .events = POLLIN};
  return ppoll(&request, 1, &limit, nullptr) > 0;
}

}  // namespace zinnia
