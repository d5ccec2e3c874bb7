#pragma once

#include "replication/replica_state.h"

namespace zinnia {

// Decides which replica set follows a seal, so that traffic resumes although the controllers have
// lost their majority (journal/seal-vote.md). Each replica has one vote:
//
// - For the controller's proposal, as soon as it hears of one. One such vote decides.
// - For a fallback, on the request of its leader: the primary of the set that was serving. The
//   leader votes last, and the vote of every replica decides.
//
// The two outcomes exclude each other whatever the timing. The owner is sealed at get_epoch() when
// it calls any function that is not const, and its log has not reached that epoch.
class SealVote {
 public:
  // Returns nullopt unless `placement` has a seal that allows a fallback.
  static std::optional<proto::Seal> find_seal(const proto::Placement& placement);
  static bool is_valid(const proto::Seal& seal);

  SealVote(const VSwitchContext& context, ReplicaId id, proto::Seal seal, Time now);

  // These take a seal of the same epoch.
  void learn_proposal(const proto::Seal& seal);
  void handle_notice(const proto::SealNotice& notice, Time now);

  // Returns the set that follows the seal, once this replica knows it. A fallback is returned only
  // to its leader, which must start it at once. The other replicas learn of it from the log.
  std::optional<proto::ReplicaSet> decide_outcome(Epoch log_epoch);

  // Sends the notices that are due, and returns the next deadline.
  Time transmit(Epoch log_epoch, Time now);

  Epoch get_epoch() const { return seal_.epoch(); }
  uint32_t get_generation() const { return seal_.generation(); }
  Epoch get_voted_epoch() const { return voted_epoch_; }

 private:
  struct Peer {
    Address address;
    bool has_sent_notice = false;
    Epoch log_epoch = 0;
    Epoch voted_epoch = 0;
  };

  // The fallback that this replica leads, once it has heard from every other and has not voted.
  std::optional<proto::ReplicaSet> find_own_fallback(Epoch log_epoch) const;

  const VSwitchContext& context_;
  ReplicaId id_;
  proto::Seal seal_;
  std::map<ReplicaId, Peer> peers_;
  Epoch voted_epoch_ = 0;
  Time next_notice_time_;
};

}  // namespace zinnia
