// Replica: the changes of role.
#include "failover/replica.h"

#include "link/gateway_message.h"

namespace zinnia {
namespace {

using proto::ReplicaStatus;

// A learner takes shorter turns, because each changed entry may need a new page.
constexpr uint64_t kApplyBytesPerTurn = 64 * 1024;
constexpr uint64_t kLearnBytesPerTurn = 8 * 1024;
constexpr Duration kAnnouncementInterval = 1s;

}  // namespace

Replica::Replica(const VSwitchContext& context, const DesiredVSwitch& desired, ReplicaId id,
                 bool is_learner, Time now)
    : log_(context, now),
      context_(context),
      desired_(desired),
      id_(id),
      follower_(context, id, log_),
      snapshots_(context, id, log_, desired.placement, is_learner),
      election_(context, id, log_),
      watches_(context),
      responder_(context),
      early_messages_(context.slice.local.allocator, 0) {
  if (!is_learner) {
    log_.create_epoch(desired.placement.current(), desired.placement.generation());
  }
  election_.follow_log(now);
}

bool Replica::is_member() const {
  return find_member(log_.get_state().get_replica_set().members(), id_) != nullptr;
}

bool Replica::is_fenced() const {
  return std::max(log_.get_view(), follower_.get_view()).epoch < desired_.placement.fence_epoch();
}

// A replica that catches up with a survivor is still in a fenced epoch.
bool Replica::may_campaign() const {
  return is_complete() && is_member() && log_.get_view().epoch >= desired_.placement.fence_epoch();
}

bool Replica::is_status_awaited() const {
  return context_.desired_config_version > log_.get_state().get_config().version() ||
         (role_ == ReplicaStatus::ROLE_FOLLOWER && !is_member() && !is_remote());
}

Replica::Role Replica::decide_role(Time now) const {
  if (term_ != nullptr) {
    return ReplicaStatus::ROLE_PRIMARY;
  }
  if (!is_complete()) {
    return ReplicaStatus::ROLE_LEARNER;
  }
  if (is_fenced()) {
    return ReplicaStatus::ROLE_FENCED;
  }
  if (!is_member() && log_.get_view().term == 0) {
    return ReplicaStatus::ROLE_RETIRED;
  }
  return may_campaign() && !election_.has_usable_primary(now) ? ReplicaStatus::ROLE_CANDIDATE
                                                              : ReplicaStatus::ROLE_FOLLOWER;
}

void Replica::follow_view(Time now) {
  context_.task.wake();
  election_.follow_log(now);
  publish_location();
  record_term_primary();
  if (log_.get_view().term == 0 && log_.get_view() > followed_view_) {
    finish_handoff(now);
  }
  followed_view_ = log_.get_view();
  followed_members_ = log_.get_state().get_replica_set().members();
}

void Replica::publish_location() {
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  context_.slice.forwarding.update_location(
      context_.id, {{log_.get_view().epoch, std::max<Term>(log_.get_view().term, 1)},
                    metadata.generation,
                    Address{metadata.replica_set.members(0).address()}});
}

void Replica::finish_handoff(Time now) {
  std::unique_ptr<Primary> primary;
  if (term_ != nullptr) {
    primary = term_->take_primary();
    handoff_shipper_ = term_->take_shipper();
    term_.reset();
  }
  // The handoff is only a part of a later log that this replica is receiving.
  if (follower_.get_view() > log_.get_view()) {
    handoff_shipper_.reset();
    return;
  }
  if (!is_fenced() && is_complete() && election_.claim_first_term(now)) {
    become_primary(std::move(primary), now);
    return;
  }
  if (find_member(followed_members_, id_) != nullptr) {
    if (handoff_shipper_ == nullptr) {
      handoff_shipper_ = std::make_unique<LogShipper>(context_, id_, log_, log_.get_view());
    }
    handoff_shipper_->pass_on_handoff();
    // The commit must precede the relayed input, and every microsecond until it leaves is pause.
    ship_handoff(now);
  }
  if (primary != nullptr && !is_fenced()) {
    primary->redirect_senders();
    drain_outputs(std::move(primary), now);
  }
}

// A fence only suspends the shipping: it may be withdrawn, and no new member may have the handoff.
Time Replica::ship_handoff(Time now) {
  return handoff_shipper_ != nullptr && !is_fenced() ? handoff_shipper_->transmit(now) : kNever;
}

void Replica::enter_view(const View& view, Time now) {
  if (!election_.enter_view(view, now)) {
    return;
  }
  if (follower_.get_view().epoch == view.epoch) {
    follower_.stop_following();
  }
  if (log_.get_view().epoch == view.epoch) {
    term_.reset();
  }
}

void Replica::become_primary(std::unique_ptr<Primary> primary, Time now) {
  proto::ReplicaSet replica_set = log_.get_state().get_replica_set();
  replica_set.set_term(election_.get_view().term);
  set_primary(replica_set, id_);
  start_term(replica_set, log_.get_state().get_metadata().generation, std::move(primary), now);
}

void Replica::become_survivor(const proto::Member& member, Time now) {
  follower_.stop_following();
  if (log_.get_undecided_handoff() != nullptr) {
    log_.undo_handoff();
    snapshots_.handle_log_change();
  }
  proto::ReplicaSet replica_set;
  replica_set.set_epoch(desired_.placement.fence_epoch());
  replica_set.set_term(1);
  replica_set.set_planned_primary_id(id_);
  *replica_set.add_members() = member;
  start_term(replica_set, desired_.placement.generation(), nullptr, now);
}

// It is repeated, because a neighbor without controllers may know no member that it could ask.
void Replica::announce_location(Time now) {
  // Every replica of a neighbor hears of it, because that neighbor may be failing over too.
  std::vector<Address> addresses = list_neighbor_addresses(context_.slice, log_.get_state());
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    std::ranges::copy(context_.slice.forwarding.list_members(link.end.peer_id),
                      std::back_inserter(addresses));
  }
  remove_duplicates(addresses);
  for (const Address address : addresses) {
    context_.slice.send_redirect(address, context_.id);
  }
  announcement_deadline_ = now + kAnnouncementInterval;
}

