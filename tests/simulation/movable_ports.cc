#include "simulation/movable_ports.h"

#include "simulation/cluster.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kMaxRouteDelay = 100ms;
// One impairment may cause a second takeover within this time.
constexpr Duration kTakeoverSettlingTime = 2s;

static_assert(kGatewayCount == 2, "a takeover replaces the one other gateway");

}  // namespace

// The API may show an attachment only after it has started.
void MovablePorts::publish_gateway(EndpointId id) {
  for (Slice& slice : cluster_.slices) {
    for (size_t side = 0; side < 2; ++side) {
      if (slice.get_attachment_id(side) == id && has_started(id)) {
        slice.gateways[side] = ports_[id].gateway;
      }
    }
  }
}

void MovablePorts::set_gateway(EndpointId id, SimulatedSwitch& gateway) {
  Port& port = ports_[id];
  if (port.is_gateway_lost) {
    report_gateway_loss(id, port.gateway->index);
  }
  port.is_gateway_lost = false;
  port.gateway = &gateway;
  publish_gateway(id);
}

bool MovablePorts::is_egress_ignored(const SimulatedSwitch& gateway, EndpointId id) const {
  return is_movable(id) && !gateway.is_floating(id) &&
         (ports_.at(id).gateway != &gateway || gateway.get_port_mode(id) == PortMode::kStandby);
}

void MovablePorts::handle_port_mode(SimulatedSwitch& gateway, EndpointId id, PortMode mode,
                                    const View& view) {
  Environment& environment = cluster_.environment;
  ports_.try_emplace(id);
  if (mode == PortMode::kAnnouncing) {
    environment.schedule_action(environment.random.draw_scaled_duration(20us, kMaxRouteDelay),
                                [this, &gateway, id] {
                                  if (gateway.get_port_mode(id) == PortMode::kAnnouncing) {
                                    set_gateway(id, gateway);
                                  }
                                });
  } else if (gateway.is_floating(id)) {
    // The underlay follows any announcement, whatever its view.
    if (mode == PortMode::kActive) {
      set_gateway(id, gateway);
    }
  } else if (mode == PortMode::kActive || mode == PortMode::kActiveWithoutAnnouncement) {
    handle_start_record(gateway, id, view);
  }
}

void MovablePorts::handle_start_record(SimulatedSwitch& gateway, EndpointId id, const View& view) {
  Port& port = ports_[id];
  if (view < port.view && port.older_connections[gateway.index]) {
    reset_connection(gateway, id);
    return;
  }
  port.view = view;
  for (size_t index = 0; index < kGatewayCount; ++index) {
    port.older_connections[index] = cluster_.switches[index]->is_alive();
  }
  if (port.gateway != nullptr && port.gateway != &gateway &&
      port.gateway->get_port_mode(id) == PortMode::kActive) {
    reset_connection(*port.gateway, id);
  }
  set_gateway(id, gateway);
}

void MovablePorts::reset_connection(SimulatedSwitch& gateway, EndpointId id) {
  ports_[id].older_connections.reset(gateway.index);
  gateway.replace_client(id);
}

void MovablePorts::handle_status(const SimulatedSwitch& gateway,
                                 const proto::AttachmentStatus& status) {
  const EndpointId id = status.attachment_id();
  if (!cluster_.environment.profile.has_standbys()) {
    return;
  }
  Port& port = ports_[id];
  const proto::AttachmentStatus previous = std::exchange(port.statuses[gateway.index], status);
  const View view{status.epoch(), status.term()};
  if (view.epoch == 0) {
    return;
  }
  const bool is_new_view = view != View{previous.epoch(), previous.term()};
  const bool is_new_epoch = is_new_view && view.epoch > 1 && view.term == 0;
  const uint32_t generation = status.link().peer_generation();
  const bool follows_state_loss =
      is_new_epoch && std::exchange(port.vswitch_generation, generation) < generation;
  if (follows_state_loss && previous.epoch() != 0) {
    // The controller has started this epoch at the active gateway, so no gateway is lost.
    cluster_.notify_observers(&Observer::handle_link_reset, id);
  } else if (is_new_epoch) {
    report_takeover(id, gateway, true);
  } else if (status.takeover_move_id() != previous.takeover_move_id()) {
    report_takeover(id, gateway, false);
  }
  if (view.term != 0 && !status.is_fetching() && (is_new_view || previous.is_fetching())) {
    cluster_.notify_observers(&Observer::handle_ingress_transfer, id, gateway.index);
  }
}

void MovablePorts::report_gateway_loss(EndpointId id, size_t gateway_index) {
  Port& port = ports_[id];
  port.is_gateway_lost |= port.gateway != nullptr && port.gateway->index == gateway_index;
  cluster_.notify_observers(&Observer::handle_gateway_loss, id, gateway_index);
}

void MovablePorts::report_takeover(EndpointId id, const SimulatedSwitch& successor,
                                   bool resets_link) {
  Environment& environment = cluster_.environment;
  Port& port = ports_[id];
  ++environment.counters[resets_link ? "gateway_takeovers" : "gateway_takeovers_in_moves"];
  const auto was_impaired = [&](size_t index) {
    return last_impairment_times_[index] > port.min_impairment_time ||
           environment.profile.loss_probability > 0;
  };
  const bool replaces_itself = resets_link && was_impaired(successor.index);
  if (!was_impaired(1 - successor.index) && !replaces_itself) {
    environment.report_violation("P2.needless_takeover",
                                 "attachment {} was taken over without a gateway fault", id);
  }
  port.min_impairment_time = environment.get_time() - kTakeoverSettlingTime;
  report_gateway_loss(id, 1 - successor.index);
  if (replaces_itself) {
    report_gateway_loss(id, successor.index);
  }
  if (resets_link) {
    cluster_.notify_observers(&Observer::handle_link_reset, id);
  }
}

void MovablePorts::handle_crash(const SimulatedSwitch& crashing) {
  if (crashing.is_gateway()) {
    for (auto& [id, port] : ports_) {
      port.older_connections.reset(crashing.index);
      port.statuses[crashing.index].Clear();
      report_gateway_loss(id, crashing.index);
    }
    last_impairment_times_[crashing.index] = cluster_.environment.get_time();
  }
}

// A fault between the two gateways justifies no takeover.
bool MovablePorts::is_impaired(const SimulatedSwitch& gateway) const {
  return !gateway.is_running() || std::ranges::any_of(cluster_.switches, [&](const auto& other) {
    return !other->is_gateway() && (cluster_.network.is_dropping_datagrams(gateway, *other) ||
                                    cluster_.network.is_dropping_datagrams(*other, gateway));
  });
}

void MovablePorts::handle_tick() {
  Environment& environment = cluster_.environment;
  for (size_t index = 0; index < kGatewayCount; ++index) {
    SimulatedSwitch& gateway = *cluster_.switches[index];
    if (is_impaired(gateway)) {
      last_impairment_times_[index] = environment.get_time();
    }
    for (const auto& [id, port] : ports_) {
      publish_gateway(id);
      if (environment.random.draw_boolean(environment.profile.connection_reset_probability)) {
        reset_connection(gateway, id);
      }
    }
  }
}

}  // namespace zinnia::simulation
