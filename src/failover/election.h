#pragma once

#include <absl/container/btree_map.h>

#include "failover/members.h"
#include "replication/replica_log.h"

namespace zinnia {

// One replica's votes, and its own candidacy. The rules are Raft's, with pre-vote, and a majority
// is always two. Candidates are ranked by their logs and then by replica ID, so no timeout is
// random.
//
// Each epoch has its own terms. A replica campaigns only in the epoch of its log, but also votes in
// a later one whose handoff it has not received yet.
class Election {
 public:
  Election(const VSwitchContext& context, ReplicaId id, const ReplicaLog& log)
      : context_(context), id_(id), log_(log) {}

  // In the epoch of the log.
  View get_view() const { return get_view(log_.get_view().epoch); }

  // Whether this replica has promised to take no part in `view`.
  bool is_past(const View& view) const;

  // Follows the view of the log.
  void follow_log(Time now);

  // Returns true if `view`, which is not past, starts a new term here.
  bool enter_view(const View& view, Time now);

  // The primary of `header.view`, which has been entered, has sent its log.
  void handle_primary(const ReplicaHeader& header);

  // Takes a vote message whose view has been entered. Returns true if it elects this replica.
  bool handle_vote(const ReplicaHeader& header, const Vote& vote, Address sender, Time now);

  // Tells the sender of a message that its view is past.
  void send_refusal(const ReplicaHeader& header, Address sender) const;

  // Enters the next term with a vote for `successor_id`, which holds this primary's whole log.
  void vote_for_successor(ReplicaId successor_id, Time now);

  // Takes term 1, which needs no votes, if it belongs to this replica and no later term has begun.
  bool claim_first_term(Time now);
  void become_primary(const View& view, Time now) {
    ballots_[view.epoch] = {view.term, id_, id_, now};
  }
  // Notes that the primary of the current term has stepped down.
  void record_step_down() {
    get_ballot().primary_id = 0;
    get_ballot().is_vacant = true;
  }

  // The primary that this replica follows or expects, or null.
  const proto::Member* find_primary() const;
  bool has_usable_primary(Time now) const;

  // Asks for votes while there is no usable primary. Returns the next deadline.
  Time run(Time now);

 private:
  struct Ballot {
    Term term = 0;
    ReplicaId voted_id = 0;
    // Zero until the term's primary is heard, and after it has stepped down.
    ReplicaId primary_id = 0;
    Time started_at{};
    // The term will have no primary, as far as this replica can tell.
    bool is_vacant = false;
    // The switch of `voted_id`, if that replica requested the vote.
    Address candidate_address{};
    // When the path to the term's primary was first degraded.
    Time degraded_at = kNever;
  };

  View get_view(Epoch epoch) const;
  Ballot& get_ballot() { return ballots_[log_.get_view().epoch]; }
  const Ballot& get_ballot() const { return ballots_.at(log_.get_view().epoch); }
  const Members& get_members() const { return log_.get_state().get_replica_set().members(); }
  bool are_most_gateways_degraded(const proto::Member& primary) const;
  // Both return the next deadline. The first lets has_usable_primary() compare a degraded primary
  // with the other members.
  Time measure_other_paths(Time now);
  Time request_votes(Time now);
  bool grants_early_pre_vote(const ReplicaHeader& header, Time now);
  bool is_vote_outstanding(ReplicaId candidate_id, Time now) const;
  bool grants_pre_vote(const ReplicaHeader& header, const Vote& vote, Time now);
  bool grants_vote(const ReplicaHeader& header, const Vote& vote, Address sender, Time now);
  void send_vote(Vote::Kind kind, const View& view, ReplicaId to, Address address) const;

  const VSwitchContext& context_;
  ReplicaId id_;
  const ReplicaLog& log_;
  absl::btree_map<Epoch, Ballot> ballots_;
  RetryTimer retry_;
};

}  // namespace zinnia
