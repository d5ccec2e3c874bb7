#include "io/poller.h"

#include <poll.h>

#include <algorithm>
#include <span>

#include "base/check.h"

namespace zinnia {
namespace {

// A notification costs about as much CPU time as this many checks of unchanged memory.
constexpr uint32_t kMaxEmptyCheckCount = 256;

timespec convert_timeout(Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  return {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
}

}  // namespace

Poller::Handler::~Handler() {
  if (poller_ != nullptr) {
    poller_->stop_polling(*this);
    poller_->handlers_.erase(id_);
  }
}

Poller::Poller() : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  const timespec zero{};
  check_system_call(epoll_pwait2(epoll_.get_value(), events_.data(), 1, &zero, nullptr),
                    "epoll_pwait2, which needs Linux 5.11");
}

absl::Status Poller::watch_descriptor(const FileDescriptor& descriptor, uint32_t events,
                                      Handler& handler) {
  if (std::exchange(handler.poller_, this) == nullptr) {
    handler.id_ = ++last_handler_id_;
    handlers_[handler.id_] = &handler;
  }
  epoll_event event{.events = events, .data = {.u64 = handler.id_}};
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

void Poller::poll_memory(Handler& handler, MemoryCheck check) {
  ZINNIA_CHECK(handler.poller_ == this);
  if (!std::exchange(handler.is_polled_, true)) {
    polled_memory_.push_back({&handler, std::move(check)});
  }
}

void Poller::stop_polling(Handler& handler) {
  if (std::exchange(handler.is_polled_, false)) {
    std::erase_if(polled_memory_,
                  [&](const PolledMemory& memory) { return memory.handler == &handler; });
  }
}

Duration Poller::check_memory(Duration timeout) {
  memory_events_.clear();
  const bool may_sleep = timeout > Duration::zero();
  for (PolledMemory& memory : polled_memory_) {
    const MemoryState state =
        memory.check(may_sleep || ++memory.empty_check_count >= kMaxEmptyCheckCount);
    if (state.events == 0) {
      timeout = std::min(timeout, state.max_sleep.value_or(timeout));
      if (!state.max_sleep.has_value()) {
        std::exchange(memory.handler, nullptr)->is_polled_ = false;
      }
      continue;
    }
    memory.empty_check_count = 0;
    timeout = Duration::zero();
    memory_events_.push_back({.events = state.events, .data = {.u64 = memory.handler->id_}});
  }
  std::erase_if(polled_memory_,
                [](const PolledMemory& memory) { return memory.handler == nullptr; });
  return timeout;
}

bool Poller::wait_for_events(Duration timeout) {
  // Notifications are requested only if the thread will sleep.
  check_memory(Duration::zero());
  timeout = memory_events_.empty() && timeout > Duration::zero() ? check_memory(timeout)
                                                                 : Duration::zero();
  if (has_remaining_events_) {
    events_.resize(2 * events_.size());
  }
  const timespec limit = convert_timeout(timeout);
  // The only possible error is EINTR.
  const size_t ready_count = std::max(
      0, epoll_pwait2(epoll_.get_value(), events_.data(), events_.size(), &limit, nullptr));
  has_remaining_events_ = ready_count == events_.size();
  event_count_ = ready_count;
  events_.resize(std::max(events_.size(), event_count_ + memory_events_.size()));
  for (const epoll_event& event : memory_events_) {
    events_[event_count_++] = event;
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
