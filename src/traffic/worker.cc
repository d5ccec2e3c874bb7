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
#include <fstream>
#include <system_error>

#include "base/time_slice.h"

namespace zinnia::traffic {
namespace {

constexpr uint64_t kWakeKey = UINT64_MAX;

// The time that the calling thread has been runnable without a CPU, or zero on a kernel without
// CONFIG_SCHED_INFO.
Duration read_cpu_wait_time() {
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_ns >> wait_ns;
  return Duration(wait_ns);
}

// Returns whether `descriptor` is readable. epoll_wait has a resolution of 1 ms.
bool poll_descriptor(int descriptor, Duration timeout) {
  pollfd request = {.fd = descriptor, .events = POLLIN};
  const timespec limit = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  return ppoll(&request, 1, &limit, nullptr) > 0;
}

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
      self->round_intervals_.push_back(RoundPolicy::get_port_interval(
          plan.get_packet_rate(), self->ports_.back()->connection.has_rings()));
    }
    self->deadlines_.resize(plans.size());
    self->next_round_times_.resize(plans.size());
    if (!self->pool_.get_threads().empty()) {
      self->parallel_port_.emplace(*self->ports_.front(), self->pool_, self->origin_);
    }
    self->policy_ = RoundPolicy({.packets_per_s = rate,
                                 .is_pinned = is_pinned,
                                 .has_only_rings = self->ring_port_indexes_.size() == plans.size(),
                                 .has_thread_pool = self->parallel_port_.has_value()});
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
  Time next_sample_time{};
  Time input_time{};
  while (!stop_token.stop_requested()) {
    Time now = get_time();
    if (now >= next_sample_time) {
      next_sample_time = now + RoundPolicy::kSampleInterval;
      policy_.add_sample(now, read_cpu_wait_time());
    }
    Time deadline = std::ranges::min(deadlines_);
    if (std::max(deadline, next_round) <= now) {
      deadline = send_due_packets(now);
      next_round = deadline <= now ? now : now + policy_.get_interval();
      now = get_time();
    }
    const Time wake_time = std::clamp(std::max(deadline, next_round), now, now + 10s);
    const Time batch_end = std::min(wake_time, input_time + policy_.get_interval());
    if (policy_.is_contended() && now < batch_end) {
      // One pass may leave input, so only an empty one permits the sleep.
      if (!wait_for_events(0s)) {
        wait_for_task(batch_end);
      }
    } else if (wait_for_events(policy_.is_spinning() && wake_time - now < 1ms ? 0s
                                                                              : wake_time - now)) {
      input_time = get_time();
    }
  }
}

void Worker::wait_for_task(Time end) {
  poll_descriptor(wake_descriptor_, std::max<Duration>(end - get_time(), 0s));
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
    const bool has_backlog = ports_[index]->get_next_send_time() <= now;
    next_round_times_[index] = has_backlog ? now : now + round_intervals_[index];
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
  deadlines_[index] = std::min(port.connection.get_connect_time(),
                               std::max(port.get_next_send_time(), next_round_times_[index]));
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

bool Worker::poll_rings(Duration& timeout) {
  bool has_events = false;
  for (const size_t index : ring_port_indexes_) {
    Connection& connection = ports_[index]->connection;
    for (size_t socket_index = 0; socket_index < connection.count_sockets(); ++socket_index) {
      const Poller::MemoryState state = connection.check_rings(socket_index, timeout > 0s);
      timeout = std::min(timeout, state.max_sleep.value_or(timeout));
      if (state.events != 0) {
        timeout = 0s;
        has_events = true;
        handle_events(index, socket_index, state.events);
      }
    }
  }
  return has_events;
}

bool Worker::wait_for_events(Duration timeout) {
  const bool has_ring_events = poll_rings(timeout);
  if (timeout > 0s && !poll_descriptor(epoll_descriptor_, timeout)) {
    return false;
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
  return has_ring_events || count > 0;
}

}  // namespace zinnia::traffic
