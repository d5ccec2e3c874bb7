#include "gateway/core/lane_peers.h"

#include <ranges>

#include "function/common/mix_hash.h"

namespace zinnia {
namespace {

using proto::LaneMap;

// Replaces kHeartbeatInterval around a change of the route, whose notice must not get lost.
constexpr Duration kNoticeInterval = 25ms;
constexpr Duration kDirectPathTimeout = LanePeers::kHeartbeatInterval * 3 / 2;
// A lane that has failed acknowledges nothing. A new epoch discards its backlog.
constexpr uint64_t kMaxBacklogSize = uint64_t{8} << 20;

uint64_t get_backlog_size(const LaneChannel& channel) {
  return channel.get_end_offset() - channel.get_acknowledged_offset();
}

}  // namespace

LanePeers::Peer& LanePeers::add_peer(EndpointId lane_id, Address address) {
  Peer& peer = peers_[lane_id];
  if (std::exchange(peer.address, address) != address) {
    peer.watch = slice_.watch_peer(address);
  }
  return peer;
}

void LanePeers::set_group(const proto::EndpointGroup& group) {
  for (Peer& peer : std::views::values(peers_)) {
    peer.is_member = false;
  }
  for (const proto::EndpointGroup::Member& member : group.members()) {
    if (member.endpoint_id() != id_) {
      add_peer(member.endpoint_id(), Address{member.address()}).is_member = true;
    }
  }
  update_sessions();
}

void LanePeers::start_epoch(uint32_t session, uint32_t epoch) {
  session_ = session;
  epoch_ = epoch;
  for (Peer& peer : std::views::values(peers_)) {
    peer = {peer.address, peer.watch, peer.is_member, peer.converged_change_ns};
  }
}

void LanePeers::set_shard_count(size_t count) {
  shards_.resize(count);
  update_sessions();
}

void LanePeers::set_lane_map(size_t index, const Entries& entries) {
  shards_[index].entries = entries;
  update_sessions();
}

void LanePeers::update_sessions() {
  Sessions admitted_sessions;
  for (const Shard& shard : shards_) {
    for (const LaneMap::Lane& entry : shard.entries) {
      if (entry.state() != LaneMap::STATE_EVICTED) {
        uint32_t& session = admitted_sessions[entry.lane_id()];
        session = std::max(session, entry.session());
      }
    }
  }
  for (Shard& shard : shards_) {
    shard.sessions = admitted_sessions;
    for (const LaneMap::Lane& entry : shard.entries) {
      if (entry.state() != LaneMap::STATE_EVICTED) {
        shard.sessions[entry.lane_id()] = entry.session();
      } else {
        shard.sessions.erase(entry.lane_id());
      }
    }
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.is_member && !admitted_sessions.contains(entry.first);
  });
}

bool LanePeers::admits_session(size_t index, EndpointId lane_id, uint32_t session) const {
  const auto entry = shards_[index].sessions.find(lane_id);
  return entry != shards_[index].sessions.end() && entry->second == session;
}

bool LanePeers::has_channel(EndpointId lane_id) const {
  const auto peer = peers_.find(lane_id);
  return peer != peers_.end() && peer->second.epoch != 0;
}

bool LanePeers::admits_channel(size_t index, EndpointId lane_id) const {
  const auto peer = peers_.find(lane_id);
  return peer != peers_.end() && admits_session(index, lane_id, peer->second.session);
}

bool LanePeers::is_admitted_anywhere(EndpointId lane_id) const {
  return std::ranges::any_of(shards_,
                             [&](const Shard& shard) { return shard.sessions.contains(lane_id); });
}

void LanePeers::send_item(EndpointId lane_id, const proto::LaneItem& item) {
  if (has_channel(lane_id)) {
    peers_.at(lane_id).channel.queue_item(item);
    has_new_items_ = true;
  }
}

void LanePeers::broadcast_item(const proto::LaneItem& item, uint64_t max_backlog_size) {
  for (const auto& [lane_id, peer] : peers_) {
    if (get_backlog_size(peer.channel) <= max_backlog_size) {
      send_item(lane_id, item);
    }
  }
}

