#include "replication/transfer_agent.h"

#include <algorithm>
#include <utility>

#include "function/common/settings.h"
#include "function/sharding/shard.h"
#include "shard/sibling_record.h"

namespace zinnia {
namespace {

using proto::BucketTransfer;

// The changes that may wait for an unavailable target.
constexpr uint64_t kMaxCopyBacklog = uint64_t{64} << 20;
// Each change of the status causes a report.
constexpr uint64_t kProgressUnit = uint64_t{1} << 20;

// An operator sees it only if the controller cannot add the steering exceptions.
constexpr const char* kPairedSubscribersRefusal =
    "over 4096 subscribers use a pool address of another bucket, or one uses those of two buckets, "
    "because the NAT's pool changed before it had `sharding`; try again when their mappings have "
    "ended";
constexpr const char* kOverloadRefusal =
    "the copy overloads a shard, and a queue of the slice would overflow; try again at a lower "
    "load";

}  // namespace

TransferAgent::TransferAgent(const VSwitchContext& context, ReplicaLog& log, LinkSet& links,
                             TransferRole role)
    : context_(context),
      log_(log),
      links_(links),
      role_(role),
      transfer_(get_shards().transfer()),
      id_(transfer_.id()),
      peer_id_(get_shard_id(get_shards(),
                            is_source() ? transfer_.target_index() : transfer_.source_index())),
      gate_(context.slice, links) {
  for (const uint8_t bucket : view_string(transfer_.buckets())) {
    buckets_.set(bucket);
  }
}

void TransferAgent::follow_checkpoint(uint32_t link_index) {
  transfer_ = get_shards().transfer();
  link_index_ = link_index;
  const uint32_t serial = log_.get_state().get_links()[link_index].serial;
  if (std::exchange(link_serial_, serial) != serial) {
    unconfirmed_.clear();
    peer_stage_ = State::STAGE_IDLE;
  }
  const std::optional<TransferStage> former_stage = std::exchange(followed_stage_, get_stage());
  if (former_stage == get_stage()) {
    return;
  }
  peer_stage_ = State::STAGE_IDLE;
  cursor_ = {};
  is_first_scan_ = false;
  if (is_source() && get_stage() == State::STAGE_COPYING) {
    const auto cursor = log_.get_state().get_pipeline().get_copier().resume_scan();
    is_first_scan_ = cursor.has_value();
    cursor_ = cursor.value_or(cursor_);
  }
  is_cursor_at_end_ = false;
  gate_.reset_pause();
  // A predecessor may have forwarded anything in the link. No sender may use the target before that
  // has read the cut-over.
  if (is_forwarding() && (!former_stage.has_value() || get_stage() == State::STAGE_CUT_OVER)) {
    unconfirmed_.push_back({0, get_sender().get_cursor()});
    get_sender().request_prompt_ack();
  }
}

bool TransferAgent::is_armed() const {
  return is_source() && get_stage() == State::STAGE_READY &&
         transfer_.phase() == BucketTransfer::PHASE_ARMED;
}

bool TransferAgent::is_forwarding() const {
  const TransferStage stage = get_stage();
  return is_source() && (stage == State::STAGE_CUT_OVER || stage == State::STAGE_FORWARDING ||
                         stage == State::STAGE_LOST);
}

// The outdated log of a target that has lost its state may be from when it last owned the buckets.
bool TransferAgent::is_erasing() const {
  const TransferStage stage = get_stage();
  return !is_cursor_at_end_ &&
         (stage == State::STAGE_FORWARDING || stage == State::STAGE_DISCARDING ||
          (stage == State::STAGE_IDLE && !is_source() && transfer_.target_generation() > 1));
}

bool TransferAgent::may_scan() const {
  return is_source() && get_stage() == State::STAGE_COPYING && !is_cursor_at_end_ &&
         pacer_.count_room() != 0;
}

SteeringRanges TransferAgent::list_steering_exceptions() const {
  return is_source() && get_stage() == State::STAGE_COPYING && is_cursor_at_end_
             ? log_.get_state().get_pipeline().get_copier().list_steering_exceptions()
             : SteeringRanges();
}

bool TransferAgent::has_lost_state() const {
  return get_sender().get_end().generation !=
         (is_source() ? transfer_.source_generation() : transfer_.target_generation());
}

bool TransferAgent::is_link_reset() const {
  return has_lost_state() ||
         get_sender().get_end().peer_generation >
             (is_source() ? transfer_.target_generation() : transfer_.source_generation());
}

// A shard without buckets is deleted next, so no receiver may need its outputs again.
bool TransferAgent::has_finished_forwarding() const {
  const auto is_freed = [](const auto& link) {
    return link->get_sender().get_queue().get_begin() == link->get_sender().get_cursor();
  };
  return is_cursor_at_end_ && transfer_.phase() == BucketTransfer::PHASE_FINISHING &&
         unconfirmed_.empty() &&
         (owns_buckets(get_shards(), transfer_.source_index()) ||
          std::ranges::all_of(links_, is_freed));
}

TransferStage TransferAgent::select_source_stage() {
  const TransferStage stage = get_stage();
  if ((stage == State::STAGE_IDLE || is_copy_stage(stage)) && has_lost_state()) {
    refusal_ = "the source has lost its state";
    return transfer_.phase() < BucketTransfer::PHASE_ARMED ? State::STAGE_ABORTED
                                                           : State::STAGE_LOST;
  }
  if (stage == State::STAGE_IDLE || is_copy_stage(stage)) {
    if (is_link_reset()) {
      refusal_ = "the target has lost its state";
    } else if (is_copy_stage(stage) && get_sender().count_uncommitted_bytes() > kMaxCopyBacklog) {
      refusal_ = "the target does not keep up with the changes of the entries";
    } else if (is_copy_stage(stage) && pacer_.causes_overload()) {
      refusal_ = kOverloadRefusal;
    } else if (!list_steering_exceptions().empty()) {
      refusal_ = kPairedSubscribersRefusal;
    }
    if (!refusal_.empty() || transfer_.phase() == BucketTransfer::PHASE_ABORTING) {
      return State::STAGE_ABORTED;
    }
  }
  switch (stage) {
    case State::STAGE_IDLE:
      return transfer_.phase() == BucketTransfer::PHASE_PREPARING || !is_cursor_at_end_
                 ? stage
                 : State::STAGE_COPYING;
    case State::STAGE_COPYING:
      return is_cursor_at_end_ ? State::STAGE_COPIED : stage;
    case State::STAGE_CUT_OVER:
      return is_link_reset() ? State::STAGE_FORWARDING : stage;
    case State::STAGE_FORWARDING:
      return has_finished_forwarding() ? State::STAGE_FINISHED : stage;
    case State::STAGE_LOST:
      return transfer_.phase() >= BucketTransfer::PHASE_REDIRECTING ? State::STAGE_FORWARDING
                                                                    : stage;
    default:
      return stage;
  }
}

TransferStage TransferAgent::select_target_stage() {
  const TransferStage stage = get_stage();
  if (is_link_reset() && is_paused()) {
    return State::STAGE_FINISHED;
  }
  // In a later stage, the source may already have cut over.
  if (stage == State::STAGE_COPYING && pacer_.causes_overload()) {
    refusal_ = kOverloadRefusal;
  }
  if ((stage == State::STAGE_IDLE || is_copy_stage(stage)) &&
      (is_link_reset() || !refusal_.empty())) {
    return State::STAGE_DISCARDING;
  }
  return stage == State::STAGE_DISCARDING && is_cursor_at_end_ ? State::STAGE_ABORTED : stage;
}

std::optional<TransferAgent::Step> TransferAgent::take_step(const OutputState& outputs, Time now) {
  TransferStage stage = follow_peer_stage(role_, get_stage(), peer_stage_);
  if (stage == get_stage()) {
    stage = is_source() ? select_source_stage() : select_target_stage();
  }
  if (stage != get_stage()) {
    return Step{build_state(stage, now)};
  }
  if (!is_armed()) {
    return std::nullopt;
  }
  const EndpointId blocking_peer_id = gate_.get_blocking_peer_id();
  const CutOverGate::Action action =
      gate_.get_action(outputs.may_cut_over && outputs.are_lanes_confirmed, now);
  if (gate_.get_blocking_peer_id() != blocking_peer_id) {
    context_.control_task.wake();
  }
  if (action == CutOverGate::Action::kWait) {
    return std::nullopt;
  }
  send_neighbor_locations();
  return action == CutOverGate::Action::kCutOver ? Step{build_state(State::STAGE_CUT_OVER, now)}
                                                 : Step{.marks_lanes = true};
}

// A target without traffic may not know that a neighbor has restarted, and would queue the buckets'
// packets on the link to its former generation.
void TransferAgent::send_neighbor_locations() const {
  const Address target = context_.slice.forwarding.get_location(peer_id_).address;
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    if (target != Address{} && !link.is_lane() && link.end.peer_id != peer_id_) {
      context_.slice.send_redirect(target, link.end.peer_id);
    }
  }
}

