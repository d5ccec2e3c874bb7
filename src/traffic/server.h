#pragma once

#include "traffic/peer.h"

namespace zinnia::traffic {

// Answers the flows of one path, sends the reverse traffic and runs the final probe. It learns of
// flows only from the packets that it receives.
class Server final : public Peer {
 public:
  Server(PathPlan plan, uint64_t seed, Connection& connection);

  void start_sweep(Time now) override;
  void add_progress(Progress& progress) const override;

 private:
  double get_rate(Schedule schedule) const override;
  bool send_scheduled(Schedule schedule, Time time) override;
  void accept_flow(uint32_t flow) override;
  void handle_packet(const Packet& packet, FlowState& state, Time now) override;

  void send_probe(Time time);

  // The client's count of opened flows, as of the newest short flow seen.
  uint64_t opened_count_;
  uint32_t probe_index_ = 0;
};

}  // namespace zinnia::traffic
