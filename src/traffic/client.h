#pragma once

#include "traffic/peer.h"

namespace zinnia::traffic {

// Opens and closes the flows of one path.
class Client final : public Peer {
 public:
  Client(PathPlan plan, uint64_t seed, Connection& connection);

  void start_sweep(Time now) override;
  void add_progress(Progress& progress) const override;

 private:
  double get_rate(Schedule schedule) const override;
  bool send_scheduled(Schedule schedule, Time time) override;
  void handle_packet(const Packet& packet, FlowState& state, Time now) override;

  void open_flow(Time time);
  void close_flow(uint32_t flow, Time time);
  // `age` 0 is the newest.
  uint32_t get_short_flow(uint32_t age) const;
  bool send_keepalive(Time time);
  void send_malformed_packet(Time time);

  uint64_t short_flow_threshold_;
  uint64_t reset_threshold_;
  uint64_t opened_count_ = 0;
  uint64_t answered_count_ = 0;
  bool is_window_full_ = false;
  // Keepalives alternate between the two kinds of flow in proportion to their numbers.
  uint64_t keepalive_count_ = 0;
  uint32_t next_persistent_keepalive_ = 0;
  uint64_t next_short_keepalive_ = 0;
  uint32_t malformed_count_ = 0;
};

}  // namespace zinnia::traffic
