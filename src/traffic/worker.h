#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "traffic/parallel_port.h"
#include "traffic/port.h"
#include "traffic/round_policy.h"
#include "traffic/thread_pool.h"

namespace zinnia::traffic {

// A thread that owns some ports. Other threads reach them only through post_task().
class Worker {
 public:
  using Task = std::function<void(Port&, Time now)>;

  // A `thread_count` above 1 requires a single plan with lanes. `cpus` is empty, or has one CPU for
  // each thread.
  static absl::StatusOr<std::unique_ptr<Worker>> create(std::vector<PortPlan> plans, uint64_t seed,
                                                        Time origin, size_t thread_count,
                                                        const std::vector<int>& cpus);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  // Runs `task` for each port on the worker's thread. It must outlive the returned future's wait.
  std::future<void> post_task(const Task& task);

 private:
  Worker(Time origin, size_t thread_count);

  Time get_time() const { return read_clock() - origin_; }
  void run_loop(const std::stop_token& stop_token);
  // Returns the earliest time at which a port has more work.
  Time send_due_packets(Time now);
  // Returns whether it has handled any.
  bool wait_for_events(Duration timeout);
  // Sleeps until `end`, unless a task arrives.
  void wait_for_task(Time end);
  // Handles the events of memif connections, and returns whether there were any. Lowers `timeout`
  // to the longest sleep that they allow, and before a sleep enables their interrupts.
  bool poll_rings(Duration& timeout);
  void handle_events(size_t index, size_t socket_index, uint32_t events);
  void run_tasks();
  void flush_port(size_t index, Time now);

  Time origin_;
  int epoll_descriptor_;
  int wake_descriptor_;
  RoundPolicy policy_;
  std::vector<std::unique_ptr<Port>> ports_;
  // By port: when it has more work, the earliest time of its next round, and the least time between
  // two of those.
  std::vector<Time> deadlines_;
  std::vector<Time> next_round_times_;
  std::vector<Duration> round_intervals_;
  // The indexes of the ports with memif connections.
  std::vector<size_t> ring_port_indexes_;
  std::vector<Bytes> frames_;
  ThreadPool pool_;
  // Of the only port, if the pool has threads.
  std::optional<ParallelPort> parallel_port_;
  std::vector<size_t> readable_socket_indexes_;
  std::mutex mutex_;
  std::vector<std::packaged_task<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace zinnia::traffic
