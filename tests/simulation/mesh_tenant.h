#pragma once

#include "simulation/checkers/protection_tracker.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation {

// The index of the attachment to which a MeshTenant has addressed `frame`.
size_t read_mesh_destination(Bytes frame);

// The hosts of a slice with three or more attachments, and the checker of their record. There is
// one flow from each attachment to each other one.
class MeshTenant : public Observer {
 public:
  struct Flow {
    uint32_t sent_count = 0;
    uint32_t delivered_count = 0;
    // The sizes of the packets after the last delivered one.
    std::deque<size_t> pending_sizes;
    // Set by a fault. Packets may be lost until one with at least this sequence number arrives.
    std::optional<uint32_t> fault_window_end;
  };

  MeshTenant(Cluster& cluster, const Slice& slice);

  // `source` and `destination` are attachment indexes. Sends nothing while the source is down, or
  // above the contracted rate.
  void send_packet(size_t source, size_t destination, size_t size);
  // Sends one packet per `interval` for `duration`, and returns at once.
  void start_flow(size_t source, size_t destination, size_t size, Duration interval,
                  Duration duration);
  // Sends one packet on every flow, or only on those whose last packet has not arrived.
  void probe_flows(bool includes_idle_flows);

  const Slice& get_slice() const { return slice_; }
  const ProtectionTracker& get_protection() const { return protection_; }
  const Flow& get_flow(size_t source, size_t destination) { return flows_[{source, destination}]; }
  // The sum of every flow's `pending_sizes`.
  uint64_t get_pending_byte_count() const { return pending_byte_count_; }

 private:
  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_state_loss(const Slice& slice, int vswitch_index) override;
  void handle_tick() override;
  void check_final_state() override;

  // For the flows from and to `gateway`, or for all flows if it is null.
  void extend_fault_windows(const SimulatedSwitch* gateway);

  Cluster& cluster_;
  Environment& environment_;
  const Slice& slice_;
  ProtectionTracker protection_;
  // By source and destination.
  std::map<std::pair<size_t, size_t>, Flow> flows_;
  // By source: when its packets so far would have been sent at the contracted rate.
  std::vector<Time> conforming_times_;
  uint64_t pending_byte_count_ = 0;
  // Since the last tick.
  bool had_double_fault_ = false;
  bool has_lost_state_ = false;
};

}  // namespace zinnia::simulation
