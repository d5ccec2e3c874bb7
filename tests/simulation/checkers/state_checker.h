#pragma once

#include "simulation/checkers/delivery_checker.h"

namespace zinnia::simulation {

// P1 and P3, for one slice: the state behind a delivered packet never vanishes or forks.
// Translations never change, each meter counts every delivered packet exactly once, and only a
// double fault raises StateLost. A lost firewall entry shows as the loss of a reply.
class StateChecker : public Observer {
 public:
  StateChecker(Cluster& cluster, const Tenant& tenant, const ProtectionTracker& protection,
               const DeliveryChecker& delivery);

 private:
  struct MeterTotals {
    uint64_t packet_count = 0;
    uint64_t byte_count = 0;
  };
  // A lost packet may or may not have passed a meter.
  struct MeterBounds {
    MeterTotals delivered;
    MeterTotals accepted;
  };

  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_state_loss(const Slice& slice, int vswitch_index) override;
  void check_final_state() override;

  // By flow index.
  std::vector<MeterBounds> compute_meter_bounds() const;
  // By the flow's source, as ADDRESS:PORT.
  using FlowTotals = std::map<std::string, MeterTotals>;
  void add_meter_totals(const proto::VSwitchView& vswitch, FlowTotals& totals) const;

  Cluster& cluster_;
  const Tenant& tenant_;
  const ProtectionTracker& protection_;
  const DeliveryChecker& delivery_;
};

}  // namespace zinnia::simulation
