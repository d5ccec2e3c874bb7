#pragma once

// A primary asks other replicas how well they reach certain switches: the neighbors before a
// transfer, and also the new members before a handoff.

#include "failover/members.h"

namespace zinnia {

// One series of questions. Every path that an answer calls usable has answered
// PeerMonitor::request_proof() since the series began.
class PathCheck {
 public:
  // `header` has no addressee.
  PathCheck(const VSwitchContext& context, const ReplicaHeader& header, uint64_t series)
      : context_(context), header_(header), check_{series, 0} {}

  // See CheckHeader.
  void require_low_loss() { check_.needs_low_loss = 1; }
  bool needs_low_loss() const { return check_.needs_low_loss != 0; }

  // Repeats the question at growing intervals, plus `added_delay`. Returns the next deadline.
  Time ask_members(const Members& members, std::span<const Address> addresses, Time now,
                   Duration added_delay = {});

  // `reader` is behind the ReplicaHeader.
  void handle_reply(ReplicaId replica_id, ByteReader reader);

  PathState get_state(ReplicaId replica_id, Address address) const;

 private:
  const VSwitchContext& context_;
  ReplicaHeader header_;
  CheckHeader check_;
  RetryTimer retry_;
  std::map<std::pair<ReplicaId, Address>, PathState> states_;
};

// Requests a proof of the path to the watched `address` that is not older than `start_time`. The
// result is kUnknown while that is outstanding.
PathState prove_path(const SliceContext& slice, Address address, Time start_time, Time now);

// Answers each request at once, and again as soon as the last of its proofs has arrived.
class CheckResponder {
 public:
  explicit CheckResponder(const VSwitchContext& context) : context_(context), watches_(context) {}

  // `reader` is behind the ReplicaHeader. The control task must call run() afterwards.
  void handle_request(const ReplicaHeader& header, ByteReader reader, Address sender, Time now);

  // Stops probing when the questions have ended, or are all of an epoch before `log_epoch`. Returns
  // the next deadline.
  Time run(Epoch log_epoch, Time now);

 private:
  struct Request {
    ReplicaHeader header;
    CheckHeader check;
    Address sender;
    Time series_time;
    std::vector<Address> addresses{};
  };

  std::optional<Address> find_unproven_address(const Request& request) const;
  void send_reply(const Request& request, Time now);

  const VSwitchContext& context_;
  PeerWatches watches_;
  // When each series began. A primary runs up to two at once.
  std::map<std::pair<View, uint64_t>, Time> series_times_;
  std::vector<Request> open_requests_;
  Time expiry_ = kNever;
};

}  // namespace zinnia
