#include "traffic/worker.h"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "base/time_slice.h"

namespace zinnia::traffic {
namespace {

constexpr uint64_t kWakeKey = UINT64_MAX;
// A worker with at least this many packets per second polls, and sends at the short interval.
constexpr double kHighRate = 400e3;
// A pinned worker polls from this rate on, because waking an idle virtual CPU can take
// milliseconds.
constexpr double kPinnedPollingRate = 10e3;
// The least time between two rounds of scheduled packets. It bounds the system calls on both ends
// of the socket, and adds half its length to the mean delay.
constexpr Duration kShortSendInterval = 20us;
constexpr Duration kParallelSendInterval = 100us;
constexpr Duration kLongSendInterval = 250us;

}  // namespace

Worker::Worker(Time origin, size_t thread_count)
    : origin_(origin),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      pool_(thread_count - 1) {}

absl::StatusOr<std::unique_ptr<Worker>> Worker::create(std::vector<PortPlan> plans, uint64_t seed,
                                                       Time origin, size_t thread_count,
                                                       const std::vector<int>& cpus) {
  std::unique_ptr<Worker> worker(new Worker(origin, thread_count));
  epoll_event event = {.events = EPOLLIN, .data = {.u64 = kWakeKey}};
  if (worker->epoll_descriptor_ < 0 || worker->wake_descriptor_ < 0 ||
      epoll_ctl(worker->epoll_descriptor_, EPOLL_CTL_ADD, worker->wake_descriptor_, &event) != 0) {
    return absl::ResourceExhaustedError("cannot create the generator's event descriptors: " +
                                        std::generic_category().message(errno));
  }
  worker->thread_ = std::jthread([self = worker.get(), plans = std::move(plans), seed,
                                  is_pinned = !cpus.empty()](const std::stop_token& stop_token) {
    // Each thread allocates its own flow tables, in parallel with the others.
    double rate = 0;
    for (const PortPlan& plan : plans) {
      self->ports_.push_back(
          std::make_unique<Port>(plan, seed, self->epoll_descriptor_, self->ports_.size()));
      if (self->ports_.back()->connection.has_rings()) {
        self->ring_port_indexes_.push_back(self->ports_.size() - 1);
      }
      rate += plan.get_packet_rate();
    }
    self->deadlines_.resize(plans.size());
    self->is_polling_ = rate >= (is_pinned ? kPinnedPollingRate : kHighRate);
    // A write to a ring needs no system call.
    const bool has_only_rings = self->ring_port_indexes_.size() == plans.size();
    self->send_interval_ = rate >= kHighRate || (self->is_polling_ && has_only_rings)
                               ? kShortSendInterval
                               : kLongSendInterval;
    if (!self->pool_.get_threads().empty()) {
      self->parallel_port_.emplace(*self->ports_.front(), self->pool_, self->origin_);
      self->send_interval_ = std::max(self->send_interval_, kParallelSendInterval);
    }
    self->run_loop(stop_token);
  });
  pthread_setname_np(worker->thread_.native_handle(), "traffic");
  for (size_t index = 0; index < cpus.size(); ++index) {
    std::jthread& thread = index == 0 ? worker->thread_ : worker->pool_.get_threads()[index - 1];
    cpu_set_t set{};
    CPU_SET(cpus[index], &set);
    if (const int error = pthread_setaffinity_np(thread.native_handle(), sizeof(set), &set)) {
      return absl::InvalidArgumentError(fmt::format("cannot pin the generator to CPU {}: {}",
                                                    cpus[index],
                                                    std::generic_category().message(error)));
    }
  }
  return worker;
}

Worker::~Worker() {
  if (thread_.joinable()) {
    thread_.request_stop();
    eventfd_write(wake_descriptor_, 1);
    thread_.join();
  }
  ports_.clear();
  close(wake_descriptor_);
  close(epoll_descriptor_);
}

std::future<void> Worker::post_task(const Task& task) {
  const std::lock_guard lock(mutex_);
  tasks_.emplace_back([this, &task] {
    for (size_t index = 0; index < ports_.size(); ++index) {
      const Time now = get_time();
      task(*ports_[index], now);
      flush_port(index, now);
    }
  });
  eventfd_write(wake_descriptor_, 1);
  return tasks_.back().get_future();
}

void Worker::run_tasks() {
  eventfd_t count = 0;
  eventfd_read(wake_descriptor_, &count);
  std::vector<std::packaged_task<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
  }
  for (std::packaged_task<void()>& task : tasks) {
    task();
  }
}