TransferAgent::State TransferAgent::build_state(TransferStage stage, Time now) const {
  const ReplicaState& replica = log_.get_state();
  State state = get_state();
  state.set_id(id_);
  state.set_stage(stage);
  if (stage == State::STAGE_COPIED) {
    state.set_bytes_copied(pacer_.get_scanned_byte_count());
    state.set_entries_copied(cursor_.selected_count);
  } else if (stage == State::STAGE_CUT_OVER && is_source()) {
    state.set_pause_begin_ns(replica.get_clock(gate_.get_pause_begin()).count());
  } else if (stage == State::STAGE_FORWARDING && get_stage() == State::STAGE_CUT_OVER) {
    const int64_t clock_ns = replica.get_clock(now).count();
    state.set_pause_ns(clock_ns - std::clamp<int64_t>(state.pause_begin_ns(), 0, clock_ns));
  } else if (!refusal_.empty()) {
    state.set_refusal(refusal_);
    *state.mutable_steering_exceptions() = list_steering_exceptions();
  }
  return state;
}

// A packet for the buckets may be on its way from the target to the source, which returns it. Each
// end waits for the other's next stage record, so that no later packet of that flow overtakes it.
bool TransferAgent::is_paused() const {
  return gate_.is_paused() || get_stage() == State::STAGE_CUT_OVER ||
         (get_stage() == State::STAGE_READY &&
          transfer_.phase() >= BucketTransfer::PHASE_REDIRECTING);
}