void LanePeers::await_delivery() {
  for (Peer& peer : std::views::values(peers_)) {
    peer.awaited_offset = peer.channel.get_end_offset();
  }
}

bool LanePeers::is_delivered(size_t index) const {
  return std::ranges::none_of(peers_, [&](const auto& entry) {
    return entry.second.channel.get_acknowledged_offset() < entry.second.awaited_offset &&
           admits_channel(index, entry.first);
  });
}

std::map<Address, proto::LanePresence> LanePeers::list_presences(Time now) const {
  std::map<Address, proto::LanePresence> presences;
  for (const Peer& peer : std::views::values(peers_)) {
    if (now < peer.receive_time + kPresenceTimeout) {
      presences[peer.address] = peer.presence;
    }
  }
  return presences;
}

bool LanePeers::do_all_keep_routes() const {
  return std::ranges::all_of(std::views::values(peers_),
                             [](const Peer& peer) { return peer.presence.keeps_route(); });
}

bool LanePeers::is_withdrawal_acknowledged(Time now) const {
  return !presence_.keeps_route() &&
         std::ranges::all_of(std::views::values(peers_), [&](const Peer& peer) {
           return now >= peer.receive_time + kPresenceTimeout ||
                  peer.acknowledged_serial > kept_route_serial_;
         });
}

void LanePeers::send_presence(const GatewayRoute& route, bool is_query) const {
  proto::LaneSegment segment;
  *segment.mutable_presence() = presence_;
  segment.set_is_query(is_query);
  proto::GatewayMessage message;
  message.set_lane_segment(segment.SerializeAsString());
  send_gateway_message(slice_, id_, route, std::move(message));
}

Time LanePeers::query_presences(Address relay, Time now) {
  Time deadline = kNever;
  for (auto& [lane_id, peer] : peers_) {
    if (now >= peer.heartbeat_time) {
      peer.heartbeat_time = now + kHeartbeatInterval / 2;
      send_presence({lane_id, peer.address}, true);
      send_presence({lane_id, peer.address, relay}, true);
    }
    deadline = std::min(deadline, peer.heartbeat_time);
  }
  return deadline;
}

void LanePeers::handle_presence(const proto::GatewayMessage& message,
                                const proto::LaneSegment& segment, Time now) {
  const EndpointId lane_id = message.location().endpoint_id();
  if (segment.is_query()) {
    send_presence({lane_id, Address{message.origin()}, Address{message.relay()}}, false);
  } else if (const auto peer = peers_.find(lane_id); session_ == 0 && peer != peers_.end()) {
    peer->second.presence = segment.presence();
    peer->second.receive_time = now;
  }
}

void LanePeers::handle_message(const proto::GatewayMessage& message, Time now) {
  const EndpointId lane_id = message.location().endpoint_id();
  proto::LaneSegment segment;
  if (lane_id == id_ || !segment.ParseFromString(message.lane_segment())) {
    return;
  }
  handlers_.handle_tunnel(segment.presence().tunnel());
  if (segment.epoch() == 0) {
    handle_presence(message, segment, now);
    return;
  }
  // A gateway that no controller reaches learns of a new lane from the shards.
  if (session_ == 0 || (!peers_.contains(lane_id) && !is_admitted_anywhere(lane_id))) {
    return;
  }
  Peer& peer = add_peer(lane_id, Address{message.origin()});
  if (segment.epoch() < peer.epoch) {
    return;
  }
  if (segment.epoch() > peer.epoch) {
    const bool was_awaited = peer.channel.get_acknowledged_offset() < peer.awaited_offset;
    peer = {peer.address,    peer.watch,       peer.is_member, peer.converged_change_ns,
            segment.epoch(), segment.session()};
    handlers_.open_channel(lane_id, now);
    peer.awaited_offset = was_awaited ? peer.channel.get_end_offset() : 0;
  }
  peer.receive_time = now;
  peer.direct_receive_time = message.relay() == 0 ? now : peer.direct_receive_time;
  if (segment.serial() > peer.serial) {
    peer.serial = segment.serial();
    // Its withdrawal waits for the acknowledgement.
    if (peer.presence.keeps_route() && !segment.presence().keeps_route()) {
      peer.heartbeat_time = Time::min();
    }
    peer.presence = segment.presence();
    peer.needs_relay = segment.needs_relay();
    if (const int64_t change_ns = peer.presence.converged_change_ns();
        change_ns != 0 && std::exchange(peer.converged_change_ns, change_ns) != change_ns) {
      handlers_.handle_convergence(now);
    }
  }
  if (segment.peer_epoch() != epoch_) {
    peer.heartbeat_time = Time::min();
    return;
  }
  peer.acknowledged_serial = std::max(peer.acknowledged_serial, segment.acknowledged_serial());
  for (const proto::LaneItem& item : peer.channel.handle_segment(segment)) {
    handlers_.handle_item(lane_id, item, now);
  }
}