// A backup to which no record was sent lately has no unanswered message, and the neighbors get
// their answers. Without this report it would notice the partition only at its next idle probe.
Time Replica::report_isolation(Time now) {
  const Members& members = log_.get_state().get_replica_set().members();
  // A set of two cannot elect.
  if (members.size() < 3 || has_majority(context_.slice, log_.get_state())) {
    return kNever;
  }
  if (now >= isolation_report_time_) {
    isolation_report_time_ = now + kMaxRetryInterval;
    proto::GatewayMessage message;
    message.mutable_suspicion()->set_suspect(context_.slice.local.address.value);
    for (const Address relay : list_neighbor_addresses(context_.slice, log_.get_state())) {
      for (const proto::Member& member : members) {
        send_gateway_message(context_.slice, context_.id, {context_.id, {member.address()}, relay},
                             message);
      }
    }
  }
  return isolation_report_time_;
}

void Replica::start_term(const proto::ReplicaSet& replica_set, uint32_t generation,
                         std::unique_ptr<Primary> primary, Time now) {
  follower_.send_acks(true, now);
  follower_.stop_following();
  handoff_shipper_.reset();
  draining_primary_.reset();
  authored_view_ = {replica_set.epoch(), replica_set.term()};
  election_.become_primary(authored_view_, now);
  snapshots_.set_primary_term(authored_view_.term);
  term_ = std::make_unique<PrimaryTerm>(context_, desired_, log_, replica_set, generation,
                                        std::move(primary), now);
  follow_log(now);
  announce_location(now);

  for (ByteVector body; early_messages_.get_size() > 0;) {
    const uint64_t offset = early_messages_.get_begin();
    body.resize(early_messages_.read_record_size(offset) - kRecordHeaderSize);
    early_messages_.read(offset + kRecordHeaderSize, body);
    early_messages_.trim(offset + kRecordHeaderSize + body.size());
    if (LinkMessage message; parse_link_message(MessageType::kLinkData, body, message)) {
      term_->handle_link_message(message, now);
    }
  }
  context_.task.wake();
  context_.control_task.wake();
}

bool Replica::append_barrier(Time now) const {
  if (term_ == nullptr || log_.get_view() != term_->get_view() || !term_->may_append_barrier() ||
      lacks_majority()) {
    return false;
  }
  term_->get_primary().append_barrier(now);
  context_.task.wake();
  return true;
}

void Replica::step_down() {
  if (term_ != nullptr) {
    term_.reset();
    election_.record_step_down();
  }
}

