#pragma once

#include <bitset>
#include <map>

#include "node/host.h"
#include "simulation/observer.h"
#include "simulation/profile.h"

namespace zinnia::simulation {

class Cluster;

// The tenants' side of movable attachments. It keeps Slice::gateways up to date, as a stream client
// that follows start records does, or as the underlay of a floating address. It also reports the
// gateway faults that may cost packets, and any takeover that no fault explains.
class MovablePorts : public Observer {
 public:
  explicit MovablePorts(Cluster& cluster) : cluster_(cluster) {}

  void handle_port_mode(SimulatedSwitch& gateway, EndpointId id, PortMode mode, const View& view);
  // Whether any gateway has been active.
  bool has_started(EndpointId id) const {
    return ports_.contains(id) && ports_.at(id).gateway != nullptr;
  }
  // A stream client ignores every gateway but its current one.
  bool is_egress_ignored(const SimulatedSwitch& gateway, EndpointId id) const;

 private:
  struct Port {
    View view;
    // The gateways that have crashed since `view` arrived, or were down then.
    std::bitset<kGatewayCount> disconnected_gateways;
    Time takeover_time = Time::min();
    // Null until one is active.
    SimulatedSwitch* gateway = nullptr;
  };

  void handle_move_change(const proto::MoveView& before, const proto::MoveView& after) override;
  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_tick() override;

  // Returns null while the API has not shown the attachment.
  std::pair<Slice*, size_t> find_side(EndpointId id) const;
  void set_gateway(EndpointId id, SimulatedSwitch& gateway);
  void handle_takeover(EndpointId id, Port& port);
  bool is_impaired(const SimulatedSwitch& gateway) const;
  void report_failed_moves();

  Cluster& cluster_;
  std::map<EndpointId, Port> ports_;
  // The slices of the unfinished attachment moves, by move ID. Both gateways take part in each.
  std::map<uint64_t, const Slice*> moving_slices_;
  std::array<Time, kGatewayCount> last_healthy_times_{};
  Time last_impairment_time_ = Time::min();
};

}  // namespace zinnia::simulation
