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
#include "traffic/client.h"
#include "traffic/server.h"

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
constexpr Duration kLongSendInterval = 250us;

}  // namespace

double PortPlan::get_packet_rate() const {
  double rate = 0;
  for (const PathPlan& path : paths) {
    rate += std::max(path.get_profile().packets_per_s(), 3 * path.get_profile().new_flows_per_s());
  }
  return rate;
}

Port::Port(const PortPlan& plan, uint64_t seed, int epoll_descriptor, uint64_t epoll_key)
    : connection(plan.addresses, epoll_descriptor, epoll_key, plan.has_lanes) {
  for (const PathPlan& path : plan.paths) {
    if (plan.is_server) {
      peers.push_back(std::make_unique<Server>(path, seed, connection));
    } else {
      peers.push_back(std::make_unique<Client>(path, seed, connection));
    }
    peers_by_path.resize(plan.path_count, peers.front().get());
    peers_by_path[path.get_path()] = peers.back().get();
  }
}

Worker::Worker(Time origin)
    : origin_(origin),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

absl::StatusOr<std::unique_ptr<Worker>> Worker::create(std::vector<PortPlan> plans, uint64_t seed,
                                                       Time origin, std::optional<int> cpu) {
  std::unique_ptr<Worker> worker(new Worker(origin));
  epoll_event event = {.events = EPOLLIN, .data = {.u64 = kWakeKey}};
  if (worker->epoll_descriptor_ < 0 || worker->wake_descriptor_ < 0 ||
      epoll_ctl(worker->epoll_descriptor_, EPOLL_CTL_ADD, worker->wake_descriptor_, &event) != 0) {
    return absl::ResourceExhaustedError("cannot create the generator's event descriptors: " +
                                        std::generic_category().message(errno));
  }
  worker->thread_ = std::jthread([self = worker.get(), plans = std::move(plans), seed,
                                  cpu](const std::stop_token& stop_token) {
    // Each thread allocates its own flow tables, in parallel with the others.
    double rate = 0;
    for (const PortPlan& plan : plans) {
      self->ports_.push_back(
          std::make_unique<Port>(plan, seed, self->epoll_descriptor_, self->ports_.size()));
      rate += plan.get_packet_rate();
    }
    self->deadlines_.resize(plans.size());
    self->is_polling_ = rate >= (cpu ? kPinnedPollingRate : kHighRate);
    self->send_interval_ = rate >= kHighRate ? kShortSendInterval : kLongSendInterval;
    self->run_loop(stop_token);
  });
  pthread_setname_np(worker->thread_.native_handle(), "traffic");
  if (cpu) {
    cpu_set_t cpus{};
    CPU_SET(*cpu, &cpus);
    if (const int error =
            pthread_setaffinity_np(worker->thread_.native_handle(), sizeof(cpus), &cpus)) {
      return absl::InvalidArgumentError(fmt::format("cannot pin the generator to CPU {}: {}", *cpu,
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
    if (deadlines_[index] <= now) {
      for (const std::unique_ptr<Peer>& peer : ports_[index]->peers) {
        peer->send_due_packets(now);
      }
      flush_port(index, now);
    }
  }
  return std::ranges::min(deadlines_);
}

void Worker::flush_port(size_t index, Time now) {
  Port& port = *ports_[index];
  port.connection.flush_output(now);
  deadlines_[index] = port.connection.get_connect_time();
  for (const std::unique_ptr<Peer>& peer : port.peers) {
    deadlines_[index] = std::min(deadlines_[index], peer->get_next_send_time());
  }
}

void Worker::wait_for_events(Duration timeout) {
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
      continue;
    }
    const size_t index = event.data.u64 & UINT32_MAX;
    const size_t socket_index = event.data.u64 >> 32;
    if ((event.events & EPOLLOUT) != 0) {
      ports_[index]->connection.handle_writable(socket_index);
    }
    if ((event.events & ~EPOLLOUT) != 0) {
      receive_packets(*ports_[index], socket_index);
    }
    flush_port(index, get_time());
  }
}

void Worker::receive_packets(Port& port, size_t socket_index) {
  port.connection.receive_frames(socket_index, frames_);
  const Time now = get_time();
  std::span<const Bytes> frames = frames_;
  if (const std::optional<size_t> index = port.connection.get_takeover_index()) {
    check_frames(port, frames.first(*index), now);
    frames = frames.subspan(*index);
    for (const std::unique_ptr<Peer>& peer : port.peers) {
      peer->record_takeover(now);
    }
  }
  check_frames(port, frames, now);
}

void Worker::check_frames(Port& port, std::span<const Bytes> frames, Time now) {
  const auto path_count = static_cast<uint32_t>(port.peers_by_path.size());
  // Parsing a group before checking it overlaps the cache misses on the flow table.
  std::array<ParsedFrame, 32> group;
  for (size_t begin = 0; begin < frames.size(); begin += group.size()) {
    const size_t count = std::min(group.size(), frames.size() - begin);
    for (size_t index = 0; index < count; ++index) {
      ParsedFrame& parsed = group[index];
      parsed.status = parse_frame(frames[begin + index], parsed.packet);
      parsed.peer = port.peers_by_path[parsed.packet.tag.flow % path_count];
      parsed.flow = parsed.packet.tag.flow / path_count;
    }
    for (const ParsedFrame& parsed : std::span(group).first(count)) {
      parsed.peer->prefetch_flow(parsed.flow);
    }
    for (const ParsedFrame& parsed : std::span(group).first(count)) {
      parsed.peer->receive_packet(parsed.status, parsed.packet, parsed.flow, now);
    }
  }
}

}  // namespace zinnia::traffic
