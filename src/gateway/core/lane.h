#pragma once

#include "base/gateway_timeouts.h"
#include "gateway/core/attachment_links.h"
#include "gateway/core/ingress_policer.h"
#include "link/gateway_message.h"
#include "link/lane_marker.h"

namespace zinnia {

namespace proto {
class SavedLane;
}

// Returns null unless `update` gives the process `incarnation` a lane.
const proto::EndpointGroup::Member* find_lane(const proto::AttachmentUpdate& update,
                                              const Incarnation& incarnation);

// One gateway process's part of an all-active attachment. It runs one *session* at a time, with
// links of its own, which each shard admits and evicts alone. This class has the dealings with the
// shards, and StreamLane and VxlanLane have those with the tenant. See journal/lane-records.md.
//
//   Idle --> Joining --> Started <--drain--> Stopped
//               |           |                   |
//               +-----------+-------------------+
//                 |                           |
//                 v                           v
//              Closing -------------------> Leaving --evicted by all--> Idle
//
// The owner keeps the links equal to build_link_end().
class Lane {
 public:
  using Assignment = proto::GatewayMessage::LaneAssignment;

  Lane(SliceContext& slice, const AttachmentLinks& links,
       const proto::EndpointGroup::Member& member)
      : slice_(slice), links_(links), id_(member.endpoint_id()), index_(member.index()) {}
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  virtual ~Lane() = default;

  EndpointId get_id() const { return id_; }
  // `group` has this lane.
  virtual void set_group(const proto::EndpointGroup& group);

  // That of the links: the session, or zero once that has ended.
  uint32_t get_generation() const { return is_serving() || is_closing() ? session_ : 0; }
  // `port` is the link of the whole attachment.
  LinkEnd build_link_end(const LinkEnd& port) const;
  // Follows each AttachmentLinks::update_links().
  virtual void follow_links();

  bool is_serving() const {
    return state_ == Status::STATE_JOINING || state_ == Status::STATE_STARTED ||
           state_ == Status::STATE_STOPPED;
  }

  virtual bool may_read_link(size_t index, Time now) const = 0;
  // `body` is that of a control record. The port has taken all earlier packets of the link.
  virtual void handle_marker(size_t index, Bytes body) = 0;

  void handle_assignment(const Assignment& assignment, Time now);
  // Adds `usage` to what `policer` has admitted, and tells the other lanes if that is due.
  void share_usage(const IngressUsage& usage, IngressPolicer& policer);
  // Returns true once after each new lane map of a shard.
  bool take_map_change() { return std::exchange(has_map_change_, false); }

  // `has_held_ingress` is whether admitted frames wait for a new link. Returns the next deadline.
  virtual Time run_session(bool has_held_ingress, Time now) = 0;

  // Returns true once after each change of add_status().
  bool take_status_change() { return std::exchange(has_status_change_, false); }
  virtual void add_status(proto::AttachmentStatus& status) const;

  // Returns false if a restart in place must wait.
  virtual bool save_state(proto::SavedLane& saved) const;
  // The links are restored between these two.
  virtual void restore_session(const proto::SavedLane& saved);
  virtual void restore_progress(const proto::SavedLane& saved, Time now);

 protected:
  using Status = proto::LaneStatus;
  using Report = proto::GatewayMessage::LaneReport;

  // The lane's dealings with one shard, on one link between two resets.
  struct Shard {
    bool is_admitted() const { return state != proto::LaneMap::STATE_EVICTED; }
    bool is_marker_released() const { return released_version >= wait_version; }

    LinkStreamId stream{};
    // Of its primary.
    View view;
    // From its latest LaneAssignment. `state` is STATE_EVICTED before the admission too.
    uint64_t group_version = 0;
    uint32_t map_version = 0;
    proto::LaneMap::State state = proto::LaneMap::STATE_EVICTED;
    bool has_evicted_session = false;
    uint32_t released_version = 0;
    int64_t poll_time_ns = 0;
    std::optional<proto::ReplicaStatus::NarrowPath> narrow_path;
    // Of the last MapMarker.
    uint32_t marker_version = 0;
    uint32_t wait_version = 0;
    uint32_t confirmed_version = 0;
    // The primary has not answered the last report, or lacks a confirmation.
    bool needs_report = true;
    RetryTimer retry;
    Time report_time = Time::min();
  };

  // The link with `index` is new, or has started again.
  virtual void reset_link_state(size_t index) = 0;
  // Precedes the update of the shard's state, which it may prevent by returning false.
  virtual bool accept_assignment(size_t index, const Assignment& assignment, Time now) = 0;
  // A shard has evicted the session.
  virtual void handle_eviction() = 0;
  // Whether reports are repeated without waiting for get_report_interval().
  virtual bool has_open_request(size_t index, Time now) const = 0;
  virtual Duration get_report_interval() const = 0;
  virtual void extend_report(size_t index, Report& report, Time now) const = 0;

  bool is_closing() const { return state_ == Status::STATE_CLOSING; }
  void set_state(Status::State state);
  void begin_session();
  void record_marker(size_t index, const MapMarker& marker);
  static void confirm_marker(Shard& shard);
  bool has_followed_drain(const Shard& shard) const;
  // The shard, or each shard, has no further packet for the draining lane.
  bool has_ended_egress(const Shard& shard) const;
  bool has_ended_egress() const;
  static void schedule_report(Shard& shard);
  Time send_due_reports(Time now);
  // Describes `path`, if present, as the error of `status`, unless that has one.
  void add_narrow_path(const std::optional<proto::ReplicaStatus::NarrowPath>& path,
                       proto::AttachmentStatus& status) const;

  SliceContext& slice_;
  const AttachmentLinks& links_;
  const EndpointId id_;
  Status::State state_ = Status::STATE_IDLE;
  uint32_t session_ = 0;
  bool is_draining_ = false;
  bool has_status_change_ = false;
  // By link.
  std::vector<Shard> shards_;

 private:
  bool awaits_shard(size_t index, Time now) const;
  void send_report(size_t index, Time now) const;

  const uint32_t index_;
  bool has_map_change_ = false;
  proto::EndpointGroup group_;
};

}  // namespace zinnia
