#include "replication/log_follower.h"

#include "replication/log_shipper.h"
#include "stream/redundancy.h"

namespace zinnia {
namespace {

constexpr Duration kApplyInterval = 8ms;
// The next segment normally comes within this time, and saves a wake-up and an acknowledgement.
constexpr Duration kApplyTimerMargin = 4ms;
// The primary probes a follower that has not applied its log for longer.
static_assert(kApplyInterval + kApplyTimerMargin < 2 * kLazyAckDelay);
// More would leave the cache, and delay the other slices of the switch.
constexpr uint64_t kMaxUnappliedBytes = uint64_t{16} << 10;
constexpr size_t kRecordsPerStep = 64;

}  // namespace

LogFollower::LogFollower(const VSwitchContext& context, ReplicaId replica_id, ReplicaLog& log)
    : context_(context), replica_id_(replica_id), log_(log) {}

std::optional<Address> LogFollower::find_last_sender() const {
  if (!stream_.has_value() || stream_->get_senders().empty()) {
    return std::nullopt;
  }
  return stream_->get_senders().back().address;
}

bool LogFollower::handle_start(const View& view, const LogStart& start,
                               std::span<const ViewStart> history) {
  if (view == view_) {
    return !has_failed_;
  }
  // Received bytes that the new sender has too are kept, which saves a handoff a round trip.
  const std::optional<uint64_t> shared_end = ViewHistory::find_end(history, view_);
  const bool is_empty = log_.get_view().epoch == 0;
  if (is_empty || !shared_end.has_value() || *shared_end < log_.get_bytes().get_end()) {
    stop_following();
  }
  if (is_empty && start.learner_position <= kMaxStreamOffset) {
    log_.start_learning(start.learner_position);
  } else if (has_failed_ || !log_.undo_conflicts(history)) {
    return false;
  }
  if (stream_.has_value()) {
    stream_->forget_senders();
  } else {
    stream_.emplace(log_.get_bytes(), 2 * kMaxLogTail);
  }
  view_ = view;
  ++session_;
  sync_position_ = start.sync_position;
  commit_position_ = 0;
  return true;
}

void LogFollower::handle_segment(const ReplicaHeader& header, const LogProgress& progress,
                                 const Segment& segment, Address sender, Time now) {
  const uint64_t former_end = stream_->get_received();
  stream_->receive_segment(stream_->get_sender(header.from_replica, sender), segment, {}, now);
  last_message_time_ = now;
  if (stream_->get_received() > former_end) {
    latest_append_time_ =
        now - context_.slice.get_writer(sender).get_path().get_rtt().get_minimum() / 2;
  }
  commit_position_ = std::max(commit_position_, progress.commit_position);
  tail_ = std::max(tail_, progress.tail);
  context_.slice.local.activity.add_log_input(LoadLevel{progress.load_level});
  // A probe or a repair shows that the primary waits.
  if (progress.may_defer_records == 0 || segment.header.offset != former_end ||
      segment.bytes.empty() || now >= apply_deadline_ - kApplyTimerMargin ||
      stream_->get_received() - stream_->get_position() >= kMaxUnappliedBytes) {
    end_deferral();
  }
}

Time LogFollower::apply_due_records(uint64_t max_bytes, Time now) {
  if (now < apply_deadline_) {
    return has_deferred_bytes() ? apply_deadline_ : kNever;
  }
  if (apply_records(max_bytes)) {
    return now;
  }
  apply_deadline_ = now + kApplyInterval + kApplyTimerMargin;
  return kNever;
}

bool LogFollower::has_due_record(Time now) const {
  return stream_.has_value() && !has_failed_ && apply_deadline_ <= now &&
         log_.get_position() < get_apply_limit() && stream_->has_whole_record();
}

bool LogFollower::has_due_ack(Time now) const {
  return stream_.has_value() &&
         std::ranges::any_of(stream_->get_senders(),
                             [&](const auto& sender) { return sender.ack_deadline <= now; });
}

bool LogFollower::apply_records(uint64_t max_bytes) {
  if (!stream_.has_value()) {
    return false;
  }
  const uint64_t limit = get_apply_limit();
  log_.commit_records(limit);
  const uint64_t budget_end = log_.get_position() + max_bytes;
  RecordBatch& batch = context_.slice.local.batch;
  const uint64_t end = std::min({limit, budget_end, stream_->get_received()});
  while (!has_failed_ && log_.get_position() < end &&
         stream_->peek_records(kRecordsPerStep, batch)) {
    size_t record_count = 0;
    uint64_t size = 0;
    for (; record_count < batch.bodies.size() && log_.get_position() + size < end; ++record_count) {
      size += kRecordHeaderSize + batch.bodies[record_count].size();
    }
    has_failed_ =
        !log_.apply_records(std::span(batch.bodies).first(record_count), latest_append_time_);
    stream_->consume_bytes(size);
  }
  if (const uint64_t tail = std::min({tail_, log_.get_edit_floor(), log_.get_commit_position()});
      tail > log_.get_bytes().get_begin()) {
    log_.get_bytes().trim(tail);
  }
  return !has_failed_ && log_.get_position() >= budget_end;
}

void LogFollower::stop_following() {
  stream_.reset();
  view_ = {};
  log_.get_bytes().truncate(log_.get_position());
}

void LogFollower::send_ack(const ReplicaHeader& header, FollowerStatus::State state, Bytes ack,
                           Address destination) const {
  const LogAckHeader ack_header{header, {state, session_, context_.desired_config_version}};
  auto writer = context_.slice.get_writer(destination);
  const int copy_count = count_copies(estimate_persistent_loss_ratio(writer.get_path()));
  for (int index = 0; index < copy_count; ++index) {
    // The datagrams of one send tend to be lost together.
    if (index > 0) {
      writer.flush();
    }
    writer.send_message(MessageType::kLogAck, view_object(ack_header), ack);
  }
}

void LogFollower::set_status_awaited(bool is_awaited) {
  if (!is_awaited) {
    status_timer_.reset();
  } else if (status_timer_ == nullptr) {
    status_timer_ = std::make_unique<RetryTimer>();
    context_.task.wake();
  }
}

Time LogFollower::send_acks(bool is_complete, Time now) {
  if (!stream_.has_value()) {
    return kNever;
  }
  if (status_timer_ != nullptr && status_timer_->is_due(now)) {
    status_timer_->record_attempt(now);
    stream_->schedule_acks(now);
  }
  using enum FollowerStatus::State;
  const FollowerStatus::State complete_state =
      context_.slice.local.allocator.is_over_capacity() ? kOverCapacity : kComplete;
  const FollowerStatus::State state = has_failed_   ? kLagging
                                      : is_complete ? complete_state
                                                    : kLearning;
  const Time deadline = stream_->send_acks(
      log_.get_commit_position(), now, [&](const StreamReceiver::Sender& sender, Bytes ack) {
        send_ack({context_.id, sender.epoch, replica_id_, view_}, state, ack, sender.address);
      });
  return status_timer_ != nullptr ? std::min(deadline, status_timer_->get_deadline()) : deadline;
}

void LogFollower::send_rejection(const ReplicaHeader& header, FollowerStatus::State state,
                                 Address sender) const {
  send_ack({context_.id, header.from_replica, replica_id_, header.view}, state,
           view_object(AckHeader{}), sender);
}

}  // namespace zinnia
