#include "replication/seal_vote.h"

#include "base/fallback_epochs.h"

namespace zinnia {
namespace {

// A controller with a majority normally proposes a set long before this, and no notice is sent.
constexpr Duration kProposalTimeout = 500ms;
constexpr Duration kNoticeInterval = 100ms;

// Without the names, a notice fits in the smallest datagram.
proto::ReplicaSet strip_names(proto::ReplicaSet set) {
  for (proto::Member& member : *set.mutable_members()) {
    member.clear_switch_name();
    member.clear_incarnation();
  }
  return set;
}

}  // namespace

std::optional<proto::Seal> SealVote::find_seal(const proto::Placement& placement) {
  if (!allows_fallback(placement)) {
    return std::nullopt;
  }
  proto::Seal seal;
  seal.set_epoch(placement.seal_epoch());
  seal.set_fallback_epoch(placement.fallback_epoch());
  seal.set_generation(placement.generation());
  *seal.mutable_current() = strip_names(placement.current());
  *seal.mutable_pending() = strip_names(placement.pending());
  *seal.mutable_proposed() = strip_names(placement.proposal().replica_set());
  return seal;
}

bool SealVote::is_valid(const proto::Seal& seal) {
  constexpr size_t kMaxSealBytes = 384;
  return !seal.current().members().empty() && seal.fallback_epoch() > seal.epoch() &&
         (seal.proposed().members().empty() || seal.proposed().epoch() == seal.epoch()) &&
         seal.ByteSizeLong() <= kMaxSealBytes;
}

SealVote::SealVote(const VSwitchContext& context, ReplicaId id, proto::Seal seal, Time now)
    : context_(context),
      id_(id),
      seal_(std::move(seal)),
      next_notice_time_(now + kProposalTimeout) {
  for (const proto::ReplicaSet* set : {&seal_.current(), &seal_.pending()}) {
    for (const proto::Member& member : set->members()) {
      peers_[member.replica_id()].address = Address{member.address()};
    }
  }
  peers_.erase(id_);
}

void SealVote::learn_proposal(const proto::Seal& seal) {
  if (!seal.proposed().members().empty()) {
    *seal_.mutable_proposed() = seal.proposed();
    voted_epoch_ = voted_epoch_ == 0 ? seal_.epoch() : voted_epoch_;
  }
}

void SealVote::handle_notice(const proto::SealNotice& notice, Time now) {
  const auto sender = peers_.find(notice.replica_id());
  if (sender == peers_.end()) {
    return;
  }
  Peer& peer = sender->second;
  const Epoch previous_vote = voted_epoch_;
  peer.log_epoch = std::max(peer.log_epoch, notice.log_epoch());
  peer.voted_epoch = std::max(peer.voted_epoch, notice.voted_epoch());
  if (notice.voted_epoch() == seal_.epoch() && !seal_.proposed().members().empty()) {
    // No fallback can get every vote now, so an earlier vote for one no longer binds.
    voted_epoch_ = seal_.epoch();
  } else if (voted_epoch_ == 0 && notice.requested_epoch() >= seal_.fallback_epoch()) {
    voted_epoch_ = notice.requested_epoch();
  }
  if (!std::exchange(peer.has_sent_notice, true) || voted_epoch_ != previous_vote) {
    next_notice_time_ = now;
  }
}

// The target wrote the newest epoch if it holds the handoff, and otherwise the source did. Either
// way every other log is a prefix of the leader's, and no log changes until an outcome starts.
std::optional<proto::ReplicaSet> SealVote::find_own_fallback(Epoch log_epoch) const {
  if (voted_epoch_ != 0 ||
      !std::ranges::all_of(peers_, [](const auto& peer) { return peer.second.has_sent_notice; })) {
    return std::nullopt;
  }
  bool resumes_pending = false;
  if (!seal_.pending().members().empty()) {
    const ReplicaId target_id = seal_.pending().members(0).replica_id();
    resumes_pending =
        (target_id == id_ ? log_epoch : peers_.at(target_id).log_epoch) == seal_.pending().epoch();
  }
  proto::ReplicaSet set = resumes_pending ? seal_.pending() : seal_.current();
  set.set_epoch(resumes_pending ? get_pending_fallback_epoch(seal_.fallback_epoch())
                                : seal_.fallback_epoch());
  return set.members(0).replica_id() == id_ ? std::optional(std::move(set)) : std::nullopt;
}

std::optional<proto::ReplicaSet> SealVote::decide_outcome(Epoch log_epoch) {
  if (voted_epoch_ == seal_.epoch()) {
    return seal_.proposed();
  }
  std::optional<proto::ReplicaSet> fallback = find_own_fallback(log_epoch);
  const auto has_voted = [&](const auto& peer) {
    return peer.second.voted_epoch == fallback->epoch();
  };
  if (!fallback.has_value() || !std::ranges::all_of(peers_, has_voted)) {
    return std::nullopt;
  }
  voted_epoch_ = fallback->epoch();
  return fallback;
}

Time SealVote::transmit(Epoch log_epoch, Time now) {
  if (now < next_notice_time_) {
    return next_notice_time_;
  }
  proto::SealNotice notice;
  *notice.mutable_seal() = seal_;
  notice.set_replica_id(id_);
  notice.set_log_epoch(log_epoch);
  notice.set_voted_epoch(voted_epoch_);
  if (const std::optional<proto::ReplicaSet> fallback = find_own_fallback(log_epoch)) {
    notice.set_requested_epoch(fallback->epoch());
  }
  const std::string bytes = notice.SerializeAsString();
  for (const auto& [peer_id, peer] : peers_) {
    context_.slice.get_writer(peer.address)
        .send_message(MessageType::kSealNotice, view_object(SealHeader{context_.id, peer_id}),
                      view_string(bytes));
  }
  next_notice_time_ = now + kNoticeInterval;
  return next_notice_time_;
}

}  // namespace zinnia
