#pragma once

#include <functional>
#include <map>

#include "gateway/core/lane_channel.h"
#include "link/gateway_message.h"

namespace zinnia {

// What a VXLAN lane knows of the attachment's other lanes: the sessions that each shard admits, and
// a LaneChannel and heartbeats to each lane.
class LanePeers {
 public:
  using Entries = google::protobuf::RepeatedPtrField<proto::LaneMap::Lane>;
  // By lane.
  using Sessions = std::map<EndpointId, uint32_t>;

  static constexpr Duration kHeartbeatInterval = 200ms;
  static constexpr Duration kPresenceTimeout = 4 * kHeartbeatInterval;

  struct Handlers {
    // The channel to `lane_id` is new. The items of a former one may be lost, in both directions.
    std::function<void(EndpointId lane_id, Time now)> open_channel;
    std::function<void(EndpointId lane_id, const proto::LaneItem&, Time now)> handle_item;
    // The underlay has followed a change of another gateway's route.
    std::function<void(Time now)> handle_convergence;
    // From each presence that arrives.
    std::function<void(const proto::LanePresence::Tunnel& tunnel)> handle_tunnel;
  };

  LanePeers(SliceContext& slice, EndpointId id, Handlers handlers)
      : slice_(slice), id_(id), handlers_(std::move(handlers)) {}

  void set_group(const proto::EndpointGroup& group);
  // Starts all channels again. Without a session, there are none.
  void start_epoch(uint32_t session, uint32_t epoch);
  uint32_t get_epoch() const { return epoch_; }

  // An `index` is that of a shard's link.
  void set_shard_count(size_t count);
  void set_lane_map(size_t index, const Entries& entries);
  const Entries& get_lane_map(size_t index) const { return shards_[index].entries; }
  // The sessions whose frames the shard may take, this lane's included. A new shard counts as
  // admitting what any other admits, until it decides itself.
  const Sessions& get_sessions(size_t index) const { return shards_[index].sessions; }
  bool admits_session(size_t index, EndpointId lane_id, uint32_t session) const;
  bool admits_own_session(size_t index) const { return admits_session(index, id_, session_); }
  bool has_channel(EndpointId lane_id) const;
  // Whether the channel to `lane_id` leads to a session that the shard admits.
  bool admits_channel(size_t index, EndpointId lane_id) const;

  // These skip the lanes without a channel.
  void send_item(EndpointId lane_id, const proto::LaneItem& item);
  void broadcast_item(const proto::LaneItem& item, uint64_t max_backlog_size = UINT64_MAX);
  // Whether an item is newer than the last send_segments().
  bool has_new_items() const { return has_new_items_; }
  // is_delivered() is false until the lanes that a shard admits have all items before this call.
  void await_delivery();
  bool is_delivered(size_t index) const;

  // By gateway, of the lanes whose heartbeats or answers to query_presences() arrive.
  std::map<Address, proto::LanePresence> list_presences(Time now) const;
  // See LanePresence.keeps_route.
  bool do_all_keep_routes() const;
  // Whether the lanes whose heartbeats arrive have heard that this gateway does not keep its route.
  bool is_withdrawal_acknowledged(Time now) const;
  bool is_empty() const { return peers_.empty(); }
  size_t get_peer_count() const { return peers_.size(); }

  void handle_message(const proto::GatewayMessage& message, Time now);
  // `relays` are switches that may reach a lane that this gateway does not. Returns the next
  // deadline.
  Time send_segments(const proto::LanePresence& presence, std::span<const Address> relays,
                     Time now);
  // For a lane without a session, which gets no heartbeats. Returns the next deadline.
  Time query_presences(Address relay, Time now);

 private:
  struct Peer {
    Address address;
    PeerMonitor::Watch watch;
    bool is_member = false;
    // The last nonzero one of its presence.
    int64_t converged_change_ns = 0;
    // Zero while there is no channel.
    uint32_t epoch = 0;
    uint32_t session = 0;
    LaneChannel channel;
    uint64_t awaited_offset = 0;
    // From its latest segment.
    uint64_t serial = 0;
    uint64_t acknowledged_serial = 0;
    proto::LanePresence presence;
    bool needs_relay = false;
    Time receive_time = Time::min();
    Time direct_receive_time = Time::min();
    Time heartbeat_time = Time::min();
    // Of the heartbeats that precede the channel.
    RetryTimer retry;
  };

  struct Shard {
    Entries entries;
    Sessions sessions;
  };

  bool is_admitted_anywhere(EndpointId lane_id) const;
  Peer& add_peer(EndpointId lane_id, Address address);
  void update_sessions();
  void send_presence(const GatewayRoute& route, bool is_query) const;
  void handle_presence(const proto::GatewayMessage& message, const proto::LaneSegment& segment,
                       Time now);
  void send_segment(EndpointId lane_id, proto::LaneSegment& segment,
                    std::span<const Address> relays, Time now);

  SliceContext& slice_;
  const EndpointId id_;
  const Handlers handlers_;
  uint32_t session_ = 0;
  uint32_t epoch_ = 0;
  uint64_t serial_ = 0;
  // No later segment has had LanePresence.keeps_route.
  uint64_t kept_route_serial_ = 0;
  bool has_new_items_ = false;
  proto::LanePresence presence_;
  std::map<EndpointId, Peer> peers_;
  std::vector<Shard> shards_;
};

}  // namespace zinnia
