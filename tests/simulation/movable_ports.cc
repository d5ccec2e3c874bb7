#include "simulation/movable_ports.h"

#include "simulation/cluster.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kMaxRouteDelay = 100ms;
// A move may give up on a gateway that is impaired for this long.
constexpr Duration kMoveFaultDuration = 800ms;
// One impairment may cause a second takeover within this time.
constexpr Duration kTakeoverSettlingTime = 2s;

}  // namespace

std::pair<Slice*, size_t> MovablePorts::find_side(EndpointId id) const {
  for (Slice& slice : cluster_.slices) {
    for (size_t side = 0; side < 2; ++side) {
      if (slice.get_attachment_id(side) == id) {
        return {&slice, side};
      }
    }
  }
  return {};
}

void MovablePorts::set_gateway(EndpointId id, SimulatedSwitch& gateway) {
  ports_[id].gateway = &gateway;
  if (const auto [slice, side] = find_side(id); slice != nullptr) {
    slice->gateways[side] = &gateway;
  }
}

bool MovablePorts::is_egress_ignored(const SimulatedSwitch& gateway, EndpointId id) const {
  const auto port = ports_.find(id);
  return port != ports_.end() && port->second.gateway != &gateway && !gateway.is_floating(id);
}

void MovablePorts::handle_port_mode(SimulatedSwitch& gateway, EndpointId id, PortMode mode,
                                    const View& view) {
  Environment& environment = cluster_.environment;
  Port& port = ports_[id];
  if (mode == PortMode::kAttracting) {
    environment.schedule_action(environment.random.draw_scaled_duration(20us, kMaxRouteDelay),
                                [this, &gateway, id] {
                                  if (gateway.get_port_mode(id) == PortMode::kAttracting) {
                                    set_gateway(id, gateway);
                                  }
                                });
  } else if (mode == PortMode::kActive ? view >= port.view || port.disconnected_gateways.all()
                                       : view > port.view) {
    if (port.view.epoch != 0 && view.epoch != port.view.epoch) {
      handle_takeover(id, port);
    }
    port.view = view;
    for (size_t index = 0; index < kGatewayCount; ++index) {
      port.disconnected_gateways[index] = !cluster_.switches[index]->is_alive();
    }
    set_gateway(id, gateway);
  }
}

void MovablePorts::handle_takeover(EndpointId id, Port& port) {
  Environment& environment = cluster_.environment;
  ++environment.counters["gateway_takeovers"];
  if (last_impairment_time_ <= port.takeover_time && environment.profile.loss_probability == 0) {
    environment.report_violation("P2.needless_takeover",
                                 "attachment {} was taken over without a gateway fault", id);
  }
  port.takeover_time = environment.get_time() - kTakeoverSettlingTime;
  if (const Slice* slice = find_side(id).first) {
    cluster_.notify_observers(&Observer::handle_gateway_failure, *slice);
  }
}

void MovablePorts::handle_move_change(const proto::MoveView&, const proto::MoveView& after) {
  if (after.is_attachment() && !is_move_finished(after)) {
    moving_slices_[after.id()] = &cluster_.get_slice(after.slice());
  } else {
    moving_slices_.erase(after.id());
  }
}

void MovablePorts::report_failed_moves() {
  for (const auto& [id, slice] : moving_slices_) {
    cluster_.notify_observers(&Observer::handle_gateway_failure, *slice);
  }
}

void MovablePorts::handle_crash(const SimulatedSwitch& crashing) {
  if (crashing.is_gateway()) {
    for (auto& [id, port] : ports_) {
      port.disconnected_gateways.set(crashing.index);
    }
    last_impairment_time_ = cluster_.environment.get_time();
    report_failed_moves();
  }
}

bool MovablePorts::is_impaired(const SimulatedSwitch& gateway) const {
  return !gateway.is_running() || std::ranges::any_of(cluster_.switches, [&](const auto& other) {
    return cluster_.network.is_dropping_datagrams(gateway, *other) ||
           cluster_.network.is_dropping_datagrams(*other, gateway);
  });
}

void MovablePorts::handle_tick() {
  const Time now = cluster_.environment.get_time();
  for (size_t index = 0; index < kGatewayCount; ++index) {
    (is_impaired(*cluster_.switches[index]) ? last_impairment_time_ : last_healthy_times_[index]) =
        now;
    if (now - last_healthy_times_[index] >= kMoveFaultDuration) {
      report_failed_moves();
    }
  }
  for (const auto& [id, port] : ports_) {
    if (port.gateway != nullptr) {
      set_gateway(id, *port.gateway);
    }
  }
}

}  // namespace zinnia::simulation
