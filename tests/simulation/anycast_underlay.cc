#include "simulation/anycast_underlay.h"

#include "base/gateway_timeouts.h"
#include "function/common/mix_hash.h"
#include "gateway/protocol/records.h"

namespace zinnia::simulation {
namespace {

// Order is promised for one change of a flow's lane at a time.
constexpr Duration kMinRouteChangeInterval = 20ms;
// The router notices the loss of a machine in this time.
constexpr Duration kMaxDetectionTime = 900ms;

}  // namespace

AnycastUnderlay::AnycastUnderlay(Cluster& cluster, const AnycastOptions& options,
                                 FrameHandler handle_frame)
    : cluster_(cluster), options_(options), handle_frame_(std::move(handle_frame)) {
  for (size_t index = 0; index < cluster.environment.profile.gateway_count; ++index) {
    cluster.switches[index]->anycast_ports = &gateways_.emplace_back(*this, index);
  }
}

Duration AnycastUnderlay::transmit_datagram(Path& path, Duration departure_delay) {
  const Time now = cluster_.environment.get_time();
  const Duration jitter =
      cluster_.environment.random.draw_duration(path.max_delay - path.min_delay);
  path.arrival_time = std::max(path.arrival_time, now + departure_delay + path.min_delay + jitter);
  return path.arrival_time - now;
}

std::optional<size_t> AnycastUnderlay::send_frame(EndpointId attachment_id, uint16_t source_port,
                                                  Bytes record) {
  if (next_hops_.empty()) {
    return std::nullopt;
  }
  const uint16_t hashed_port = record.size() > options_.max_unfragmented_size ? 0 : source_port;
  const size_t index =
      options_.is_resilient
          ? std::ranges::max(next_hops_, {},
                             [&](size_t hop) { return mix_hash(hop + 1, hashed_port); })
          : list_next_hops()[mix_hash(1, hashed_port) % next_hops_.size()];
  ByteVector records;
  append_source_port_record(records, source_port);
  append_bytes(records, record);
  gateways_[index].send_datagram(attachment_id, std::move(records));
  return index;
}

AnycastUnderlay::Gateway::Gateway(AnycastUnderlay& underlay, size_t index)
    : underlay_(underlay),
      environment_(underlay.cluster_.environment),
      process_(*underlay.cluster_.switches[index]),
      interface_queue_{{}, underlay.options_.max_machine_delay} {
  for (Path* path : {&ingress_path_, &egress_path_}) {
    // The first two gateways have the extremes.
    const Duration skew = underlay.options_.max_skew;
    const Duration delay =
        index < 2 ? skew * (1 - static_cast<int>(index)) : environment_.random.draw_duration(skew);
    *path = {delay * 9 / 10, delay};
  }
}

void AnycastUnderlay::Gateway::send_datagram(EndpointId id, ByteVector records) {
  environment_.schedule_action(
      underlay_.transmit_datagram(ingress_path_), [this, id, records = std::move(records)] {
        const auto port = ports_.find(id);
        if (port == ports_.end()) {
          return;
        }
        port->second.datagrams.emplace_back(process_.read_clock(), records);
        if (port->second.datagrams.size() == 1) {
          process_.start_timer(
              environment_.random.draw_duration(underlay_.options_.max_machine_delay),
              [this, id] { read_socket(id); });
        }
      });
}

void AnycastUnderlay::Gateway::read_socket(EndpointId id) {
  if (const auto port = ports_.find(id); port != ports_.end()) {
    for (const auto& [time, records] : std::exchange(port->second.datagrams, {})) {
      process_.send_ingress(id, records);
    }
  }
}

absl::Status AnycastUnderlay::Gateway::open_attachment(EndpointId id,
                                                       const proto::AttachmentSpec& /*spec*/) {
  ports_.try_emplace(id);
  return absl::OkStatus();
}

void AnycastUnderlay::Gateway::close_attachment(EndpointId id) {
  if (ports_.erase(id) != 0 && ports_.empty()) {
    set_anycast_route(id, false);
  }
}

void AnycastUnderlay::Gateway::handle_power_loss() { update_route(false, kMaxDetectionTime); }

void AnycastUnderlay::Gateway::update_route(bool is_announced, Duration max_delay) {
  const Time now = environment_.get_time();
  const Time former_expiry =
      std::exchange(route_expiry_, is_announced ? now + kAddressLifetime : Time::min());
  if (is_announced == (former_expiry != Time::min())) {
    return;
  }
  environment_.write_trace("{} {} its route", process_.name,
                           is_announced ? "announces" : "withdraws");
  ++environment_.counters["route_changes"];
  Time& change_time = underlay_.route_change_time_;
  change_time = std::max(change_time + kMinRouteChangeInterval,
                         now + environment_.random.draw_duration(max_delay));
  environment_.schedule_action(change_time - now, [this, is_announced] {
    if (is_announced) {
      underlay_.next_hops_.insert(process_.index);
    } else {
      underlay_.next_hops_.erase(process_.index);
    }
    environment_.write_trace("the router's next hops are [{}]",
                             fmt::join(underlay_.next_hops_, ","));
    underlay_.route_observer();
  });
  underlay_.route_observer();
}

void AnycastUnderlay::Gateway::set_anycast_route(EndpointId id, bool is_announced) {
  update_route(is_announced, underlay_.options_.max_convergence_time);
  if (is_announced) {
    environment_.schedule_action(kAddressLifetime, [this, id] {
      if (environment_.get_time() == route_expiry_) {
        set_anycast_route(id, false);
      }
    });
  }
}

bool AnycastUnderlay::Gateway::has_read_ingress(EndpointId id, Time time) {
  const auto& datagrams = ports_.at(id).datagrams;
  return datagrams.empty() || datagrams.front().first >= time;
}

bool AnycastUnderlay::Gateway::is_egress_flushed(EndpointId id) {
  return environment_.get_time() >= ports_.at(id).departure_time;
}

void AnycastUnderlay::Gateway::save_learned_state(EndpointId id,
                                                  proto::SavedAttachment& saved) const {
  if (ports_.contains(id)) {
    ports_.at(id).codec.save_state(saved);
  }
}

void AnycastUnderlay::Gateway::restore_learned_state(EndpointId id,
                                                     const proto::SavedAttachment& saved) {
  if (ports_.contains(id)) {
    ports_.at(id).codec.restore_state(saved);
  }
}

uint32_t AnycastUnderlay::Gateway::get_min_path_mtu(EndpointId id) const {
  return ports_.at(id).codec.get_min_path_mtu();
}

EgressResult AnycastUnderlay::Gateway::write_egress(EndpointId id, Bytes records) {
  const Duration delay =
      underlay_.transmit_datagram(egress_path_, underlay_.transmit_datagram(interface_queue_));
  ports_.at(id).departure_time = interface_queue_.arrival_time;
  while (!records.empty()) {
    const Bytes frame = take_record(records);
    ports_.at(id).codec.inspect_frame(frame);
    environment_.schedule_action(delay, [this, id, copy = ByteVector(frame.begin(), frame.end())] {
      underlay_.handle_frame_(id, copy, process_.index);
    });
  }
  return EgressResult::kWritten;
}

}  // namespace zinnia::simulation
