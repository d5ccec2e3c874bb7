#include "simulation/checkers/delivery_checker.h"

namespace zinnia::simulation {
namespace {

// Without a fault, a delivered packet leaves the ingress queue within this time.
constexpr Duration kAcknowledgementTimeout = 500ms;
// The last packets to leave a gateway are not seen if their headers span two datagrams.
constexpr size_t kMaxUnseenPacketCount = 2;

// The size that the manual states: 0.5 s at the contracted rate, and at least 4 MiB.
uint64_t compute_ingress_queue_size(const proto::SliceSpec& spec) {
  return std::max(spec.limits().bits_per_s() / 8 / 2, uint64_t{4} << 20);
}

}  // namespace

DeliveryChecker::DeliveryChecker(Cluster& cluster, const Tenant& tenant,
                                 const ProtectionTracker& protection)
    : cluster_(cluster),
      environment_(cluster.environment),
      tenant_(tenant),
      slice_(tenant.get_slice()),
      protection_(protection) {
  for (Direction& direction : directions_) {
    direction.routes.resize(tenant.get_route_count());
  }
  cluster.add_observer(*this);
}

const Tenant::Packet* DeliveryChecker::find_waiting_packet(size_t side, size_t route_index) const {
  const auto undelivered = std::span(tenant_.get_packets(side))
                               .subspan(directions_[side].routes[route_index].delivered_end);
  // After a StateLost, no further packet may take one of several routes.
  const size_t first_flow = tenant_.get_route_count() > 1 ? tenant_.get_first_valid_flow() : 0;
  const auto oldest = std::ranges::find_if(undelivered, [&](const Tenant::Packet& packet) {
    return !packet.is_overflow && packet.flow_index >= first_flow &&
           tenant_.get_route(packet.flow_index) == route_index;
  });
  return oldest == undelivered.end() ? nullptr : &*oldest;
}

std::vector<size_t> DeliveryChecker::list_waiting_routes(size_t side) const {
  std::vector<size_t> route_indexes;
  for (size_t index = 0; index < directions_[side].routes.size(); ++index) {
    if (find_waiting_packet(side, index) != nullptr) {
      route_indexes.push_back(index);
    }
  }
  return route_indexes;
}

std::optional<Time> DeliveryChecker::find_stall_start(size_t side, Routes routes) const {
  const Direction& direction = directions_[side];
  std::optional<Time> start;
  for (size_t index = 0; index < direction.routes.size(); ++index) {
    const Route& route = direction.routes[index];
    const Tenant::Packet* oldest = find_waiting_packet(side, index);
    if (oldest != nullptr &&
        (routes == Routes::kAll || route.delivered_end > direction.window_end)) {
      const Time wait_start = std::max(oldest->sent_at, route.last_delivery_time);
      const auto& packets = tenant_.get_packets(side);
      const auto later = direction.delivery_times.lower_bound(
          std::ranges::upper_bound(packets, wait_start, {}, &Tenant::Packet::sent_at) -
          packets.begin());
      const Time progress_time =
          later == direction.delivery_times.begin() ? Time{} : std::prev(later)->second;
      start = std::min(start.value_or(kNever), std::max(wait_start, progress_time));
    }
  }
  return start;
}

void DeliveryChecker::handle_egress(EndpointId attachment_id, Bytes frame) {
  // IsolationChecker reports foreign and damaged packets.
  const std::optional<PacketTag> tag = tenant_.identify_packet(attachment_id, frame);
  if (!tag.has_value()) {
    return;
  }
  const auto report_packet = [&](std::string_view kind, std::string_view problem) {
    environment_.report_violation(kind, "packet {} from side {} of {} {}", tag->sequence, tag->side,
                                  slice_.spec.name(), problem);
  };
  Direction& direction = directions_[tag->side];
  const Tenant::Packet& packet = tenant_.get_packets(tag->side)[tag->sequence];
  const size_t route_index = tenant_.get_route(packet.flow_index);
  Route& route = direction.routes[route_index];
  if (frame.size() != packet.size) {
    report_packet("P2.corruption", "changed its size");
  }
  if (packet.is_overflow) {
    report_packet("P2.drop_counter", "arrived although it was counted as queue_full");
  }
  if (is_delivered(tag->side, tag->sequence)) {
    report_packet("P2.duplication", "arrived twice");
  } else if (tag->sequence < route.delivered_end) {
    report_packet("P2.reordering", "arrived after a later one");
  } else {
    account_for_gap(*tag, route_index);
    route.delivered_end = tag->sequence + 1;
    route.last_delivery_time = environment_.get_time();
    direction.is_delivered.resize(std::max(direction.is_delivered.size(), route.delivered_end));
    direction.is_delivered[tag->sequence] = true;
    route.awaits_link_restart &= route.delivered_end <= direction.window_end;
    direction.delivery_times.erase(direction.delivery_times.upper_bound(tag->sequence),
                                   direction.delivery_times.end());
    direction.delivery_times[tag->sequence] = environment_.get_time();
    worst_delay_ = std::max(worst_delay_, environment_.get_time() - packet.sent_at);
    ++environment_.counters["packets.delivered"];
  }
}

void DeliveryChecker::account_for_gap(const PacketTag& tag, size_t route_index) {
  const Direction& direction = directions_[tag.side];
  const Route& route = direction.routes[route_index];
  for (size_t sequence = route.delivered_end; sequence < tag.sequence; ++sequence) {
    const Tenant::Packet& packet = tenant_.get_packets(tag.side)[sequence];
    if (packet.is_overflow || tenant_.get_route(packet.flow_index) != route_index) {
      continue;
    }
    if (sequence < direction.window_end || route.awaits_link_restart || had_double_fault_ ||
        direction.exempt_sequences.contains(sequence)) {
      ++environment_.counters["packets.lost_in_fault_window"];
      continue;
    }
    ++environment_.counters["packets.lost_outside_fault_window"];
    environment_.report_violation(
        "P2.packet_loss",
        "packets {} to {} from side {} of {}, sent from {} us, were lost outside any fault window",
        sequence, tag.sequence - 1, tag.side, slice_.spec.name(), packet.sent_at / 1us);
  }
}

void DeliveryChecker::extend_window(size_t side, bool awaits_link_restart) {
  directions_[side].window_end = tenant_.get_packets(side).size();
  for (Route& route : directions_[side].routes) {
    route.awaits_link_restart |= awaits_link_restart;
  }
}

void DeliveryChecker::handle_crash(const SimulatedSwitch& crashing) {
  had_double_fault_ |= protection_.has_double_fault();
  for (size_t side = 0; side < 2; ++side) {
    if (slice_.gateways[side] == &crashing && !environment_.profile.has_standbys()) {
      extend_window(side, false);
      extend_window(1 - side, true);
    }
  }
}

void DeliveryChecker::handle_gateway_loss(EndpointId attachment_id, size_t gateway_index) {
  const std::optional<size_t> side = slice_.find_side(attachment_id);
  if (!side.has_value()) {
    return;
  }
  Direction& direction = directions_[*side];
  const std::vector<Tenant::Packet>& packets = tenant_.get_packets(*side);
  for (size_t sequence = direction.is_delivered.size(); sequence < packets.size(); ++sequence) {
    if (gateway_index == (sequence < direction.transferred_count
                              ? direction.target_gateway_index
                              : packets[sequence].gateway_index)) {
      direction.exempt_sequences.insert(sequence);
    }
  }
}

void DeliveryChecker::handle_link_reset(EndpointId attachment_id) {
  const std::optional<size_t> side = slice_.find_side(attachment_id);
  if (!side.has_value()) {
    return;
  }
  Direction& direction = directions_[1 - *side];
  const std::vector<Tenant::Packet>& packets = tenant_.get_packets(1 - *side);
  size_t unseen_count = 0;
  for (size_t sequence = direction.is_delivered.size();
       sequence < packets.size() && unseen_count < kMaxUnseenPacketCount; ++sequence) {
    direction.exempt_sequences.insert(sequence);
    unseen_count +=
        sequence >= direction.transmitted_count && !packets[sequence].is_overflow ? 1 : 0;
  }
}

void DeliveryChecker::handle_ingress_transfer(EndpointId attachment_id, size_t gateway_index) {
  if (const std::optional<size_t> side = slice_.find_side(attachment_id)) {
    directions_[*side].transferred_count = tenant_.get_packets(*side).size();
    directions_[*side].target_gateway_index = gateway_index;
  }
}

void DeliveryChecker::handle_gateway_transmission(const PacketTag& tag) {
  if (tag.slice_index == slice_.index && tag.side < 2 &&
      tag.sequence < tenant_.get_packets(tag.side).size()) {
    size_t& count = directions_[tag.side].transmitted_count;
    count = std::max<size_t>(count, tag.sequence + 1);
  }
}

void DeliveryChecker::handle_tick() {
  for (size_t side = 0; side < 2; ++side) {
    if (had_double_fault_) {
      extend_window(side, true);
    }
    check_overflows(side);
  }
  had_double_fault_ = protection_.has_double_fault();
}

void DeliveryChecker::check_overflows(size_t side) {
  Direction& direction = directions_[side];
  const std::vector<Tenant::Packet>& packets = tenant_.get_packets(side);
  for (size_t& sequence = direction.overflow_checked_count; sequence < packets.size(); ++sequence) {
    if (!packets[sequence].is_overflow) {
      continue;
    }
    ++environment_.counters["packets.ingress_overflow"];
    const uint64_t queued_size = packets[sequence].offset - direction.freed_offset;
    if (queued_size + 2 * kMaxFrameSize < compute_ingress_queue_size(slice_.spec)) {
      environment_.report_violation(
          "P2.early_overflow",
          "packet {} from side {} of {} was dropped with at most {} of {} bytes queued", sequence,
          side, slice_.spec.name(), queued_size, compute_ingress_queue_size(slice_.spec));
    }
  }
  if (cluster_.repair_delaying_fault_count > 0 || direction.is_delivered.empty()) {
    direction.recent_offsets.clear();
    return;
  }
  uint64_t offset = packets[direction.is_delivered.size() - 1].offset;
  for (size_t index = 0; index < direction.routes.size(); ++index) {
    const Tenant::Packet* oldest = find_waiting_packet(side, index);
    offset = oldest != nullptr ? std::min(offset, oldest->offset) : offset;
  }
  direction.recent_offsets.push_back(offset);
  if (std::ssize(direction.recent_offsets) > kAcknowledgementTimeout / kTickInterval) {
    direction.freed_offset = direction.recent_offsets.front();
    direction.recent_offsets.pop_front();
  }
}

}  // namespace zinnia::simulation
