#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <deque>

#include "gateway/core/attachment_links.h"
#include "gateway/core/lane_peers.h"

namespace zinnia {

// Keeps a flow's ingress in order when the underlay moves it to another VXLAN lane (rules N6 and N7
// of the model). A lane forwards only frames from the outer source ports that it *owns*. The others
// wait here until every admitted lane has answered a claim for their shard.
class SourcePortOwnership {
 public:
  using Rank = proto::LaneItem::Claim::Rank;

  struct Handlers {
    // Takes a frame that has waited.
    std::function<void(Bytes frame, Time now)> offer_frame;
    // Moves the offered frames into their links.
    std::function<void()> flush_frames;
    // See PortHost::has_read_ingress().
    std::function<bool(Time time)> has_read_ingress;
  };

  SourcePortOwnership(EndpointId lane_id, const AttachmentLinks& links, LanePeers& peers,
                      DropCounters& drops, Handlers handlers)
      : id_(lane_id), links_(links), peers_(peers), drops_(drops), handlers_(std::move(handlers)) {}
  SourcePortOwnership(const SourcePortOwnership&) = delete;
  SourcePortOwnership& operator=(const SourcePortOwnership&) = delete;
  // Counts the waiting frames as drops.
  ~SourcePortOwnership();

  // Starts a claim without ports. Its answers prove that the other lanes know this session.
  void introduce_session(Time now) { open_claim(now); }
  // Returns whether `frame` may enter its link now. Otherwise it waits, or is counted as a drop.
  bool admit_frame(uint16_t port, Bytes frame, Time now) {
    return owned_ports_[port] || admit_unowned_frame(port, frame, now);
  }
  bool has_claims() const { return !claims_.empty(); }
  bool has_joining_claims() const {
    return has_claims() && rank_ == proto::LaneItem::Claim::RANK_JOINING;
  }
  // Whether run() must follow a read of the port. Before a change of the routes, it ends the
  // ownership of idle ports.
  bool has_due_work() const {
    return has_unsent_claim_ || needs_flush_ || is_route_change_pending_;
  }
  // Whether run() depends on the links' acknowledgements, or on reads of the port.
  bool awaits_links() const;
  // No waiting frame was read before the result.
  Time get_hold_time() const { return claims_.empty() ? kNever : claims_.begin()->second.time; }
  void set_rank(Rank rank);
  // During a bucket transfer, lanes may steer one flow to different shards. A frame then waits for
  // the answers of all shards.
  void set_transfer(bool has_transfer);
  // Follows each change of the routes. The lane may no longer get a port without a frame since
  // then, and a later change that returns it must cause a claim. So it gives such ports up before
  // the next change, and no sooner, because a claim waits for the eviction of a failed lane.
  void release_idle_ports(Time now);
  // Whether any gateway may be about to change its route.
  void set_route_change_pending(bool is_pending) { is_route_change_pending_ = is_pending; }
  // A shard with a new lane map may have let another lane take any port.
  void handle_link_reset(size_t index, bool is_new_shard);

  void open_channel(EndpointId lane_id);
  void handle_claim(EndpointId lane_id, const proto::LaneItem::Claim& claim, Time now);
  void handle_answer(EndpointId lane_id, const proto::LaneItem::Answer& answer);

  // `has_held_ingress` is whether offered frames wait for a new link. Returns the next deadline.
  Time run(bool has_held_ingress, Time now);

  void save_state(proto::SavedVxlanLane& saved) const;
  void restore_state(const proto::SavedVxlanLane& saved, Time now);

 private:
  struct HeldFrame {
    uint16_t port = 0;
    // Of the link whose limit it counts against.
    size_t link_index = 0;
    ByteVector bytes;
  };

  struct Claim {
    proto::LaneItem item;
    Time time;
    std::vector<HeldFrame> frames;
  };

  struct ReceivedClaim {
    proto::LaneItem::Claim claim;
    // Frames that the underlay sent here before the claimed ones have arrived by then.
    Time arrival_end;
  };

  // The answers to another lane's claims from `number` on wait for a claim of this lane.
  struct Dependency {
    uint64_t number = 0;
    uint64_t own_number = 0;
  };

  // The answers between this lane and another, for one shard.
  struct Answers {
    uint64_t received_number = 0;
    uint64_t sent_number = 0;
    // The next answer, which is due when the shard has committed `next_end`.
    uint64_t next_number = 0;
    uint64_t next_end = 0;
  };

  // It lasts as long as the channel.
  struct Peer {
    std::deque<ReceivedClaim> claims;
    // This lane has given up the ports of all claims up to this one.
    uint64_t granted_number = 0;
    std::deque<Dependency> dependencies;
    // By shard.
    std::map<EndpointId, Answers> answers;
  };

  struct LinkState {
    // The frames of the claims up to this one may enter the link.
    uint64_t released_number = 0;
    // The end of the frames from ports that the lane has given up.
    uint64_t granted_end = 0;
    size_t held_size = 0;
  };

  bool owns_port(uint16_t port) const { return owned_ports_[port] || expiring_ports_[port]; }
  bool have_idle_ports_expired(Time now) const {
    return is_route_change_pending_ && now >= expiry_;
  }
  Claim& open_claim(Time now);
  bool admit_unowned_frame(uint16_t port, Bytes frame, Time now);
  size_t select_link_index(Bytes frame) const;
  void send_open_claim();
  void grant_claim(EndpointId lane_id, Peer& peer);
  uint64_t find_answered_number(size_t index);
  void release_frames(Claim& claim, Time now);
  void release_claims(Time now);
  void send_answers(EndpointId lane_id, Peer& peer, size_t index);

  const EndpointId id_;
  const AttachmentLinks& links_;
  LanePeers& peers_;
  DropCounters& drops_;
  const Handlers handlers_;
  std::bitset<UINT16_MAX + 1> owned_ports_;
  // It owns these too, and keeps those with a frame before have_idle_ports_expired().
  std::bitset<UINT16_MAX + 1> expiring_ports_;
  Time expiry_ = kNever;
  bool is_route_change_pending_ = true;
  // The claim whose answers make the lane own each port.
  absl::flat_hash_map<uint16_t, uint64_t> claimed_ports_;
  // By number. Only the last one can be unsent, and still takes ports then.
  std::map<uint64_t, Claim> claims_;
  bool has_unsent_claim_ = false;
  bool has_transfer_ = false;
  uint64_t clock_ = 0;
  Rank rank_ = proto::LaneItem::Claim::RANK_LEAVING;
  // LinkState::granted_end is outdated.
  bool needs_flush_ = false;
  std::map<EndpointId, Peer> peer_states_;
  std::array<LinkState, kMaxGroupSize> link_states_;
};

}  // namespace zinnia