void Worker::run_loop(const std::stop_token& stop_token) {
  // The default timer slack would add up to 50 us to every sleep.
  prctl(PR_SET_TIMERSLACK, 1000);
  shorten_time_slice();
  Time next_round{};
  while (!stop_token.stop_requested()) {
    Time now = get_time();
    Time deadline = std::ranges::min(deadlines_);
    if (std::max(deadline, next_round) <= now) {
      deadline = send_due_packets(now);
      next_round = deadline <= now ? now : now + send_interval_;
      now = get_time();
    }
    const Duration timeout = std::clamp<Duration>(std::max(deadline, next_round) - now, 0s, 10s);
    wait_for_events(is_polling_ && timeout < 1ms ? 0s : timeout);
  }
}

Time Worker::send_due_packets(Time now) {
  for (size_t index = 0; index < ports_.size(); ++index) {
    if (deadlines_[index] > now) {
      continue;
    }
    if (parallel_port_) {
      parallel_port_->send_due_packets(now);
    } else {
      for (const std::unique_ptr<Peer>& peer : ports_[index]->peers) {
        peer->send_due_packets(now);
      }
    }
    flush_port(index, now);
  }
  return std::ranges::min(deadlines_);
}

void Worker::flush_port(size_t index, Time now) {
  Port& port = *ports_[index];
  if (parallel_port_) {
    parallel_port_->write_frames();
  }
  port.connection.flush_output(now);
  deadlines_[index] = port.connection.get_connect_time();
  for (const std::unique_ptr<Peer>& peer : port.peers) {
    deadlines_[index] = std::min(deadlines_[index], peer->get_next_send_time());
  }
}

void Worker::handle_events(size_t index, size_t socket_index, uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    ports_[index]->connection.handle_writable(socket_index);
  }
  const bool is_readable = (events & ~EPOLLOUT) != 0;
  if (is_readable && parallel_port_) {
    readable_socket_indexes_.push_back(socket_index);
    return;
  }
  if (is_readable) {
    ports_[index]->connection.receive_frames(socket_index, frames_);
    ports_[index]->check_frames(frames_, socket_index, get_time());
  }
  flush_port(index, get_time());
}

Duration Worker::poll_rings(Duration timeout) {
  for (const size_t index : ring_port_indexes_) {
    Connection& connection = ports_[index]->connection;
    for (size_t socket_index = 0; socket_index < connection.count_sockets(); ++socket_index) {
      const Poller::MemoryState state = connection.check_rings(socket_index, timeout > 0s);
      timeout = std::min(timeout, state.max_sleep.value_or(timeout));
      if (state.events != 0) {
        timeout = 0s;
        handle_events(index, socket_index, state.events);
      }
    }
  }
  return timeout;
}

void Worker::wait_for_events(Duration timeout) {
  timeout = poll_rings(timeout);
  if (timeout > 0s) {
    // epoll_wait has a resolution of 1 ms.
    pollfd descriptor = {.fd = epoll_descriptor_, .events = POLLIN};
    const timespec limit = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    if (ppoll(&descriptor, 1, &limit, nullptr) <= 0) {
      return;
    }
  }
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(epoll_descriptor_, events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.u64 == kWakeKey) {
      run_tasks();
    } else {
      handle_events(event.data.u64 & UINT32_MAX, event.data.u64 >> 32, event.events);
    }
  }
  if (!readable_socket_indexes_.empty()) {
    parallel_port_->receive_packets(readable_socket_indexes_);
    readable_socket_indexes_.clear();
    flush_port(0, get_time());
  }
}

}  // namespace zinnia::traffic