void LanePeers::send_segment(EndpointId lane_id, proto::LaneSegment& segment,
                             std::span<const Address> relays, Time now) {
  const Peer& peer = peers_.at(lane_id);
  segment.set_session(session_);
  segment.set_epoch(epoch_);
  segment.set_peer_epoch(peer.epoch);
  segment.set_serial(++serial_);
  segment.set_acknowledged_serial(peer.serial);
  kept_route_serial_ = presence_.keeps_route() ? serial_ : kept_route_serial_;
  *segment.mutable_presence() = presence_;
  segment.set_needs_relay(peer.channel.is_stalled() ||
                          now >= peer.direct_receive_time + kDirectPathTimeout);
  proto::GatewayMessage message;
  message.set_lane_segment(segment.SerializeAsString());
  send_gateway_message(slice_, id_, {lane_id, peer.address}, message);
  if ((segment.needs_relay() || peer.needs_relay) && !relays.empty()) {
    const Address relay = relays[mix_hash(id_, serial_) % relays.size()];
    send_gateway_message(slice_, id_, {lane_id, peer.address, relay}, message);
  }
}

Time LanePeers::send_segments(const proto::LanePresence& presence, std::span<const Address> relays,
                              Time now) {
  has_new_items_ = false;
  if (session_ == 0) {
    presence_ = presence;
    return kNever;
  }
  if (std::ranges::any_of(std::views::values(peers_), [](const Peer& peer) {
        return get_backlog_size(peer.channel) > kMaxBacklogSize;
      })) {
    start_epoch(session_, epoch_ + 1);
  }
  const bool has_changed = presence.lease_mask() != presence_.lease_mask() ||
                           presence.keeps_route() != presence_.keeps_route() ||
                           presence.route_state() != presence_.route_state();
  presence_ = presence;
  const Duration interval = presence.route_state() == proto::LanePresence::ROUTE_STATE_STEADY
                                ? kHeartbeatInterval
                                : kNoticeInterval;
  Time deadline = kNever;
  proto::LaneSegment segment;
  for (auto& [lane_id, peer] : peers_) {
    // Retransmissions of segments that only wait in a queue would keep it full.
    const Duration rtt = std::max(slice_.estimate_rtt(peer.address),
                                  slice_.local.monitor.get_smoothed_rtt(peer.address));
    peer.channel.set_congested(
        slice_.local.outbox.get_tunnel(peer.address).path.get_rtt().has_queue());
    peer.heartbeat_time = has_changed ? now : peer.heartbeat_time;
    while (peer.channel.fill_segment(segment, rtt, now) || now >= peer.heartbeat_time) {
      send_segment(lane_id, segment, relays, now);
      peer.retry.record_attempt(now);
      peer.heartbeat_time = peer.epoch == 0 ? peer.retry.get_deadline(rtt) : now + interval;
    }
    deadline = std::min({deadline, peer.heartbeat_time, peer.channel.get_deadline(rtt)});
  }
  return deadline;
}

}  // namespace zinnia
