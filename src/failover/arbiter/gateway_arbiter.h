#pragma once

#include "failover/members.h"
#include "link/gateway_message.h"
#include "replication/primary.h"

namespace zinnia {

// Replaces the lost gateway of a neighboring attachment with a standby.
//
// A takeover is a record that resets the link to a new generation. The primary that appended it
// offers that generation to one standby, and only after the commit. Every output belongs to one
// generation, so two gateways never deliver the same packet. Those that the lost gateway cannot
// have delivered pass to the new generation.
//
// It also decides whether one gateway of a move has lost the other, and confirms to a gateway with
// a new stream client that no takeover has deposed it.
class GatewayArbiter {
 public:
  GatewayArbiter(const VSwitchContext& context, const ReplicaLog& log, Time now)
      : context_(context), log_(log), start_time_(now) {}

  void handle_message(const proto::GatewayMessage& message, Time now);

  // May append to the log. Returns the next deadline.
  Time run(Primary& primary, Time now);
  // A takeover or a verdict may follow soon. Another primary would start its delay again, and would
  // not know which outputs were transmitted.
  bool is_deciding(Time now) const;

 private:
  struct Answer {
    proto::GatewayMessage::State state;
    Time time{};
    // Since when the standby has answered without a gap.
    Time first_time{};
  };

  struct Search {
    // Of the suspected gateway.
    View view;
    // Since when it has not been heard to be active.
    Time start_time{};
    Time creation_time{};
    // It has answered that it is a standby.
    bool is_vacant = false;
    RetryTimer retry;
    std::map<Address, Answer> answers;
    // The end of the takeover's record, or zero.
    uint64_t log_position = 0;
    Address successor;
    proto::GatewayMessage takeover;
    Time takeover_deadline = kNever;
  };

  // One gateway of a move reports that it does not reach the other.
  struct Suspicion {
    Address suspect;
    PeerMonitor::Watch watch;
    // Since when the reports have had no gap, and the suspect has been unreachable from here too.
    Time start_time{};
    Time report_time{};
  };

  // The latest message about an attachment from the gateway of `view`.
  struct Heartbeat {
    View view;
    Time time{};
    // Another gateway's message has arrived over kMaxAttachmentSilence later.
    bool is_overdue = false;
  };

  struct Confirmation {
    proto::GatewayMessage reply;
    // It is sent when the log commits up to here. Zero until a barrier is appended.
    uint64_t log_position = 0;
  };

  // Whether this primary may grant the leases of a floating address.
  struct Authority {
    // Of the last lease.
    Time end;
    Time request_time{};
    bool needs_barrier = false;
    // The end of a barrier that was appended after a gap in the leases, or zero.
    uint64_t log_position = 0;
  };

  bool extend_authority(EndpointId id, Duration lease_duration, Time now);
  void update_heartbeat(EndpointId id, const Location& location, Address origin, Time now);
  void handle_lease_request(const proto::GatewayMessage& message, bool is_located_there, Time now);
  void handle_state(const proto::GatewayMessage& message, bool is_located_there, Time now);
  void handle_suspicion(const proto::GatewayMessage& message, Time now);
  void handle_confirmation_request(const proto::GatewayMessage& message, uint32_t generation);
  Time send_confirmations(Primary& primary, Time now);
  bool has_majority() const;
  Time get_commit_poll_time(Time now) const;
  Duration get_lease_time(Address gateway) const;
  Search& open_search(EndpointId id, const Location& location, Time now);
  // See PeerPauseMonitor.
  static bool is_gateway_paused(const Search& search, Time now);
  // Returns Address{} if no standby may take over yet.
  Address choose_successor(EndpointId id, const Search& search, bool is_unclaimed, Time now) const;
  // Returns the end of the delivered outputs, if a handoff's target is known to have delivered
  // none.
  std::optional<uint64_t> find_delivered_end(const LinkEnd& end, const Search& search) const;
  Time run_search(Primary& primary, const LinkEnd& end, Time now);
  Time send_takeover(EndpointId id, Search& search, Time now);

  const VSwitchContext& context_;
  const ReplicaLog& log_;
  Time start_time_;
  // By attachment.
  std::map<EndpointId, Authority> authorities_;
  std::map<EndpointId, Search> searches_;
  std::map<EndpointId, Time> lease_ends_;
  std::map<EndpointId, Heartbeat> heartbeats_;
  std::map<EndpointId, Suspicion> suspicions_;
  // By attachment and gateway.
  std::map<std::pair<EndpointId, Address>, Confirmation> confirmations_;
};

}  // namespace zinnia
