#pragma once

#include <functional>

#include "base/lane_timeouts.h"
#include "failover/arbiter/lease_authority.h"
#include "failover/members.h"
#include "link/capacity_check.h"
#include "link/gateway_message.h"
#include "replication/primary.h"

namespace zinnia {

// Admits and evicts the sessions of neighboring lanes, and releases the packets that wait behind
// their markers. It holds only what the lanes have reported in this term. Its decisions take effect
// in the log, and it tells the lanes only what has committed. See journal/lanes-at-the-vswitch.md.
class LaneArbiter {
 public:
  // No assignment is sent while `must_stay_silent` returns true.
  LaneArbiter(const VSwitchContext& context, const ReplicaLog& log,
              std::function<bool()> must_stay_silent)
      : context_(context), log_(log), must_stay_silent_(std::move(must_stay_silent)) {}

  void handle_report(const proto::GatewayMessage& message, Time now);

  // A lane may have failed while the vswitch was unavailable, and must not get the backlog. So the
  // input waits until one lane of each port has reported the lost sessions.
  void report_outage(Primary& primary);
  // Precedes each turn.
  void detect_pause(Primary& primary, Time now);

  // May append to the log. Returns the next deadline.
  Time run(Primary& primary, Time now);
  // An eviction may follow soon, whose delay another primary would start again.
  bool is_deciding() const;
  // Every admitted lane has confirmed the last marker in the log.
  bool are_markers_confirmed() const;

 private:
  using Lease = proto::GatewayMessage::Lease;
  using Sessions = google::protobuf::RepeatedPtrField<proto::LaneSession>;

  struct Lane {
    // Of its last report, or when this primary began to expect one.
    Time report_time;
    // The latest that it has reported, and the version that this session has confirmed.
    uint32_t session = 0;
    uint32_t confirmed_version = 0;
    uint64_t group_version = 0;
    uint64_t shard_map_version = 0;
    // The latest that has ended or timed out.
    uint32_t ended_session = 0;
    // Since when it is suspected while another lane could take its flows.
    Time suspected_since = kNever;
    // LaneReport.lost_sessions. They are answered when the log commits up to `lost_position`, which
    // is zero until a record follows the request.
    Sessions lost_sessions;
    uint64_t lost_position = 0;
    // A VXLAN lane, as its reports show.
    bool uses_leases = false;
    // Another shard has evicted this session. It gets no lease, and ends at `fencing_time`, when no
    // lease of any primary can have an effect.
    uint32_t revoked_session = 0;
    Time fencing_time;
    // The latest session that all other shards have admitted.
    uint32_t startable_session = 0;
    // Since when it is draining and still has its flows.
    Time drain_time = kNever;
    LinkRateMeter traffic;
    // When `traffic` covers a whole kTrafficInterval, or all packets of a lane that this term has
    // admitted. kNever until the first sample of a lane that an earlier term has admitted.
    Time measurement_end = Time::min();
    // See LaneReport. A new shard has no traffic, so its own proof would pass.
    bool has_failed_proof = false;
    // Present while it is about to gain flows: by the drain of `proof_drain_time`, or with kNever
    // by its first admission.
    std::unique_ptr<CapacityCheck> capacity_check;
    Time proof_drain_time = kNever;
    // The result of the last proof, if that has failed, and when the next one begins.
    std::optional<proto::ReplicaStatus::NarrowPath> narrow_path;
    Time next_proof_time = Time::min();
  };

  // What all lanes of a port were last sent.
  struct Announcement {
    uint32_t map_version = 0;
    uint32_t released_version = 0;
    RetryTimer retry;
  };

  // A request for a report that is sent after `time`. The port gets no packets meanwhile.
  struct Poll {
    Time time;
    bool is_answered = false;
    RetryTimer retry;
  };

  Lane& get_lane(EndpointId id, Time now);
  // `port_id` is the Port.peer_id of a port with lanes.
  const proto::EndpointGroup& get_group(EndpointId port_id) const;
  const proto::LaneMap& get_committed_map(EndpointId port_id) const;
  uint32_t get_confirmed_version(const proto::LaneMap::Lane& entry) const;
  uint32_t compute_released_version(const proto::LaneMap& map) const;
  // Returns whether run() has work.
  bool record_report(EndpointId port_id, EndpointId lane_id,
                     const proto::GatewayMessage::LaneReport& report, Time now);
  Lease grant_lease(EndpointId port_id, const proto::EndpointGroup::Member& member,
                    const proto::GatewayMessage::LaneReport& report, Time now);
  // The least and the largest useful extension of the leases of the lane at `gateway`.
  std::pair<Duration, Duration> compute_lease_extensions(Address gateway) const;
  // Returns the next LaneMap.Lane.lease_extension_ms, if that must change.
  std::optional<uint32_t> update_lease_extension(EndpointId port_id,
                                                 const proto::EndpointGroup::Member& member,
                                                 Time now);
  bool is_session_revoked(const proto::LaneMap::Lane& entry) const;
  bool is_lane_working(const proto::LaneMap& map, const proto::EndpointGroup::Member& member,
                       Time now);
  // How much longer this shard waits before it evicts a silent stream lane.
  Duration compute_precedence_delay(Time now) const;
  // Ends the sessions of the lanes that have been suspected for too long.
  Time update_suspicions(Primary& primary, EndpointId port_id, Time now);
  // Returns the start of the latest drain whose lane still has its flows, or kNever.
  Time update_drain_times(EndpointId port_id, Time now);
  // Whether the meters of the port's lanes show their present traffic.
  bool is_traffic_measured(EndpointId port_id, Time now) const;
  // What a planned change would add to the paths of `member`. It is empty if the lane replaces
  // only failed ones, because a repair must not wait.
  PathDemands list_demands(EndpointId port_id, const proto::EndpointGroup::Member& member,
                           Time now);
  // Updates Lane::capacity_check. `drain_time` is the result of update_drain_times().
  Time prove_capacity(EndpointId port_id, const proto::EndpointGroup::Member& member,
                      Time drain_time, Time now);
  Time log_decisions(Primary& primary, EndpointId port_id, Time now);
  Time run_poll(Primary& primary, EndpointId port_id, Time now);
  void record_peak_ingress(EndpointId port_id, Time now);
  void add_ingress_rates(EndpointId port_id, const proto::EndpointGroup::Member& member,
                         proto::GatewayMessage::LaneAssignment& assignment) const;
  void send_assignment(EndpointId port_id, const proto::EndpointGroup::Member& member,
                       Sessions lost_sessions = {}, const Lease& lease = {}) const;
  Time send_assignments(EndpointId port_id, Time now);

  const VSwitchContext& context_;
  const ReplicaLog& log_;
  std::function<bool()> must_stay_silent_;
  LeaseAuthority authority_{log_};
  std::map<EndpointId, Lane> lanes_;
  // By port.
  std::map<EndpointId, Announcement> announcements_;
  std::map<EndpointId, Poll> polls_;
  // By gateway: the highest rate that any of its lanes has delivered in this term.
  std::map<EndpointId, std::map<Address, uint64_t>> peak_ingress_bytes_per_s_;
  // When held input stops waiting for unanswered polls. kNever until they start.
  Time hold_end_ = kNever;
  Time last_pause_begin_ = Time::min();
  // Of the lanes' meters.
  Time sample_time_ = Time::min();
};

}  // namespace zinnia
