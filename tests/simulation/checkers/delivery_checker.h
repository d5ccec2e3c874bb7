#pragma once

#include "simulation/tenant.h"

namespace zinnia::simulation {

// P2, for one slice. Packets arrive once and in order, translations never change, and the meters
// are exact.
//
// A packet may be lost only if a sender retained it while that sender's process crashed, while it
// was deposed by a recovery, or while it had handed off and was paused or cut off; or if its link
// was reset by a gateway restart or a state loss.
class DeliveryChecker : public Observer {
 public:
  DeliveryChecker(Cluster& cluster, const Tenant& tenant)
      : cluster_(cluster), tenant_(tenant), slice_(tenant.get_slice()) {}

  // Whether every packet that `side` sent has been delivered or accounted for as lost.
  bool is_drained(size_t side) const {
    return directions_[side].next_sequence == tenant_.get_packets(side).size();
  }

 private:
  // Bounds on the number of vswitches that a packet passed before it was lost.
  struct HopRange {
    size_t minimum = SIZE_MAX;
    size_t maximum = 0;

    bool is_empty() const { return minimum > maximum; }
    void add_range(HopRange other) {
      *this = {std::min(minimum, other.minimum), std::max(maximum, other.maximum)};
    }
  };
  struct Direction {
    uint32_t next_sequence = 0;
    // The packets that a fault may have destroyed, by sequence number.
    std::map<uint32_t, HopRange> droppable;
    std::map<uint32_t, HopRange> lost;
    // A link reset explains every loss until a packet that was sent after it arrives.
    HopRange reset_hops;
    size_t reset_sequence = 0;
  };
  struct MeterTotals {
    uint64_t packets = 0;
    uint64_t bytes = 0;
  };

  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_transaction(const std::vector<RecordWrite>& writes) override;
  void handle_tick() override;
  void check_final_state() override;

  void account_for_gap(const PacketTag& tag);
  void check_packet(const PacketTag& tag, Bytes frame);
  size_t count_hops(size_t side, size_t vswitch_index) const;
  // `vswitch_index` is absent for an attachment.
  void mark_packets_droppable(const LinkSender& sender, std::optional<size_t> vswitch_index);
  void mark_outputs_droppable(const SimulatedSwitch& host, size_t vswitch_index,
                              bool includes_primary);
  void start_link_reset(size_t side, HopRange hops);
  bool is_impaired(const SimulatedSwitch& host) const;
  // Returns the lowest and highest possible totals of each flow.
  std::vector<std::array<MeterTotals, 2>> compute_meter_bounds(size_t vswitch_index) const;
  void check_meter(size_t vswitch_index);

  Cluster& cluster_;
  const Tenant& tenant_;
  const Slice& slice_;
  // By sending side.
  std::array<Direction, 2> directions_;
  // Since when each switch has been paused or cut off, by index.
  std::map<size_t, Time> impaired_since_;
  // The vswitches whose only backup has replaced the primary, and has no backup of its own yet.
  std::set<EndpointId> lone_successor_ids_;
  // Delay up to this time is not limited. kNever before the first delivery.
  Time exempt_until_ = kNever;
};

}  // namespace zinnia::simulation