bool TransferAgent::may_read_link(uint32_t link_index) const {
  return !gate_.stops_port(links_.get_port(link_index)) &&
         (link_index == link_index_ ||
          (!is_paused() && (!is_forwarding() || get_sender().has_capacity())));
}

void TransferAgent::select_forwarded(uint32_t port, std::vector<MutableBytes>& bodies,
                                     std::vector<MutableBytes>& forwarded) const {
  if (!is_forwarding()) {
    return;
  }
  const ReplicaState& state = log_.get_state();
  const Steering& steering = state.get_pipeline().get_shard()->get_steering();
  const bool is_sibling_port = port == links_.get_port_count();
  const Side side = is_sibling_port
                        ? Side::kOutside
                        : parse_side(state.get_config().ports(static_cast<int>(port)).name())
                              .value_or(Side::kOutside);
  std::erase_if(bodies, [&](MutableBytes body) {
    const bool has_left = is_sibling_port
                              ? is_sibling_record<SiblingPacketHeader>(body) &&
                                    buckets_[load<SiblingPacketHeader>(body.data()).bucket]
                              : buckets_[steering.get_bucket(body, side)];
    if (has_left) {
      forwarded.push_back(body);
    }
    return has_left;
  });
}

void TransferAgent::record_forwarding() {
  unconfirmed_.push_back({log_.get_position(), get_sender().get_cursor()});
  get_sender().request_prompt_ack();
}

uint64_t TransferAgent::update_confirmed_position() {
  while (!unconfirmed_.empty() &&
         unconfirmed_.front().link_offset <= get_sender().get_peer_committed()) {
    unconfirmed_.pop_front();
  }
  return unconfirmed_.empty() ? UINT64_MAX : unconfirmed_.front().log_position;
}

bool TransferAgent::accept_stage_record(Bytes record) {
  const auto content = load<SiblingStageRecord>(record.data());
  const auto peer_stage = static_cast<TransferStage>(content.stage);
  if (content.transfer_id != id_ ||
      follow_peer_stage(role_, get_stage(), peer_stage) == get_stage()) {
    return true;
  }
  if (!is_erasing()) {
    peer_stage_ = peer_stage;
  }
  return false;
}

