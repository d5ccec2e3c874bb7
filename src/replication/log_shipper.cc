#include "replication/log_shipper.h"

namespace zinnia {
namespace {

// Input waits at its sender once a commit is this much later than two round trips, which bounds
// what a deposed primary must undo.
constexpr Duration kMaxCommitLateness = 2ms;
// A deferred voter gets one send per interval, or one whenever this many bytes nearly fill it.
constexpr Duration kDeferredSendInterval = 1ms;
constexpr uint64_t kMaxDeferredBytes = 48 << 10;
// Among many slices, each send and its acknowledgement cost a visit, and backups answer in batches.
constexpr Duration kSharedDeferredSendInterval = 8ms;
constexpr Duration kSharedCommitMargin = 2ms;
// No commit waits for a learner, and a long path may be narrow.
constexpr Duration kLearnerSendInterval = 8ms;
constexpr Duration kMinDistantRtt = 1ms;
// The log may get this fraction of a window ahead of a voter's path. Every packet waits behind it.
constexpr uint64_t kUnsentLogDivisor = 4;
// A narrow link drops most of an untested window, and needs seconds to repair it. The uncommitted
// log is therefore also limited to a multiple of the validated window.
constexpr uint64_t kLogFlightFactor = 4;
constexpr uint64_t kMinLogFlight = uint64_t{128} << 10;
constexpr Duration kMinLogFlightRtt = 25ms;

// Each round trip of validation quadruples the limit, and input waits meanwhile. Twice the `rtt`
// therefore starts one such step further.
uint64_t compute_min_log_flight(Duration rtt) {
  const double ratio = std::max(1.0, 1.0 * rtt / kMinLogFlightRtt);
  return static_cast<uint64_t>(kMinLogFlight * ratio * ratio);
}

struct HedgingDelays {
  Duration send_interval;
  Duration commit_margin;
};

HedgingDelays get_hedging_delays(const SwitchContext& local) {
  if (local.scheduler.is_cpu_contended()) {
    return {kContendedLogInterval, kContendedAckMargin};
  }
  return local.activity.is_shared()
             ? HedgingDelays{kSharedDeferredSendInterval, kSharedCommitMargin}
             : HedgingDelays{kDeferredSendInterval, {}};
}

}  // namespace

LogShipper::LogShipper(const VSwitchContext& context, ReplicaId replica_id, ReplicaLog& log,
                       const View& view)
    : context_(context), replica_id_(replica_id), log_(log), view_(view) {}

void LogShipper::add_follower(const proto::Member& member, uint64_t position,
                              const LogStart& start) {
  const Address address{member.address()};
  followers_.emplace_back(new Follower{member.replica_id(), address, start,
                                       StreamSender(log_.get_bytes(), position, TrafficClass::kLog),
                                       Progress{log_.get_bytes().get_begin()}});
}

void LogShipper::add_remote_follower(const proto::Member& member, uint64_t position,
                                     const LogStart& start) {
  add_follower(member, position, start);
  followers_.back()->is_remote = true;
}

LogShipper::Follower* LogShipper::find_follower(ReplicaId replica_id) const {
  const auto follower = std::ranges::find(followers_, replica_id, &Follower::id);
  return follower == followers_.end() ? nullptr : follower->get();
}

bool LogShipper::has_follower(ReplicaId replica_id) const {
  return find_follower(replica_id) != nullptr || std::ranges::count(lagging_ids_, replica_id) > 0;
}

void LogShipper::retain_followers(
    const google::protobuf::RepeatedPtrField<proto::Member>& members) {
  std::erase_if(followers_, [&](const auto& follower) {
    return !follower->is_voter() &&
           std::ranges::count(members, follower->id, &proto::Member::replica_id) == 0;
  });
}

void LogShipper::announce_view(ReplicaId replica_id) {
  if (Follower* follower = find_follower(replica_id)) {
    follower->needs_start = true;
  }
}

void LogShipper::pass_on_handoff() {
  view_ = log_.get_view();
  is_hedging_ = are_learners_held_ = false;
  for (const proto::Member& member : log_.get_state().get_replica_set().members()) {
    if (member.replica_id() != replica_id_ && !has_follower(member.replica_id())) {
      add_follower(member, log_.get_position(), {});
    }
  }
  for (const auto& follower : followers_) {
    follower->start = {LogStart::kNone, LogStart::kNone};
    follower->needs_start = true;
    follower->start_timer = {};
  }
}

void LogShipper::handle_ack(const LogAckHeader& header, const Ack& ack, Time now) {
  using enum FollowerStatus::State;
  const auto [state, session, config_version] = header.status;
  Follower* follower = find_follower(header.replica.from_replica);
  if (follower == nullptr || header.replica.view != view_ || session < follower->session) {
    return;
  }
  follower->needs_start = state == kUnsynchronized;
  if (state == kUnsynchronized) {
    return;
  }
  if (state == kPastHandoff) {
    std::erase_if(followers_, [&](const auto& other) { return other.get() == follower; });
    return;
  }
  const bool is_new_session = session > follower->session;
  if (state == kLagging || (is_new_session && ack.header.consumed < log_.get_bytes().get_begin())) {
    drop_lagging_follower(follower->id);
    return;
  }
  if (is_new_session) {
    locate_follower(*follower, session, ack);
  }
  follower->stream.handle_ack(ack, now);
  Progress& progress = follower->progress;
  progress.position = std::clamp(ack.header.consumed, progress.position, log_.get_position());
  progress.config_version = std::max(progress.config_version, config_version);
  progress.is_complete |= state == kComplete || state == kOverCapacity;
  follower->is_over_capacity = state == kOverCapacity;
  const uint64_t position = std::min(ack.header.received, log_.get_position());
  if (progress.is_complete && position >= follower->start.sync_position &&
      position > commit_position_) {
    commit_position_ = position;
    fastest_voter_id_ = follower->id;
  }
}

// In its first session, a follower that is where the stream started has what is in flight.
void LogShipper::locate_follower(Follower& follower, uint32_t session, const Ack& ack) {
  if (std::exchange(follower.session, session) != 0 ||
      ack.header.received < follower.stream.get_consumed()) {
    follower.stream.restart(std::min(ack.header.consumed, log_.get_position()));
  }
}

void LogShipper::update_commit_deadline(Time now) {
  const Follower* fastest = find_follower(fastest_voter_id_);
  if (fastest == nullptr) {
    commit_deadline_ = Time::min();
  } else if (commit_position_ >= timed_position_) {
    timed_position_ = log_.get_position();
    commit_deadline_ = timed_position_ > commit_position_
                           ? now + fastest->stream.get_loss_delay() +
                                 get_hedging_delays(context_.slice.local).commit_margin
                           : kNever;
  }
}

Time LogShipper::advance_limit(Follower& follower, Time now) {
  const bool is_voter = follower.is_voter();
  const uint64_t end = is_hedging_ && !is_voter ? get_apply_limit(follower) : log_.get_position();
  // A learner may not exist yet. The retransmissions to all learners of a drain would fill a link.
  const bool is_unconfirmed =
      follower.start.learner_position != LogStart::kNone && follower.session == 0;
  const bool is_held =
      are_learners_held_ && !is_voter && !follower.is_remote &&
      context_.slice.estimate_first_contact_rtt(follower.address) >= kMinDistantRtt;
  if (end <= follower.limit || is_unconfirmed || is_held) {
    return kNever;
  }
  const Duration voter_interval = get_hedging_delays(context_.slice.local).send_interval;
  const Duration interval =
      is_voter
          ? voter_interval
          : std::min(std::max(4 * context_.slice.estimate_rtt(follower.address), voter_interval),
                     kLearnerSendInterval);
  const Time commit_deadline = is_voter ? commit_deadline_ : kNever;
  if (is_hedging_ && follower.id != fastest_voter_id_ && end - follower.limit < kMaxDeferredBytes &&
      now < std::min(follower.limit_time + interval, commit_deadline)) {
    // The next record normally comes first, and saves a run of the task.
    return std::min(follower.limit_time + 2 * interval, commit_deadline);
  }
  follower.limit = end;
  follower.limit_time = now;
  return kNever;
}

void LogShipper::send_start(Follower& follower, const LogDataHeader& header, Time now) {
  ByteVector body;
  append_object(body, follower.start);
  for (const ViewStart& start : log_.get_history().get_starts()) {
    append_object(body, start);
  }
  context_.slice.get_writer(follower.address)
      .send_message(MessageType::kLogStart, view_object(header), body);
  context_.slice.local.monitor.expect_reply(follower.address, now);
  follower.announced_commit = header.progress.commit_position;
  follower.start_timer.record_attempt(now);
}

Time LogShipper::transmit_to(Follower& follower, Time now) {
  Time deadline = advance_limit(follower, now);
  const uint64_t commit_position = get_apply_limit(follower);
  const bool awaits_commit =
      !follower.is_voter() && follower.announced_commit < std::min(commit_position, follower.limit);
  if (!follower.needs_start && !awaits_commit && follower.stream.is_idle(follower.limit)) {
    return deadline;
  }
  const LogDataHeader header{
      {context_.id, follower.id, replica_id_, view_},
      {commit_position, log_.get_bytes().get_begin(),
       static_cast<uint64_t>(context_.slice.local.activity.get_load_level())}};
  if (follower.needs_start) {
    const Duration rtt = context_.slice.estimate_first_contact_rtt(follower.address);
    if (follower.start_timer.is_due(now, rtt)) {
      send_start(follower, header, now);
    }
    deadline = std::min(deadline, follower.start_timer.get_deadline(rtt));
  }
  const StreamRoute route{context_.slice.get_writer(follower.address), MessageType::kLogData,
                          view_object(header)};
  // A follower that catches up must not starve the packets on its path. If no other voter answers,
  // the vswitch's own packets wait for it. Term 0 only passes on a handoff, and has no voters.
  const auto can_commit_instead = [&](const auto& other) {
    return other.get() != &follower && other->is_voter() && other->is_answering();
  };
  const bool has_low_priority =
      commit_position > follower.stream.get_next_offset() + follower.stream.get_window() &&
      (view_.term == 0 || std::ranges::any_of(followers_, can_commit_instead));
  follower.stream.set_traffic_class(has_low_priority || follower.is_remote ? TrafficClass::kPackets
                                                                           : TrafficClass::kLog);
  if (follower.stream.transmit(route, follower.limit, now)) {
    context_.counters.retransmitted_bytes += follower.stream.take_retransmitted_bytes();
  } else if (awaits_commit && follower.announced_commit < commit_position) {
    append_segment(route, 0, 0, 0, UINT64_MAX);
  }
  follower.announced_commit = commit_position;
  return std::min(deadline, follower.stream.get_deadline(follower.limit, now));
}

Time LogShipper::transmit(Time now) {
  update_commit_deadline(now);
  Time deadline = kNever;
  for (size_t index = 0; index < followers_.size();) {
    Follower& follower = *followers_[index];
    // After a handoff, the replica's LogFollower trims the log.
    if (follower.stream.get_consumed() < log_.get_bytes().get_begin()) {
      follower.stream.restart(log_.get_bytes().get_begin());
    }
    const uint64_t lag = log_.get_position() - follower.progress.position;
    if (lag > kMaxLogTail ||
        (lag > kMaxLogTailOverCapacity && commit_position_ > follower.progress.position &&
         context_.slice.local.allocator.is_over_capacity() &&
         context_.slice.local.monitor.get_state(follower.address) == PathState::kUnreachable)) {
      drop_lagging_follower(follower.id);
    } else {
      deadline = std::min(deadline, transmit_to(follower, now));
      ++index;
    }
  }
  return deadline;
}

void LogShipper::drop_lagging_follower(ReplicaId replica_id) {
  lagging_ids_.push_back(replica_id);
  std::erase_if(followers_, [&](const auto& follower) { return follower->id == replica_id; });
  context_.control_task.wake();
}

void LogShipper::trim_log() {
  uint64_t tail = std::min(log_.get_edit_floor(), log_.get_commit_position());
  for (const auto& follower : followers_) {
    tail = std::min(tail, follower->progress.position);
  }
  log_.get_bytes().trim(tail);
}

std::optional<Duration> LogShipper::get_commit_rtt() const {
  // Ordered by silence first, so that a dead backup nearby does not set the pace of a distant one.
  std::optional<std::pair<bool, Duration>> best;
  for (const auto& follower : followers_) {
    if (follower->is_voter()) {
      const std::pair candidate(!follower->is_answering(),
                                context_.slice.estimate_rtt(follower->address));
      best = std::min(best.value_or(candidate), candidate);
    }
  }
  return best.has_value() ? std::optional(best->second) : std::nullopt;
}

bool LogShipper::is_commit_overdue(Time now) const {
  // Loss explains the delay while a voter reports a gap. Further log also reveals lost repairs.
  // Behind a queue, it would only delay later commits.
  const auto awaits_repair = [&](const auto& follower) {
    return follower->is_voter() && follower->is_answering() &&
           follower->stream.count_bytes_above_gaps() > 0 &&
           follower->stream.get_rtt() < context_.slice.estimate_rtt(follower->address) * 5 / 4;
  };
  const Time appended_at = log_.get_uncommitted_since();
  return appended_at < now - kMaxCommitLateness &&
         appended_at < now - kMaxCommitLateness - 2 * get_commit_rtt().value_or(0ns) &&
         std::ranges::none_of(followers_, awaits_repair);
}

bool LogShipper::has_capacity() const {
  return log_.get_commit_position() == log_.get_position() ||
         std::ranges::any_of(followers_, [&](const auto& follower) {
           const StreamSender& stream = follower->stream;
           const uint64_t max_flight =
               std::max(compute_min_log_flight(context_.slice.estimate_rtt(follower->address)),
                        kLogFlightFactor * stream.get_validated_window());
           return follower->is_voter() &&
                  log_.get_position() <=
                      std::min(stream.get_next_offset() + stream.get_window() / kUnsentLogDivisor,
                               log_.get_commit_position() + max_flight);
         });
}

bool LogShipper::has_unsent_log() const {
  const auto can_commit = [&](const auto& follower) {
    return follower->is_voter() && follower->stream.get_next_offset() >= log_.get_position();
  };
  // No commit waits for such a follower, but every repair and handoff does.
  const auto is_held_back = [](const auto& follower) {
    return !follower->is_remote && follower->is_answering() &&
           follower->stream.get_next_offset() < follower->limit;
  };
  return std::ranges::none_of(followers_, can_commit) ||
         std::ranges::any_of(followers_, is_held_back);
}

uint64_t LogShipper::get_validated_window() const {
  uint64_t window = 0;
  for (const auto& follower : followers_) {
    window = std::max(window, follower->is_voter() ? follower->stream.get_validated_window() : 0);
  }
  return window;
}

bool LogShipper::has_voter_over_capacity() const {
  return std::ranges::any_of(followers_, [](const auto& follower) {
    return follower->is_over_capacity && follower->is_voter() && follower->is_answering();
  });
}

uint64_t LogShipper::get_slowest_position() const {
  uint64_t position = log_.get_commit_position();
  // No probe reveals that a learner which has never answered is dead, as a fenced member may be.
  // One that is lossy would delay its own replacement.
  const auto is_working = [&](const auto& follower) {
    return follower->session != 0 &&
           context_.slice.local.monitor.get_random_loss_start(follower->address) == kNever;
  };
  const bool has_working_learner = std::ranges::any_of(followers_, [&](const auto& follower) {
    return !follower->is_voter() && !follower->is_remote && is_working(follower);
  });
  for (const auto& follower : followers_) {
    const bool is_absent = has_working_learner && !follower->is_voter() && !is_working(follower);
    if (follower->is_answering() && !is_absent && !follower->is_remote) {
      position = std::min(position, follower->progress.position);
    }
  }
  return position;
}

LogShipper::Progress LogShipper::get_progress(ReplicaId replica_id) const {
  const Follower* follower = find_follower(replica_id);
  return follower == nullptr || follower->session == 0 ? Progress{} : follower->progress;
}

uint64_t LogShipper::get_backup_lag() const {
  uint64_t lag = 0;
  for (const auto& follower : followers_) {
    if (follower->is_voter()) {
      lag = std::max(lag, log_.get_position() - follower->progress.position);
    }
  }
  return lag;
}

void LogShipper::list_hot_memory(WorkingSet& set) const {
  set.add_storage(followers_);
  for (const auto& follower : followers_) {
    set.add_range(follower.get(), sizeof(Follower));
    follower->stream.list_hot_memory(set);
  }
}

}  // namespace zinnia
