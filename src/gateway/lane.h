#pragma once

#include <bitset>

#include "base/failover_timeouts.h"
#include "base/lane_record.h"
#include "gateway/attachment_links.h"
#include "gateway/ingress_policer.h"
#include "link/gateway_message.h"

namespace zinnia {

namespace proto {
class SavedLane;
}

// Returns null unless `update` gives the process `incarnation` a lane.
const proto::EndpointGroup::Member* find_lane(const proto::AttachmentUpdate& update,
                                              const Incarnation& incarnation);

// One gateway process's part of an all-active attachment. Each client connection is a *session*,
// with links of its own, which each shard admits and evicts alone. See journal/lane-records.md.
//
//   Idle --open--> Joining --admitted by all--> Started <--drain--> Stopped
//                     |                            |                   |
//                     +----------------------------+-------------------+
//                       | the connection ends         | an eviction, or the drain is finished
//                       v                             v
//                    Closing --ingress delivered--> Leaving --evicted by all--> Idle
//
// The owner keeps the links equal to build_link_end(), and writes get_output() to the client before
// any further frame.
class Lane {
 public:
  Lane(SliceContext& slice, const AttachmentLinks& links,
       const proto::EndpointGroup::Member& member)
      : slice_(slice), links_(links), id_(member.endpoint_id()), index_(member.index()) {}

  EndpointId get_id() const { return id_; }
  // `group` has this lane.
  void set_group(const proto::EndpointGroup& group);

  // That of the links: the session, or zero once that has ended.
  uint32_t get_generation() const { return is_serving() || is_closing() ? session_ : 0; }
  // `port` is the link of the whole attachment.
  LinkEnd build_link_end(const LinkEnd& port) const;
  // Follows each AttachmentLinks::update_links().
  void follow_links();

  // Takes PortState::client_serial, before any record of a new connection.
  void set_client(uint64_t client_serial);
  // `body` has kLaneRecordSize.
  void handle_client_record(Bytes body);
  // Whether the connection belongs to the session. Frames are dropped otherwise.
  bool is_serving() const {
    return state_ == Status::STATE_JOINING || state_ == Status::STATE_STARTED ||
           state_ == Status::STATE_STOPPED;
  }
  void report_dropped_ingress();
  // Lane records for the client.
  ByteVector& get_output() { return connection_.output; }

  // False while the link waits at a MapMarker.
  bool may_read_link(size_t index) const {
    return shards_[index].released_version >= shards_[index].wait_version || !is_serving();
  }
  // `body` is that of a control record. The port has taken all earlier packets of the link.
  void handle_marker(size_t index, Bytes body);

  void handle_assignment(const proto::GatewayMessage::LaneAssignment& assignment, Time now);
  // Tells the other lanes what `policer` has admitted, once that matters to the contracted rate.
  void share_usage(const IngressUsage& usage, const IngressPolicer& policer);

  // `has_held_ingress` is whether admitted frames are in no link yet. Returns the next deadline.
  Time run_session(bool has_held_ingress, Time now);

  // Returns true once after each change of add_status().
  bool take_status_change() { return std::exchange(has_status_change_, false); }
  void add_status(proto::AttachmentStatus& status) const;

  // Returns false while frames wait behind a fence.
  bool save_state(proto::SavedLane& saved) const;
  // The links are restored between these two.
  void restore_session(const proto::SavedLane& saved);
  void restore_progress(const proto::SavedLane& saved);

 private:
  using Status = proto::LaneStatus;

  // The lane's dealings with one shard, on one link between two resets.
  struct Shard {
    bool is_admitted() const { return state != proto::LaneMap::STATE_EVICTED; }

    LinkStreamId stream{};
    // Of its primary.
    View view;
    // From its latest LaneAssignment. `state` is STATE_EVICTED before the admission too.
    uint64_t group_version = 0;
    uint32_t map_version = 0;
    proto::LaneMap::State state = proto::LaneMap::STATE_EVICTED;
    bool has_evicted_session = false;
    uint32_t released_version = 0;
    // Of the last MapMarker, which is confirmed when the client answers `barrier_number`.
    uint32_t marker_version = 0;
    uint32_t wait_version = 0;
    uint32_t barrier_number = 0;
    uint32_t confirmed_version = 0;
    // The end of the ingress that precedes Connection::started_flushes.
    uint64_t flush_end = 0;
    // The primary has not answered the last report, or lacks a confirmation.
    bool needs_report = true;
    int64_t poll_time_ns = 0;
    RetryTimer retry;
    Time report_time = Time::min();
  };

  struct LostSession {
    LaneRecord request;
    // By link.
    std::bitset<kMaxGroupSize> evictions;
    // When the client is told not to wait for the remaining shards.
    Time fence_time = kNever;
  };

  // What ends with the client's connection.
  struct Connection {
    enum class Stage : uint8_t { kUnopened, kAwaitingSession, kOpened };

    // PortState::client_serial. A restart in place renumbers it, and leaves this absent.
    std::optional<uint64_t> serial = 0;
    Stage stage = Stage::kUnopened;
    // How the client has violated the protocol. A static string.
    std::string_view error;
    ByteVector output;
    uint32_t sent_barrier_number = 0;
    uint32_t answered_barrier_number = 0;
    // The former wait for Shard::flush_end, and the latter for their turn.
    std::vector<LaneRecord> started_flushes;
    std::vector<LaneRecord> queued_flushes;
  };

  bool is_closing() const { return state_ == Status::STATE_CLOSING; }
  void set_state(Status::State state);
  void send_record(const LaneRecord& record);
  uint32_t send_barrier();
  // Tells the client to close the connection.
  void refuse_client(std::string_view error);
  void handle_request(const LaneRecord& record);
  void start_session();
  void advance_state(bool has_held_ingress);
  void follow_drain();
  bool has_followed_drain(const Shard& shard) const;
  bool has_finished_drain(bool has_held_ingress) const;
  void answer_flushes(bool has_held_ingress);
  void add_lost_session(const LaneRecord& request);
  Time answer_lost_sessions(Time now);
  // A shard gets no frame that follows a fence record until it has evicted that record's session.
  void apply_fences();
  static void schedule_report(Shard& shard);
  bool awaits_shard(size_t index) const;
  void send_report(size_t index) const;
  Time send_due_reports(Time now);

  SliceContext& slice_;
  const AttachmentLinks& links_;
  const EndpointId id_;
  const uint32_t index_;
  Status::State state_ = Status::STATE_IDLE;
  uint32_t session_ = 0;
  bool is_draining_ = false;
  bool has_status_change_ = false;
  // By link.
  std::vector<Shard> shards_;
  Connection connection_;
  std::vector<LostSession> lost_sessions_;
  IngressUsage unshared_usage_;
  proto::EndpointGroup group_;
};

}  // namespace zinnia
