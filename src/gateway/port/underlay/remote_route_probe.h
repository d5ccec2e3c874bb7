#pragma once

#include "gateway/port/attachment_port.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// For the source of a move, before its withdrawal. If any router spreads the floating address over
// both gateways by ECMP, a frame at the target does not show that all flows have left the source.
// This starts TCP connections from many ports of that address to the remote VXLAN endpoint, whose
// resets are routed like its frames. If only some arrive here, it repeats that until none does, for
// at most kRouteConvergenceTime. Never blocks.
class RemoteRouteProbe {
 public:
  // Measures the round trip to the remote endpoint, so the route must still lead here. `on_change`
  // runs from the poller.
  RemoteRouteProbe(const VxlanConfig& config, Poller& poller, std::function<void()> on_change);
  RemoteRouteProbe(const RemoteRouteProbe&) = delete;
  RemoteRouteProbe& operator=(const RemoteRouteProbe&) = delete;
  ~RemoteRouteProbe() { finish_probe(); }

  // Only the first call has an effect. The probe ends at once if the remote endpoint has not
  // answered.
  void start_probe();
  bool is_split() const { return is_split_; }
  bool is_finished() const { return is_finished_; }

 private:
  void record_first_answer();
  void start_round(Duration duration);
  void finish_round();
  void finish_probe();

  Address remote_;
  uint32_t floating_ip_;
  Poller& poller_;
  std::function<void()> on_change_;
  Poller::Handler first_handler_{[this](uint32_t /*events*/) { record_first_answer(); }};
  FileDescriptor first_socket_;
  Time first_send_time_;
  // How long a round waits for its answers. Absent before the first answer.
  std::optional<Duration> round_duration_;
  std::vector<FileDescriptor> sockets_;
  Poller::Handler timer_handler_{[this](uint32_t /*events*/) { finish_round(); }};
  FileDescriptor timer_;
  Time deadline_{};
  bool is_split_ = false;
  bool is_finished_ = false;
};

}  // namespace zinnia
