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
#include "traffic/connection.h"
#include "traffic/peer.h"

namespace zinnia::traffic {

// One attachment and the peers of one side of one tenant that use it.
struct PortPlan {
  // One for each gateway.
  std::vector<SocketAddress> addresses;
  bool is_server = false;
  uint32_t path_count = 0;
  std::vector<PathPlan> paths;
  bool has_lanes = false;

  // Sent and received together.
  double get_packet_rate() const;
};

struct Port {
  Port(const PortPlan& plan, uint64_t seed, int epoll_descriptor, uint64_t epoll_key);

  Connection connection;
  std::vector<std::unique_ptr<Peer>> peers;
  // Paths that use another attachment map to the first peer, which reports their packets.
  std::vector<Peer*> peers_by_path;
};

// A thread that owns some ports. Other threads reach them only through post_task().
class Worker {
 public:
  using Task = std::function<void(Port&, Time now)>;

  static absl::StatusOr<std::unique_ptr<Worker>> create(std::vector<PortPlan> plans, uint64_t seed,
                                                        Time origin, std::optional<int> cpu);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  // Runs `task` for each port on the worker's thread. It must outlive the returned future's wait.
  std::future<void> post_task(const Task& task);

 private:
  struct ParsedFrame {
    FrameStatus status;
    Packet packet;
    Peer* peer;
    uint32_t flow;
  };

  explicit Worker(Time origin);

  Time get_time() const { return read_clock() - origin_; }
  void run_loop(const std::stop_token& stop_token);
  // Returns the earliest time at which a port has more work.
  Time send_due_packets(Time now);
  void wait_for_events(Duration timeout);
  void run_tasks();
  void receive_packets(Port& port, size_t socket_index);
  static void check_frames(Port& port, std::span<const Bytes> frames, Time now);
  void flush_port(size_t index, Time now);

  Time origin_;
  int epoll_descriptor_;
  int wake_descriptor_;
  bool is_polling_ = false;
  Duration send_interval_{};
  std::vector<std::unique_ptr<Port>> ports_;
  std::vector<Time> deadlines_;
  std::vector<Bytes> frames_;
  std::mutex mutex_;
  std::vector<std::packaged_task<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace zinnia::traffic
