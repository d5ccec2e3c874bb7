#pragma once

#include "simulation/checkers/protection_tracker.h"
#include "simulation/tenant.h"

namespace zinnia::simulation {

// The packets of one slice arrive once, and in order on each route. A packet may be lost only as a
// counted overflow of a full ingress queue, or in a fault window. A double fault or the crash of a
// fixed gateway opens one for all packets. The loss of a movable attachment's gateway opens one
// only for those that it holds or the tenant sends to it, and for those on their way to it that
// have left their own gateway.
class DeliveryChecker : public Observer {
 public:
  DeliveryChecker(Cluster& cluster, const Tenant& tenant, const ProtectionTracker& protection);

  bool is_delivered(size_t side, size_t sequence) const {
    return sequence < directions_[side].is_delivered.size() &&
           directions_[side].is_delivered[sequence];
  }
  // Since when a packet from `side` has waited without a delivery on its route, or of a packet that
  // was in the slice when its wait began and so may be queued before it. Absent if none waits. A
  // route is established once it has delivered a packet from after the last fault window.
  enum class Routes { kAll, kEstablished };
  std::optional<Time> find_stall_start(size_t side, Routes routes = Routes::kAll) const;
  std::vector<size_t> list_waiting_routes(size_t side) const;
  // Whether the last packet from `side` need not arrive.
  bool is_last_packet_exempt(size_t side) const {
    return directions_[side].exempt_sequences.contains(tenant_.get_packets(side).size() - 1);
  }
  Duration get_worst_delay() const { return worst_delay_; }

 private:
  struct Route {
    // The sequence number after that of the last delivered packet.
    size_t delivered_end = 0;
    Time last_delivery_time{};
    // The window lasts until a packet from `window_end` on arrives, because the link restarts only
    // when both of its ends have heard from a controller.
    bool awaits_link_restart = false;
  };
  struct Direction {
    // By sequence number, up to the last delivered packet.
    std::vector<bool> is_delivered;
    // The time of each delivery that no delivery of a lower sequence number has followed, by its
    // sequence number.
    std::map<size_t, Time> delivery_times;
    // By Tenant::get_route().
    std::vector<Route> routes;
    // Lower sequence numbers were sent before the end of the last fault window.
    size_t window_end = 0;
    // The packets that the loss of a movable attachment's gateway may have cost.
    std::set<size_t> exempt_sequences;
    // Lower sequence numbers have been seen leaving their gateway.
    size_t transmitted_count = 0;
    // The last move has passed the lower sequence numbers to this gateway.
    size_t transferred_count = 0;
    size_t target_gateway_index = 0;
    // Packet::offset of the last delivered packet at recent ticks without a fault.
    std::deque<uint64_t> recent_offsets;
    // The gateway has had time to free its queue up to this Packet::offset.
    uint64_t freed_offset = 0;
    size_t overflow_checked_count = 0;
  };

  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_gateway_loss(EndpointId attachment_id, size_t gateway_index) override;
  void handle_link_reset(EndpointId attachment_id) override;
  void handle_ingress_transfer(EndpointId attachment_id, size_t gateway_index) override;
  void handle_gateway_transmission(const PacketTag& tag) override;
  void handle_tick() override;

  void extend_window(size_t side, bool awaits_link_restart);
  // Returns the oldest packet that waits on a route, or null.
  const Tenant::Packet* find_waiting_packet(size_t side, size_t route_index) const;
  void account_for_gap(const PacketTag& tag, size_t route_index);
  void check_overflows(size_t side);

  Cluster& cluster_;
  Environment& environment_;
  const Tenant& tenant_;
  const Slice& slice_;
  const ProtectionTracker& protection_;
  // By sending side.
  std::array<Direction, 2> directions_;
  Duration worst_delay_{};
  // Whether the slice has had a double fault at any time since the previous tick.
  bool had_double_fault_ = false;
};

}  // namespace zinnia::simulation
