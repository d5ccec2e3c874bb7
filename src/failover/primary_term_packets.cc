// PrimaryTerm: the events that each packet causes.
#include "failover/primary_term.h"

namespace zinnia {
namespace {

// Listing a working set costs more than prefetching it.
constexpr uint32_t kPrefetchesPerListing = 128;

}  // namespace

inline void PrimaryTerm::retry_held_turn(Time now) {
  if (turn_.has_hold(TurnHold::kLogBacklog) && has_log_capacity(now)) {
    turn_.set_hold(TurnHold::kLogBacklog, false);
  }
}

inline void PrimaryTerm::wake_control_steps(Time now) {
  if (primary_->get_ports().has_lanes()) [[unlikely]] {
    lane_arbiter_.detect_pause(*primary_, now);
  }
  if (is_ending_ || primary_->needs_control()) [[unlikely]] {
    context_.task.wake();
  }
}

void PrimaryTerm::handle_link_message(const LinkMessage& message, Time now) {
  // Nothing in a set of one is on two machines, so its neighbors hear nothing.
  if (is_sole_member_) {
    return;
  }
  primary_->handle_message(message, now);
  if (primary_->is_turn_requested() && !turn_.is_held()) {
    turn_.enqueue_work();
  }
  wake_control_steps(now);
  // It relays the input of a handoff.
  if (is_ending_) [[unlikely]] {
    transmission_.enqueue_work();
  }
}

void PrimaryTerm::handle_log_ack(const LogAckHeader& header, const Ack& ack, Time now) {
  log_memory_.prefetch_lines();
  const uint64_t former_position = shipper_->get_commit_position();
  shipper_->handle_ack(header, ack, now);
  primary_->set_backup_over_capacity(shipper_->has_voter_over_capacity());
  if (config_deadline_ != kNever && have_followers_compiled(context_.desired_config_version)) {
    context_.control_task.wake();
  }
  if (const uint64_t position = shipper_->get_commit_position(); position != former_position) {
    if (former_position == 0) {
      handoff_pause_ = handoff_time_ == kNever ? Duration{} : now - handoff_time_;
      context_.control_task.wake();
    }
    primary_->commit_records(position);
  }
  retry_held_turn(now);
  wake_control_steps(now);
  transmission_.enqueue_work();
}

void PrimaryTerm::schedule_turn(Time now) {
  retry_held_turn(now);
  if (const Time deadline = primary_->get_turn_deadline(); deadline > now) {
    turn_.enqueue_work(deadline);
  } else if (!turn_.is_held()) {
    turn_.enqueue_work();
  }
}

[[gnu::noinline]] void PrimaryTerm::list_hot_memory() {
  log_memory_.clear();
  shipper_->list_hot_memory(log_memory_);
  log_.list_hot_memory(log_memory_);
  primary_->list_commit_memory(log_memory_);
  turn_memory_.clear();
  primary_->list_turn_memory(turn_memory_);
}

void PrimaryTerm::prefetch_turn() {
  if (prefetch_count_++ % kPrefetchesPerListing == 0) {
    list_hot_memory();
  }
  log_memory_.prefetch_lines();
  turn_memory_.prefetch_lines();
}

Time PrimaryTerm::run_turn(Time now) {
  follows_turn_ = true;
  transmission_.enqueue_work();
  if (primary_->needs_control()) [[unlikely]] {
    // A packet must follow the record of its sender's view. A source without its state must process
    // none before it has logged that.
    primary_->follow_peers(now);
    advance_bucket_transfer(now);
    primary_->pace_literals(shipper_->get_slowest_position());
    context_.task.wake();
  }
  if (!has_log_capacity(now)) {
    turn_.set_hold(TurnHold::kLogBacklog, true);
    return kNever;
  }
  if (primary_->get_ports().has_lanes()) {
    lane_arbiter_.detect_pause(*primary_, now);
  }
  if (primary_->get_turn_deadline() <= now) {
    primary_->limit_literals(shipper_->get_validated_window(),
                             primary_->uses_literal_policy() && shipper_->has_unsent_log());
    primary_->run_turn(now);
  }
  if (gate_ != nullptr) {
    context_.slice.moves.report_move();
  }
  if (is_ending_) {
    context_.task.wake();
  }
  if (primary_->is_blocked()) [[unlikely]] {
    primary_->watch_capacity(turn_.get_id());
  }
  return primary_->get_turn_deadline();
}

inline Time PrimaryTerm::transmit_log(Time now) {
  // One send then takes the next record too.
  if (!std::exchange(follows_turn_, false) && is_turn_queued()) {
    return kNever;
  }
  // A survivor keeps its log for the fenced members, which may return at any time.
  if (!is_sole_member_ || log_.get_bytes().get_size() > kMaxLogTail / 2) {
    shipper_->trim_log();
  }
  return shipper_->transmit(now);
}

Time PrimaryTerm::transmit_streams(Time now) {
  const Time log_deadline = transmit_log(now);
  if (const proto::Handoff* handoff = is_ending_ ? log_.get_undecided_handoff() : nullptr) {
    relay_input(handoff->replica_set());
  }
  retry_held_turn(now);
  return log_deadline;
}

bool PrimaryTerm::has_due_transmission(Time now) const {
  return !is_turn_queued() && shipper_->has_due_work(now);
}

absl::Status PrimaryTerm::check_state(Time /*now*/) const {
  if (turn_.has_hold(TurnHold::kEndOfLog) != is_log_ended()) {
    return absl::InternalError("the hold kEndOfLog of a turn differs from the log");
  }
  // Otherwise no acknowledgement would end the hold.
  if (turn_.has_hold(TurnHold::kLogBacklog) && log_.get_commit_position() == log_.get_position()) {
    return absl::InternalError("a turn has the hold kLogBacklog, but the log is committed");
  }
  return primary_->check_state();
}

}  // namespace zinnia