// A backlog is left to the successor, so that one sender orders all bytes of a link.
void Replica::drain_outputs(std::unique_ptr<Primary> primary, Time now) {
  const proto::Handoff* handoff = log_.get_final_handoff();
  if (handoff != nullptr ? handoff->transmitted_ends().empty() : !primary->has_backlog()) {
    primary->stop_receiving();
    draining_primary_ = std::move(primary);
    drain_deadline_ = now + kMaxRetryInterval;
  }
}

Time Replica::apply_log(Time now) {
  if (!snapshots_.accepts_changes()) [[unlikely]] {
    follower_.send_acks(false, now);
    return now + kReservePollInterval;
  }
  const Time apply_deadline = follower_.apply_due_records(
      snapshots_.is_complete() ? kApplyBytesPerTurn : kLearnBytesPerTurn, now);
  if (!snapshots_.is_complete()) [[unlikely]] {
    snapshots_.update_learning();
  }
  const Time ack_deadline = follower_.send_acks(snapshots_.is_complete(), now);
  follow_log(now);
  return std::min(apply_deadline, ack_deadline);
}

bool Replica::has_due_log_work(Time now) const {
  return follower_.has_due_ack(now) || (snapshots_.is_complete() && follower_.has_due_record(now));
}

Time Replica::drain_former_role(Time now) {
  const Time deadline = ship_handoff(now);
  if (draining_primary_ != nullptr && now < drain_deadline_) {
    return std::min(deadline, drain_deadline_);
  }
  draining_primary_.reset();
  return deadline;
}

Time Replica::run(Time now) {
  if (term_ == nullptr) {
    // The placement, the snapshot or the awaited status may have changed.
    follower_.end_deferral();
    log_work_.enqueue_work();
    return drain_former_role(now);
  }
  const Time deadline = term_->run(now);
  if (log_.get_view() != term_->get_view()) {
    follow_log(now);
    return now;
  }
  snapshots_.handle_log_change();
  if (const ReplicaId successor_id = term_->get_ready_successor_id()) {
    drain_outputs(term_->take_primary(), now);
    term_.reset();
    election_.vote_for_successor(successor_id, now);
    context_.control_task.wake();
    return now;
  }
  return deadline;
}

Time Replica::run_control(Time now) {
  const proto::Placement& placement = desired_.placement;
  snapshots_.drop_former_learners();
  // A status and a request for votes describe only the applied log.
  if (term_ == nullptr && follower_.has_deferred_bytes()) {
    follower_.end_deferral();
    log_work_.enqueue_work(apply_log(now));
  }
  if (is_fenced()) {
    follower_.apply_committed_records();
    follow_log(now);
    step_down();
    for (const proto::Member* member : list_named_members(placement)) {
      if (member->replica_id() == id_ && placement.survivor_id() == id_ && is_complete() &&
          term_ == nullptr) {
        become_survivor(*member, now);
      }
    }
  } else if (term_ == nullptr && is_complete() && follower_.get_view() <= log_.get_view() &&
             election_.claim_first_term(now)) {
    become_primary(nullptr, now);
  }
  update_watches();
  role_ = decide_role(now);
  follower_.set_status_awaited(is_status_awaited());
  const Time deadline = responder_.run(log_.get_view().epoch, now);
  if (term_ != nullptr) {
    if (now >= announcement_deadline_) {
      announce_location(now);
    }
    const Time term_deadline = term_->run_control(now);
    // A successor needs the whole log.
    if (!term_->may_append_barrier()) {
      term_->get_shipper().set_hedging(false);
    }
    return std::min({deadline, announcement_deadline_, term_deadline, report_isolation(now)});
  }
  return std::min(deadline, may_campaign() ? election_.run(now) : kNever);
}

// A backup watches the neighbors too, so that it has their sessions and RTTs when it takes over.
void Replica::update_watches() {
  std::vector<Address> addresses;
  if (!is_remote()) {
    addresses = list_neighbor_addresses(context_.slice, log_.get_state());
    for (const proto::Learner& remote : desired_.placement.remote_replicas()) {
      addresses.push_back({remote.member().address()});
    }
  }
  for (const Members* members :
       {&log_.get_state().get_replica_set().members(), &desired_.placement.current().members(),
        &desired_.placement.pending().members()}) {
    for (const proto::Member& member : *members) {
      addresses.push_back({member.address()});
    }
  }
  for (const uint64_t address : desired_.placement.neighbor_target_addresses()) {
    addresses.push_back({address});
  }
  watches_.set_addresses(std::move(addresses));
}

}  // namespace zinnia