// The source cuts over only when the target has consumed every record. So one that the target
// cannot apply stays in the link until the source has consumed the refusal.
bool TransferAgent::accept_entries(Bytes record, Time send_clock, Time now) {
  const auto header = load<SiblingEntriesHeader>(record.data());
  const bool is_residue = get_stage() == State::STAGE_FINISHED;
  if (header.transfer_id != id_ || is_source()) {
    return true;
  }
  if (!is_copy_stage(get_stage()) && !is_residue) {
    return is_link_reset() || get_sender().get_peer_committed() >= get_state().record_end();
  }
  ReplicaState& state = log_.get_state();
  const Duration clock_offset =
      send_clock - std::clamp(Time(header.clock_ns), Time{}, kMaxStreamClock);
  if (!is_residue && header.config_version != state.get_config().version()) {
    refusal_ = "the source and the target have different configurations";
  } else if (!state.get_pipeline().get_copier().apply_entries(
                 record.subspan(sizeof(header)), {state.get_clock(now), clock_offset})) {
    refusal_ = "the target has no room for the entries";
  }
  return refusal_.empty() || is_residue;
}

void TransferAgent::erase_entries(uint64_t step_count) {
  ReplicaState& state = log_.get_state();
  EntryCopier& copier = state.get_pipeline().get_copier();
  has_residue_ =
      has_residue_ && is_source() && !state.owns_buckets() && !copier.take_unsharded_state(record_);
  for (; step_count > 0 && !has_residue_ && !is_cursor_at_end_; --step_count) {
    is_cursor_at_end_ = copier.erase_entries(buckets_, cursor_, TransferPacer::kEntriesPerStep);
  }
}

void TransferAgent::scan_entries(uint64_t step_count, Time now) {
  EntryCopier& copier = log_.get_state().get_pipeline().get_copier();
  const size_t former_size = record_.size();
  const uint64_t room = pacer_.count_room();
  for (; step_count > 0 && !is_cursor_at_end_ && record_.size() - former_size < room;
       --step_count) {
    is_cursor_at_end_ =
        copier.copy_entries(buckets_, cursor_, TransferPacer::kEntriesPerStep, record_);
  }
  const uint64_t byte_count = record_.size() - former_size;
  if (pacer_.get_scanned_byte_count() % kProgressUnit + byte_count >= kProgressUnit) {
    context_.control_task.wake();
  }
  pacer_.record_scan(byte_count, get_sender().get_cursor() + record_.size(), now);
  if (const uint64_t rate = transfer_.copy_bytes_per_s(); rate != 0) {
    next_scan_time_ = now + Duration(byte_count * Duration(1s).count() / rate);
  }
}

Bytes TransferAgent::finish_turn(UndoLog::Mark mark, Duration function_time, bool has_more_input,
                                 Time now) {
  ReplicaState& state = log_.get_state();
  EntryCopier& copier = state.get_pipeline().get_copier();
  record_.resize(sizeof(SiblingEntriesHeader));
  store(record_.data(), SiblingEntriesHeader{.transfer_id = id_,
                                             .config_version = state.get_config().version(),
                                             .clock_ns = state.get_clock(now).count()});
  if (is_source() && is_copy_stage(get_stage())) {
    const EntryCopier::Cursor* scan = is_first_scan_ && !is_cursor_at_end_ ? &cursor_ : nullptr;
    copier.copy_changes(buckets_, mark, record_, scan);
  }
  has_erased_ = is_erasing();
  pacer_.record_commit(get_sender().get_peer_committed(), now);
  const bool has_full_queue = context_.slice.moves.has_full_queue(now);
  pacer_.record_turn(has_more_input, has_full_queue, now);
  // Both ends spend the time of their packets on the transfer.
  if (is_copy_stage(get_stage()) || has_erased_) {
    context_.slice.moves.report_copy();
  }
  const uint64_t step_count = TransferPacer::count_steps(function_time, has_full_queue);
  if (is_source() && get_stage() == State::STAGE_IDLE) {
    copier.reset_scan();
    is_cursor_at_end_ = true;
  } else if (may_scan() && now >= next_scan_time_) {
    scan_entries(step_count, now);
  } else if (is_erasing()) {
    erase_entries(step_count);
  }
  return record_.size() > sizeof(SiblingEntriesHeader) ? Bytes(record_) : Bytes();
}

Time TransferAgent::get_turn_deadline() const {
  if (is_erasing() || has_erased_) {
    return Time::min();
  }
  return may_scan() ? next_scan_time_ : kNever;
}

void TransferAgent::add_progress(proto::BucketTransferStatus& status) const {
  status.set_blocking_peer_id(is_armed() ? gate_.get_blocking_peer_id() : 0);
  status.set_bytes_copied(std::max(
      status.bytes_copied(), pacer_.get_scanned_byte_count() / kProgressUnit * kProgressUnit));
}

}  // namespace zinnia
