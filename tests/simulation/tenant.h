#pragma once

#include "simulation/cluster.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation {

// The hosts behind the two attachments of one slice, and the record of what they sent. `lan` opens
// flows, and `wan` sends on those that it has seen, so each such packet depends on released state.
// All slices use the same addresses.
class Tenant : public Observer {
 public:
  struct Flow {
    // As `lan` sends it, and as `wan` first received it.
    FlowTuple tuple;
    std::optional<FlowTuple> translated_tuple;
  };
  struct Packet {
    uint32_t flow_index;
    uint32_t size;
    Time sent_at;
  };

  Tenant(Cluster& cluster, const Slice& slice);

  void stop_traffic() { is_stopped_ = true; }
  // Sends nothing while the side's attachment is down, or if `wan` has seen no flow.
  void send_packets(size_t side, size_t count);

  const Slice& get_slice() const { return slice_; }
  const std::vector<Flow>& get_flows() const { return flows_; }
  // By sequence number.
  const std::vector<Packet>& get_packets(size_t side) const { return packets_[side]; }
  // Earlier flows predate a state loss. They are no longer used, and their state is not checked.
  size_t get_first_valid_flow() const { return first_valid_flow_; }

 private:
  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_transaction(const std::vector<RecordWrite>& writes) override;

  void schedule_traffic();
  void schedule_burst(size_t remaining_count, Duration interval);
  size_t draw_outbound_flow();

  Environment& environment_;
  Random& random_;
  const Slice& slice_;
  std::vector<Flow> flows_;
  size_t first_valid_flow_ = 0;
  // The valid flows that `wan` has seen.
  std::vector<uint32_t> open_flow_indexes_;
  std::array<std::vector<Packet>, 2> packets_;
  Time last_phase_change_{};
  bool is_stopped_ = false;
};

}  // namespace zinnia::simulation
