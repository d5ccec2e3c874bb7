#pragma once

#include "simulation/cluster.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation {

// A gateway allows a burst of 250 ms at the contracted rate.
inline constexpr Duration kMaxBurstDuration = 200ms;

// The hosts behind the two attachments of one slice, and the record of what they sent. `lan` opens
// flows, and `wan` sends on those that it has seen, so each such packet depends on released state.
// All slices use the same addresses.
class Tenant : public Observer {
 public:
  // With parallel routes, the flows are spread over this many hosts of `lan`.
  static constexpr uint32_t kHostCount = 8;
  static constexpr uint16_t kFirstPort = 2000;
  // A sharded NAT may have static mappings for this many ports of each.
  static constexpr uint16_t kPublishedPortCount = 4;

  struct Flow {
    // As `lan` sends it, and as `wan` first received it.
    FlowTuple tuple;
    std::optional<FlowTuple> translated_tuple;
  };
  struct Packet {
    uint32_t flow_index;
    uint32_t size;
    Time sent_at;
    // The size of the side's earlier records that the gateway accepted.
    uint64_t offset;
    size_t gateway_index;
    // The attachment's `queue_full` counter rose when this packet was sent.
    bool is_overflow = false;
  };

  Tenant(Cluster& cluster, const Slice& slice);

  // A `size` of zero draws each frame's size. Sends nothing while the side's attachment is down,
  // above the contracted rate, or if `wan` has seen no flow.
  void send_packets(size_t side, size_t count, size_t size = 0);
  // Sends one packet from `wan` on every flow that it has seen.
  void probe_flows();
  // Sends one packet on that route, if it has a valid flow.
  void probe_route(size_t side, size_t route_index);

  const Slice& get_slice() const { return slice_; }
  const std::vector<Flow>& get_flows() const { return flows_; }
  // By sequence number.
  const std::vector<Packet>& get_packets(size_t side) const { return senders_[side].packets; }
  // The packets of flows with the same route keep their order.
  size_t get_route(uint32_t flow_index) const;
  size_t get_route_count() const { return route_count_; }
  // Returns the tag of `frame` if it is a packet of this tenant at the correct attachment.
  std::optional<PacketTag> identify_packet(EndpointId attachment_id, Bytes frame) const;
  // Earlier flows predate a StateLost. They are no longer used, and their state is not checked.
  size_t get_first_valid_flow() const { return first_valid_flow_; }

 private:
  struct Sender {
    std::vector<Packet> packets;
    uint64_t accepted_byte_count = 0;
    // The last value of the attachment's `queue_full` counter at `counting_gateway`.
    uint64_t overflow_count = 0;
    const SimulatedSwitch* counting_gateway = nullptr;
    // When the packets so far would have been sent at the contracted rate.
    Time conforming_time{};
  };

  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_state_loss(const Slice& slice, int vswitch_index) override;

  FlowTuple create_tuple(size_t number) const;
  size_t draw_outbound_flow();
  bool can_send(size_t side) const;
  void send_packet(size_t side, uint32_t flow_index, uint32_t size);
  // Returns false if the gateway counted the frame as `queue_full`.
  bool send_frame(size_t side, const FlowTuple& tuple, uint32_t sequence, size_t size);

  Environment& environment_;
  Random random_;
  const Slice& slice_;
  size_t route_count_ =
      environment_.profile.has_parallel_routes && slice_.has_parallel_routes() ? 2 * kHostCount : 1;
  std::vector<Flow> flows_;
  size_t first_valid_flow_ = 0;
  // The valid flows that `wan` has seen.
  std::vector<uint32_t> open_flow_indexes_;
  std::array<Sender, 2> senders_;
};

}  // namespace zinnia::simulation
