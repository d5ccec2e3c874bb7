#pragma once

#include "failover/members.h"
#include "link/gateway_message.h"
#include "replication/primary.h"

namespace zinnia {

// Replaces the lost gateway of a neighboring attachment with a standby.
//
// A takeover is a record that resets the link to a new generation. The primary that appended it
// offers that generation to one standby, and only after the commit. Every output belongs to one
// generation, so two gateways never deliver the same packet.
class GatewayArbiter {
 public:
  GatewayArbiter(const VSwitchContext& context, const ReplicaLog& log)
      : context_(context), log_(log) {}

  void handle_message(const proto::GatewayMessage& message, Time now);

  // May append to the log. Returns the next deadline.
  Time run(Primary& primary, Time now);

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

  bool has_majority() const;
  Duration get_lease_time(const Location& location) const;
  Search& open_search(EndpointId id, const Location& location, Time now);
  // Returns Address{} if no standby may take over yet.
  Address choose_successor(EndpointId id, const Search& search, Time now) const;
  Time run_search(Primary& primary, const LinkEnd& end, Time now);
  Time send_takeover(EndpointId id, Search& search, Time now);

  const VSwitchContext& context_;
  const ReplicaLog& log_;
  // By attachment.
  std::map<EndpointId, Search> searches_;
  std::map<EndpointId, Time> lease_ends_;
};

}  // namespace zinnia
