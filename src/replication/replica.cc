#include "replication/replica.h"

#include "replication/skip_wait.h"

namespace zinnia {
namespace {

using proto::Placement;

// A learner takes shorter turns, because each changed entry may need a new page.
constexpr uint64_t kApplyBytesPerTurn = 64 * 1024;
constexpr uint64_t kLearnBytesPerTurn = 4 * 1024;

// The initial windows of two senders, and their headers.
constexpr size_t kMaxEarlyBytes = 5 << 20;

}  // namespace

Replica::Replica(const VSwitchContext& context, const DesiredVSwitch& desired,
                 RetiredPrimaries& retired, ReplicaId id, bool is_learner, Time now)
    : context_(context),
      desired_(desired),
      retired_(retired),
      id_(id),
      state_(context, now),
      log_(context.slice.local.allocator, 0),
      snapshots_(context, id, state_, desired.placement, is_learner) {
  if (!is_learner) {
    follower_ = std::make_unique<LogFollower>(context, id, log_, state_);
  }
}

bool Replica::is_primary_of(const proto::ReplicaSet& replica_set) const {
  return !replica_set.members().empty() && replica_set.members(0).replica_id() == id_;
}

proto::VSwitchStatus::Role Replica::get_role() const {
  if (primary_ != nullptr) {
    return proto::VSwitchStatus::ROLE_PRIMARY;
  }
  return snapshots_.is_complete() && !follower_->has_failed() ? proto::VSwitchStatus::ROLE_FOLLOWER
                                                              : proto::VSwitchStatus::ROLE_LEARNER;
}

void Replica::apply_desired_state(Time now) {
  const Placement& placement = desired_.placement;
  const proto::ReplicaSet& current = placement.current();
  snapshots_.drop_former_learners();
  if (placement.phase() == Placement::PHASE_SEALING) {
    seal(placement.seal_epoch(), now);
  }
  if (const auto announced = SealVote::find_seal(placement);
      announced && join_vote(*announced, now)) {
    apply_vote_outcome(now);
  }
  if (current.epoch() > state_.get_epoch()) {
    if (current.epoch() >= sealed_epoch_) {
      lagging_ids_at_seal_.clear();
    }
    if (!is_primary_of(current)) {
      step_down();
    } else if (placement.origin() != Placement::ORIGIN_HANDOFF &&
               current.epoch() >= sealed_epoch_) {
      start_recovered_epoch(current, placement.generation(), now);
    }
  }
  apply_primary_instructions(now);
}

void Replica::seal(Epoch epoch, Time now) {
  if (epoch <= std::max(sealed_epoch_, state_.get_epoch())) {
    return;
  }
  sealed_epoch_ = epoch;
  lagging_ids_at_seal_ = get_lagging_ids();
  gate_.reset();
  shipper_.reset();
  // A seal can arrive after its recovery has finished and kept this backup. The new primary would
  // never repeat the bytes that this replica has acknowledged to it since.
  if (follower_ != nullptr && !follower_->has_sender_since(epoch)) {
    follower_->seal(now);
  }
}

bool Replica::join_vote(const proto::Seal& announced, Time now) {
  seal(announced.epoch(), now);
  if (!is_sealed() || announced.epoch() != sealed_epoch_) {
    return false;
  }
  if (!is_voting()) {
    vote_ = std::make_unique<SealVote>(context_, id_, announced, now);
  }
  vote_->learn_proposal(announced);
  return true;
}

bool Replica::handle_seal_notice(Bytes body, Time now) {
  ByteReader reader(body);
  const auto header = reader.read_object<SealHeader>();
  const Bytes bytes = reader.get_remaining();
  proto::SealNotice notice;
  if (reader.has_failed() || !notice.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !SealVote::is_valid(notice.seal())) {
    return false;
  }
  if (header.to_replica == id_ && join_vote(notice.seal(), now)) {
    vote_->handle_notice(notice, now);
    apply_vote_outcome(now);
    apply_primary_instructions(now);
  }
  return true;
}

void Replica::apply_vote_outcome(Time now) {
  const std::optional<proto::ReplicaSet> outcome = vote_->decide_outcome(state_.get_epoch());
  if (!outcome.has_value()) {
    return;
  }
  if (is_primary_of(*outcome)) {
    start_recovered_epoch(*outcome, vote_->get_generation(), now);
    return;
  }
  context_.slice.forwarding.update_location(context_.id, {outcome->epoch(), vote_->get_generation(),
                                                          Address{outcome->members(0).address()}});
  step_down();
}

void Replica::start_recovered_epoch(const proto::ReplicaSet& replica_set, uint32_t generation,
                                    Time now) {
  if (get_role() == proto::VSwitchStatus::ROLE_LEARNER) {
    return;
  }
  if (primary_ == nullptr) {
    become_primary(now);
  }
  state_.set_replica_set(replica_set, generation);
  start_epoch(now);
}

void Replica::handle_successor(Epoch epoch) {
  if (epoch > state_.get_epoch()) {
    step_down();
  }
}

void Replica::step_down() {
  if (primary_ != nullptr) {
    shipper_.reset();
    retire_primary();
  }
}

void Replica::become_primary(Time now) {
  follower_->seal(now);
  follower_.reset();
  // After a handoff, the log already names this replica.
  const proto::ReplicaSet& logged = state_.get_replica_set();
  deposed_ = logged.members().empty() || is_primary_of(logged)
                 ? DeposedPrimary()
                 : DeposedPrimary(context_, logged.members(0), now);
  primary_ = std::make_unique<Primary>(context_, state_, log_);
}

void Replica::update_skip_wait() {
  primary_->set_skip_wait(choose_skip_wait(desired_.placement, state_.get_replica_set(), deposed_,
                                           !retired_.empty(),
                                           context_.slice.local.failure_timeout));
}

// Appends the first record of the epoch in `state_`, whose primary this is.
void Replica::start_epoch(Time now) {
  handoff_time_ = kNever;
  handoff_pause_ = {};
  lagging_ids_at_seal_.clear();
  gate_.reset();
  publish_location();
  const uint64_t begin = log_.get_end();
  primary_->update_ports();
  update_skip_wait();
  primary_->append_checkpoint(now);
  shipper_ =
      std::make_unique<LogShipper>(context_, log_, state_.get_replica_set(), begin, log_.get_end());
  ByteVector body;
  while (early_messages_.get_size() > 0) {
    const uint64_t offset = early_messages_.get_begin();
    std::array<uint8_t, sizeof(MessageHeader)> header_bytes;
    early_messages_.read(offset, header_bytes);
    const auto header = load<MessageHeader>(header_bytes.data());
    body.resize(header.size);
    early_messages_.read(offset + sizeof(header), body);
    early_messages_.trim(offset + sizeof(header) + body.size());
    primary_->handle_message(*parse_link_message(header.type, body), now);
  }
}

void Replica::publish_location() {
  context_.slice.forwarding.update_location(
      context_.id, {state_.get_epoch(), state_.get_generation(),
                    Address{state_.get_replica_set().members(0).address()}});
}

void Replica::apply_primary_instructions(Time now) {
  if (get_shipper() == nullptr) {
    return;
  }
  update_skip_wait();
  if (desired_.config.version() > state_.get_config().version() &&
      state_.set_config(desired_.config).ok()) {
    primary_->update_ports();
    primary_->append_checkpoint(now);
  }
  const Placement& placement = desired_.placement;
  if (placement.current().epoch() != state_.get_epoch()) {
    return;
  }
  shipper_->set_hedging(placement.phase() == Placement::PHASE_STABLE);
  if (shipper_->set_learners(placement.learners())) {
    state_.request_config_record();
    primary_->append_checkpoint(now);
  }
  const proto::ReplicaSet& pending = placement.pending();
  if (placement.phase() == Placement::PHASE_ABORTING) {
    refused_epoch_ = std::max(refused_epoch_, pending.epoch());
  }
  if (placement.phase() != Placement::PHASE_ARMED || pending.members().size() < 2 ||
      pending.epoch() <= std::max(refused_epoch_, state_.get_epoch())) {
    gate_.reset();
  } else if (gate_ == nullptr || gate_->get_pending().epoch() != pending.epoch()) {
    gate_ = std::make_unique<HandoffGate>(context_, id_, pending, log_.get_end(), now);
  }
}

void Replica::hand_off(Time now) {
  state_.set_replica_set(gate_->get_pending(), state_.get_generation());
  if (is_primary_of(state_.get_replica_set())) {
    start_epoch(now);
    return;
  }
  primary_->append_checkpoint(now);
  // The record must precede the relayed input, and every microsecond until it leaves is pause.
  shipper_->transmit(now);
  publish_location();
  retire_primary();
}

void Replica::retire_primary() {
  gate_.reset();
  retired_.push_back(primary_->convert_to_retired());
  if (desired_.config.version() > state_.get_config().version()) {
    retired_.back()->apply_config(desired_.config);
  }
  primary_.reset();
  follower_ = std::make_unique<LogFollower>(context_, id_, log_, state_);
}

bool Replica::handle_log_data(Bytes body, Address sender, Time now) {
  ByteReader reader(body);
  const auto header = reader.read_object<LogHeader>();
  const std::optional<Segment> segment = parse_segment(reader);
  if (!segment.has_value()) {
    return false;
  }
  if (header.to_replica != id_ || header.epoch < sealed_epoch_ || primary_ != nullptr) {
    return true;
  }
  if (follower_ == nullptr) {
    if (header.start > segment->header.offset) {
      return true;
    }
    log_start_ = header.start;
    log_.trim(log_start_);
    follower_ = std::make_unique<LogFollower>(context_, id_, log_, state_);
  }
  if (shipper_ != nullptr) {
    if (header.epoch <= shipper_->get_epoch()) {
      return true;
    }
    shipper_.reset();
  }
  follower_->handle_segment(header, *segment, sender, now);
  return true;
}

bool Replica::handle_log_ack(Bytes body, Time now) {
  ByteReader reader(body);
  const auto header = reader.read_object<LogAckHeader>();
  const std::optional<Ack> ack = parse_ack(reader);
  if (ack.has_value() && shipper_ != nullptr) {
    shipper_->handle_ack(header, *ack, now);
    if (handoff_time_ != kNever && has_committed()) {
      handoff_pause_ = now - std::exchange(handoff_time_, kNever);
    }
    if (primary_ != nullptr) {
      primary_->commit(shipper_->get_commit_position());
    } else if (!retired_.empty() && retired_.back()->get_epoch() == shipper_->get_epoch()) {
      retired_.back()->commit(shipper_->get_commit_position());
    }
  }
  return ack.has_value();
}

void Replica::handle_link_message(const LinkMessage& message, Time now) {
  if (primary_ != nullptr) {
    primary_->handle_message(message, now);
  } else if (message.header.to_epoch > state_.get_epoch() &&
             early_messages_.get_size() < kMaxEarlyBytes) {
    const MessageHeader header{message.type, static_cast<uint16_t>(message.body.size())};
    early_messages_.append(view_object(header));
    early_messages_.append(message.body);
  }
}

std::optional<CommitNotice> Replica::answer_commit_query(const CommitNotice& query) const {
  if (!has_committed() || query.epoch >= state_.get_epoch()) {
    return std::nullopt;
  }
  CommitNotice reply = query;
  const bool is_in_log =
      query.generation == state_.get_generation() && state_.has_epoch(query.queried_epoch);
  reply.position = is_in_log ? state_.find_epoch_end(query.queried_epoch) : 0;
  return reply;
}

Time Replica::run(Time now) {
  const Time deadline = run_role(now);
  return is_voting() ? std::min(deadline, vote_->transmit(state_.get_epoch(), now)) : deadline;
}

Time Replica::run_role(Time now) {
  const Time follower_deadline = follower_ != nullptr ? run_follower(now) : kNever;
  if (primary_ != nullptr) {
    return run_primary(now);
  }
  if (shipper_ != nullptr && (retired_.empty() || retired_.back()->has_successor())) {
    shipper_.reset();
  }
  return shipper_ != nullptr ? shipper_->transmit(now) : follower_deadline;
}

Time Replica::run_follower(Time now) {
  // The log touches pages all over a learner's empty tables, and no commit waits for a learner.
  if (!snapshots_.is_complete() && !context_.slice.local.allocator.has_reserve()) {
    follower_->send_acks(false, now);
    return now + kReservePollInterval;
  }
  const Epoch epoch = state_.get_epoch();
  const bool has_more_records = follower_->apply_records(
      snapshots_.is_complete() ? kApplyBytesPerTurn : kLearnBytesPerTurn, now);
  snapshots_.update_learning(log_start_);
  follower_->send_acks(snapshots_.is_complete(), now);
  if (state_.get_epoch() == epoch) {
    return has_more_records ? now : kNever;
  }
  if (is_primary_of(state_.get_replica_set()) && !is_sealed() &&
      get_role() == proto::VSwitchStatus::ROLE_FOLLOWER) {
    become_primary(now);
    start_epoch(now);
    const Address source{desired_.placement.current().members(0).address()};
    handoff_time_ = now - context_.slice.estimate_rtt(source) / 2;
    apply_primary_instructions(now);
  } else {
    publish_location();
    early_messages_.trim(early_messages_.get_end());
  }
  return now;
}

Time Replica::run_primary(Time now) {
  if (shipper_ == nullptr) {
    return primary_->transmit(now);
  }
  primary_->follow_peer_generations(now);
  Time input_deadline = primary_->get_input_deadline();
  if (input_deadline <= now) {
    const std::optional<Duration> commit_rtt = shipper_->get_commit_rtt();
    input_deadline = commit_rtt ? primary_->process_input(*commit_rtt, now) : kNever;
  }
  const Time gate_deadline = run_handoff_gate(now);
  const Time log_deadline = shipper_->transmit(now);
  return std::min({input_deadline, gate_deadline, log_deadline, deposed_.transmit(context_, now),
                   primary_ != nullptr ? primary_->transmit(now) : kNever});
}

Time Replica::run_handoff_gate(Time now) {
  if (gate_ == nullptr) {
    return kNever;
  }
  switch (gate_->get_action(*shipper_, log_.get_end(), now)) {
    case HandoffGate::Action::kHandOff:
      hand_off(now);
      return now;
    case HandoffGate::Action::kAppendBarrier:
      primary_->append_batch(now);
      break;
    case HandoffGate::Action::kWait:
      break;
  }
  return gate_->get_deadline();
}

void Replica::list_hot_memory(WorkingSet& set) const {
  set.add_owned(follower_);
  set.add_owned(shipper_);
  state_.list_hot_memory(set);
  set.add_owned(primary_);
}

}  // namespace zinnia
