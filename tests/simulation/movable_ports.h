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
  // `status` is on its way to the controllers, which announce each takeover that it shows.
  void handle_status(const SimulatedSwitch& gateway, const proto::AttachmentStatus& status);
  // The stream client closes its connection to `gateway`, and opens another.
  void reset_connection(SimulatedSwitch& gateway, EndpointId id);

  bool is_movable(EndpointId id) const { return ports_.contains(id); }
  // Whether any gateway has been active.
  bool has_started(EndpointId id) const {
    return is_movable(id) && ports_.at(id).gateway != nullptr;
  }
  // A stream client ignores every connection but its current one.
  bool is_egress_ignored(const SimulatedSwitch& gateway, EndpointId id) const;

 private:
  using GatewayMask = std::bitset<kGatewayCount>;

  struct Port {
    // Of the start record that the stream client follows.
    View view;
    // The client's connections that were open when `view` arrived.
    GatewayMask older_connections;
    // Null until one is active.
    SimulatedSwitch* gateway = nullptr;
    // `gateway` has crashed or been replaced, and the tenant does not know.
    bool is_gateway_lost = false;
    // The latest of each gateway.
    std::array<proto::AttachmentStatus, kGatewayCount> statuses;
    // The vswitch's generation at the start of the latest epoch.
    uint32_t vswitch_generation = 1;
    // Earlier impairments explain no further takeover.
    Time min_impairment_time = Time::min();
  };

  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_tick() override;

  void publish_gateway(EndpointId id);
  void set_gateway(EndpointId id, SimulatedSwitch& gateway);
  void handle_start_record(SimulatedSwitch& gateway, EndpointId id, const View& view);
  void report_gateway_loss(EndpointId id, size_t gateway_index);
  void report_takeover(EndpointId id, const SimulatedSwitch& successor, bool resets_link);
  bool is_impaired(const SimulatedSwitch& gateway) const;

  Cluster& cluster_;
  std::map<EndpointId, Port> ports_;
  std::array<Time, kGatewayCount> last_impairment_times_{Time::min(), Time::min()};
};

}  // namespace zinnia::simulation
