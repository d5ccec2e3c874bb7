#pragma once

#include <memory>
#include <span>
#include <vector>

#include "traffic/connection.h"
#include "traffic/peer.h"

namespace zinnia::traffic {

// One attachment and the peers of one side of one tenant that use it.
struct PortPlan {
  // One for each gateway.
  std::vector<SocketAddress> addresses;
  bool is_server = false;
  uint32_t path_count = 0;
  std::vector<PathPlan> paths;
  bool has_lanes = false;

  // Sent and received together.
  double get_packet_rate() const;
};

struct ParsedFrame {
  FrameStatus status;
  Packet packet;
  // In Port::peers.
  uint32_t peer_index;
  // The path's own flow ID.
  uint32_t flow;
};

struct Port {
  // Parsing a group before checking it overlaps the cache misses on the flow table.
  static constexpr size_t kGroupSize = 32;

  Port(const PortPlan& plan, uint64_t seed, int epoll_descriptor, uint64_t epoll_key);

  Time get_next_send_time() const;

  void parse_frame(Bytes frame, ParsedFrame& parsed) const;
  // Passes frames of the socket `socket_index` to their peers. `group` has at most kGroupSize.
  void check_group(std::span<const ParsedFrame> group, size_t socket_index, Time now) const;
  // Does both on the calling thread for `frames`, which the connection has just parsed.
  void check_frames(std::span<const Bytes> frames, size_t socket_index, Time now) const;

  Connection connection;
  std::vector<std::unique_ptr<Peer>> peers;
  // By path. Paths that use another attachment map to the first peer, which reports their packets.
  std::vector<uint32_t> peer_indexes;
};

}  // namespace zinnia::traffic
