#include "traffic/port.h"

#include <algorithm>
#include <array>

#include "traffic/client.h"
#include "traffic/server.h"

namespace zinnia::traffic {

double PortPlan::get_packet_rate() const {
  double rate = 0;
  for (const PathPlan& path : paths) {
    rate += std::max(path.get_profile().packets_per_s(), 3 * path.get_profile().new_flows_per_s());
  }
  return rate;
}

Port::Port(const PortPlan& plan, uint64_t seed, int epoll_descriptor, uint64_t epoll_key)
    : connection(plan.addresses, epoll_descriptor, epoll_key, plan.has_lanes),
      peer_indexes(plan.path_count) {
  for (const PathPlan& path : plan.paths) {
    peer_indexes[path.get_path()] = peers.size();
    if (plan.is_server) {
      peers.push_back(std::make_unique<Server>(path, seed, connection));
    } else {
      peers.push_back(std::make_unique<Client>(path, seed, connection));
    }
  }
}

Time Port::get_next_send_time() const {
  Time time = kNever;
  for (const std::unique_ptr<Peer>& peer : peers) {
    time = std::min(time, peer->get_next_send_time());
  }
  return time;
}

void Port::parse_frame(Bytes frame, ParsedFrame& parsed) const {
  const auto path_count = static_cast<uint32_t>(peer_indexes.size());
  parsed.status = traffic::parse_frame(frame, parsed.packet);
  parsed.peer_index = peer_indexes[parsed.packet.tag.flow % path_count];
  parsed.flow = parsed.packet.tag.flow / path_count;
}

void Port::check_group(std::span<const ParsedFrame> group, size_t socket_index, Time now) const {
  for (const ParsedFrame& parsed : group) {
    peers[parsed.peer_index]->prefetch_flow(parsed.flow);
  }
  for (const ParsedFrame& parsed : group) {
    peers[parsed.peer_index]->receive_packet(parsed.status, parsed.packet, parsed.flow,
                                             socket_index, now);
  }
}

void Port::check_frames(std::span<const Bytes> frames, size_t socket_index, Time now) const {
  std::array<ParsedFrame, kGroupSize> group;
  const auto check_range = [&](std::span<const Bytes> range) {
    for (size_t begin = 0; begin < range.size(); begin += kGroupSize) {
      const size_t count = std::min(kGroupSize, range.size() - begin);
      for (size_t index = 0; index < count; ++index) {
        parse_frame(range[begin + index], group[index]);
      }
      check_group(std::span(group).first(count), socket_index, now);
    }
  };
  if (const std::optional<size_t> index = connection.get_takeover_index()) {
    check_range(frames.first(*index));
    frames = frames.subspan(*index);
    for (const std::unique_ptr<Peer>& peer : peers) {
      peer->record_takeover(now);
    }
  }
  check_range(frames);
}

}  // namespace zinnia::traffic
