#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/address.h"
#include "gateway/core/port_host.h"
#include "gateway/core/route_proof.h"
#include "runtime/scheduler.h"
#include "zinnia/lane.pb.h"

namespace zinnia {

// One lane's input to the decision about its gateway's route.
struct RouteVote {
  enum class Intent : uint8_t {
    // The lane has no session, or another gateway can take its flows.
    kWithdraw,
    // Some shard still uses the draining lane, or no other gateway keeps its route.
    kKeep,
    // The lane hears no other gateway announce. If none does, this one returns if it has had a
    // route.
    kReturn,
    // EndpointGroup.Member.may_announce.
    kAnnounce,
  };

  Intent intent = Intent::kWithdraw;
  EndpointId attachment_id = 0;
  bool is_port_open = false;
  bool has_other_lanes = false;
  // See LanePresence.
  uint32_t lease_mask = 0;
  // By gateway, of the other lanes whose heartbeats arrive.
  std::map<Address, proto::LanePresence> presences;
  // The gateway has not announced since this lane's creation.
  bool is_new = false;
  // It also still has its session.
  bool is_draining = false;
  // Frames wait for a claim with RANK_JOINING, which the later claims of other lanes would
  // overtake.
  bool has_joining_claim = false;
  // What the announcement or the withdrawal that the lane votes for would move.
  std::vector<IngressDemand> demands;
};

// Whether the gateway reaches no switch, or another gateway that keeps its route holds a strict
// superset of its leases, which includes one of an attachment that is newer than all of this
// gateway's. `votes` are those of all lanes of one address.
bool has_lower_connectivity(std::span<const RouteVote> votes);

// Decides whether a gateway announces one anycast address, for the lanes of all slices there.
class AnycastRoute {
 public:
  using Voter = std::function<RouteVote(Time now)>;

  // With `may_have_predecessor`, the underlay may still be following the death of a former process.
  AnycastRoute(Address gateway, Scheduler& scheduler, PortHost& host, bool may_have_predecessor)
      : gateway_(gateway),
        host_(host),
        may_have_predecessor_(may_have_predecessor),
        task_(scheduler, Priority::kForeground, [this](Time now) { return run(now); }) {}

  void add_lane(EndpointId attachment_id, Voter voter);
  void remove_lane(EndpointId attachment_id, EndpointId lane_id) {
    voters_.erase(attachment_id);
    proof_.remove_lane(lane_id);
  }
  // For a restart in place.
  void restore_state(bool is_announced, Time change_time, Time now);

  // The announcement of a paused process expires.
  bool is_announced(Time now) const { return now < expiry_; }
  // It is announced, and no withdrawal is intended.
  bool is_kept(Time now) const { return is_announced(now) && is_justified_; }
  // The underlay may be moving flows away, or does so next. A gateway that awaits its turn to
  // withdraw may still gain flows.
  bool is_leaving(Time now) const {
    return !is_announced(now) || inferior_since_ != kNever || leaving_since_ != kNever;
  }
  Time get_change_time() const { return change_time_; }
  // See LanePresence.
  proto::LanePresence::RouteState get_state(Time now) const;
  Time get_converged_change(Time now) const;
  uint32_t get_ingress_silence_ms(Time now) const;
  EndpointId get_newest_attachment_id() const { return newest_attachment_id_; }

  // It may announce, and does not because of has_lower_connectivity().
  bool is_withheld(Time now) const {
    return !is_announced(now) && intent_ == RouteVote::Intent::kAnnounce &&
           inferior_since_ != kNever;
  }
  // The path whose failed capacity proof prevents a planned change.
  const RouteProof::NarrowPath& get_narrow_path() const { return proof_.get_narrow_path(); }

  // Frames may arrive by a dead predecessor's route, whose changes the other lanes do not hear of.
  bool may_be_inherited(Time now) const { return now < inheritance_end_; }
  void record_ingress(Time now) { ingress_time_ = now; }
  // Of a frame that has arrived.
  void record_source_port(uint16_t port, Time now);
  // Whether so many outer source ports have reached this gateway since the last frame at the
  // gateway of `presence` that the routers evidently do not use its route.
  bool is_route_ignored(const proto::LanePresence& presence, Time now) const;
  // From when on the underlay has followed a planned withdrawal, or kNever.
  Time get_silence_time() const;

 private:
  // With ECMP, this many in a row reach the same of two gateways with a probability of 1 in 4,096.
  static constexpr size_t kRecentPortCount = 12;

  struct SourcePort {
    uint16_t port = 0;
    Time ingress_time = Time::min();
  };

  // Whether the change of another gateway goes first. One that the underlay has followed counts
  // only with `includes_converged`.
  bool is_preceded(std::span<const RouteVote> votes, bool includes_converged) const;
  bool has_turn(std::span<const RouteVote> votes, Time now) const;
  void set_announced(EndpointId attachment_id, bool is_announced, Time now);
  Time run(Time now);

  const Address gateway_;
  PortHost& host_;
  bool may_have_predecessor_;
  Time inheritance_end_ = Time::min();
  bool has_announced_ = false;
  std::map<EndpointId, Voter> voters_;
  RouteVote::Intent intent_ = RouteVote::Intent::kKeep;
  bool is_justified_ = false;
  // Since when a planned change waits for its turn.
  Time waiting_since_ = kNever;
  // Since when that change is a withdrawal, and the next one that the underlay follows.
  Time leaving_since_ = kNever;
  // Time::min() while the route is withdrawn.
  Time expiry_ = Time::min();
  Time change_time_ = Time::min();
  Time inferior_since_ = kNever;
  Time ingress_time_ = Time::min();
  // Distinct, and the latest first.
  std::array<SourcePort, kRecentPortCount> recent_ports_;
  EndpointId newest_attachment_id_ = 0;
  RouteProof proof_;
  Task task_;
};

// The routes of one gateway. Each lasts as long as one of its lanes, and its entry stays.
class AnycastRoutes {
 public:
  std::shared_ptr<AnycastRoute> acquire_route(uint32_t ip, Address gateway, Scheduler& scheduler,
                                              PortHost& host);

 private:
  std::map<uint32_t, std::weak_ptr<AnycastRoute>> routes_;
};

}  // namespace zinnia
