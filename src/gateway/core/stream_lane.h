#pragma once

#include <bitset>
#include <map>

#include "base/lane_record.h"
#include "gateway/core/lane.h"

namespace zinnia {

// A lane of a stream attachment. Each client connection is a session, and the client keeps a flow
// in order across lanes. The session closes when its connection ends, and leaves when its ingress
// is delivered. See journal/stream-lanes.md.
//
// The owner drops frames unless is_serving(), and writes get_output() to the client before any
// further frame.
class StreamLane final : public Lane {
 public:
  using Lane::Lane;

  // Takes PortState::client_serial, before any record of a new connection.
  void set_client(uint64_t client_serial);
  // `body` has kLaneRecordSize.
  void handle_client_record(Bytes body);
  void report_dropped_ingress();
  // Lane records for the client.
  ByteVector& get_output() { return connection_.output; }

  // Whether run_session() depends on the links' acknowledgements, or on dropped ingress.
  bool awaits_links() const {
    return state_ != Status::STATE_STARTED || !connection_.started_flushes.empty() ||
           !connection_.queued_flushes.empty();
  }

  void follow_links() override;
  bool may_read_link(size_t index, Time /*now*/) const override {
    return shards_[index].is_marker_released() || !is_serving();
  }
  void handle_marker(size_t index, Bytes body) override;
  Time run_session(bool has_held_ingress, Time now) override;
  void add_status(proto::AttachmentStatus& status) const override;
  bool save_state(proto::SavedLane& saved) const override;
  void restore_session(const proto::SavedLane& saved) override;
  void restore_progress(const proto::SavedLane& saved, Time now) override;

 private:
  struct LinkState {
    // The last MapMarker is confirmed when the client answers this barrier.
    uint32_t barrier_number = 0;
    // The end of the ingress that precedes Connection::started_flushes.
    uint64_t flush_end = 0;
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
    // The former wait for LinkState::flush_end, and the latter for their turn.
    std::vector<LaneRecord> started_flushes;
    std::vector<LaneRecord> queued_flushes;
  };

  void reset_link_state(size_t index) override;
  bool accept_assignment(size_t index, const Assignment& assignment, Time now) override;
  void handle_eviction() override;
  bool has_open_request(size_t index, Time now) const override;
  Duration get_report_interval() const override { return kLocationCheckInterval; }
  void extend_report(size_t index, Report& report, Time now) const override;

  void send_record(const LaneRecord& record);
  uint32_t send_barrier();
  // Tells the client to close the connection.
  void refuse_client(std::string_view error);
  void handle_request(const LaneRecord& record);
  void start_session();
  void advance_state(bool has_held_ingress);
  void follow_drain();
  bool has_finished_drain(bool has_held_ingress) const;
  void answer_flushes(bool has_held_ingress);
  void add_lost_session(const LaneRecord& request);
  Time answer_lost_sessions(Time now);
  // A shard gets no frame that follows a fence record until it has evicted that record's session.
  void apply_fences();

  std::array<LinkState, kMaxGroupSize> link_states_;
  Connection connection_;
  // By lane and session.
  std::map<std::pair<EndpointId, uint32_t>, LostSession> lost_sessions_;
};

}  // namespace zinnia
