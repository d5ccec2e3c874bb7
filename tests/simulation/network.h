#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "simulation/process.h"

namespace zinnia::simulation {

inline Duration compute_transfer_time(uint64_t byte_count, uint64_t bytes_per_s) {
  return Duration(byte_count * (1s / 1ns) / bytes_per_s);
}

// The paths between processes. Datagrams are lost, duplicated and reordered. Control messages are
// reliable and ordered on each path, as over TCP, so a cut only delays them.
class Network {
 public:
  // Each counts the active faults on one direction of a path.
  struct PathFaults {
    int cut_count = 0;
    // Cuts that affect datagrams only.
    int datagram_cut_count = 0;
    int loss_burst_count = 0;
    // These drop the datagrams above Profile::reduced_datagram_size.
    int reduced_mtu_count = 0;
    int control_delay_count = 0;
    // Applies where it exceeds the profile's loss probability.
    double min_loss_probability = 0;
  };

  Network(Environment& environment, size_t process_count)
      : environment_(environment),
        process_count_(process_count),
        paths_(process_count * process_count) {}

  PathFaults& get_faults(const Process& from, const Process& to) {
    return get_path(from, to).faults;
  }
  bool is_dropping_datagrams(const Process& from, const Process& to) {
    const PathFaults& faults = get_faults(from, to);
    return faults.cut_count + faults.datagram_cut_count + faults.loss_burst_count > 0;
  }
  bool is_delaying_control_messages(const Process& from, const Process& to) {
    const Path& path = get_path(from, to);
    return path.faults.cut_count + path.faults.control_delay_count > 0 || path.backoff > 0ns;
  }

  // Returns the delay of each copy of a datagram of `size` bytes that arrives.
  absl::InlinedVector<Duration, 2> transmit_datagram(const Process& from, const Process& to,
                                                     size_t size);
  // Posts `action` to `to`, after all earlier ones of this path.
  void send_control_message(const Process& from, Process& to, Action action);

 private:
  struct ControlMessage {
    Time arrival_time;
    Action action;
  };
  struct Path {
    PathFaults faults;
    std::deque<ControlMessage> control_messages;
    // Zero unless the control messages wait for a retransmission.
    Duration backoff{};
  };

  Path& get_path(const Process& from, const Process& to) {
    return paths_[from.index * process_count_ + to.index];
  }
  Duration draw_delay(const Process& from, const Process& to);
  // Returns the queueing delay at the path's bottleneck, or nothing if its queue is full.
  std::optional<Duration> enqueue_datagram(const Process& from, const Process& to, size_t size);
  void deliver_control_messages(Path& path, Process& to);

  Environment& environment_;
  size_t process_count_;
  std::vector<Path> paths_;
  // When each bottleneck's queue is empty: by pair of sites, and by receiving machine in a site.
  std::map<std::pair<size_t, size_t>, Time> wan_idle_times_;
  std::map<size_t, Time> lan_idle_times_;
};

}  // namespace zinnia::simulation
