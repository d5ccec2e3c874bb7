#include "replication/log_shipper.h"

#include "base/reserved_rates.h"

namespace zinnia {
namespace {

// A deferred voter gets one send per interval, or one whenever this many bytes nearly fill it.
constexpr Duration kDeferredSendInterval = 1ms;
constexpr uint64_t kMaxDeferredBytes = 48 << 10;
// Below this packet rate the threads sleep between records. A send then costs two wake-ups, and the
// round trips vary more. See journal/logs-on-events.md.
constexpr int64_t kMinAwakePacketRate = 1000;
constexpr Duration kThinSendInterval = 200ms;
constexpr Duration kThinCommitMargin = 1ms;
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
// See LogProgress::may_defer_records.
constexpr FeatureLevel kDeferralLevel = 5;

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
  if (local.activity.is_shared()) {
    return {kSharedDeferredSendInterval, kSharedCommitMargin};
  }
  return {kDeferredSendInterval, {}};
}

}  // namespace

LogShipper::LogShipper(const VSwitchContext& context, ReplicaId replica_id, ReplicaLog& log,
                       const View& view)
    : context_(context), log_(log), view_(view), replica_id_(replica_id) {}

void LogShipper::add_follower(const proto::Member& member, uint64_t position,
                              const LogStart& start) {
  Follower& follower = *followers_.emplace_back(
      new Follower{.progress = {log_.get_bytes().get_begin()},
                   .start = start,
                   .stream = StreamSender(log_.get_bytes(), position, TrafficClass::kLog),
                   .header = {{context_.id, member.replica_id(), replica_id_, view_}},
                   .id = member.replica_id(),
                   .address = {member.address()}});
  follower.stream.set_destination({context_.slice.get_writer(follower.address),
                                   MessageType::kLogData, view_object(follower.header)});
  update_holds();
  update_committed_rate();
}

void LogShipper::update_committed_rate() {
  uint64_t packets_per_s = 0;
  for (const proto::Port& port : log_.get_state().get_config().ports()) {
    packets_per_s += port.commitment().packets_per_s();
  }
  // Nothing is reserved for a remote replica.
  for (const auto& follower : followers_) {
    follower->stream.set_committed_rate(
        follower->is_remote ? 0 : compute_reserved_log_bits_per_s(packets_per_s) / 8);
  }
}

void LogShipper::add_remote_follower(const proto::Member& member, uint64_t position,
                                     const LogStart& start) {
  add_follower(member, position, start);
  followers_.back()->is_remote = true;
  update_committed_rate();
  update_holds();
}

void LogShipper::update_holds() {
  has_learner_ = std::ranges::any_of(followers_, [](const auto& follower) {
    return !follower->is_voter() && !follower->is_remote;
  });
  for (const auto& follower : followers_) {
    // A learner may not exist yet. The retransmissions to all learners of a drain would fill a
    // link.
    const bool is_unconfirmed =
        follower->start.learner_position != LogStart::kNone && follower->session == 0;
    follower->is_held =
        is_unconfirmed ||
        (are_learners_held_ && !follower->is_voter() && !follower->is_remote &&
         context_.slice.estimate_first_contact_rtt(follower->address) >= kMinDistantRtt);
  }
}

void LogShipper::remove_followers(absl::FunctionRef<bool(const Follower&)> is_removed) {
  if (fastest_voter_ != nullptr && is_removed(*fastest_voter_)) {
    fastest_voter_ = nullptr;
  }
  followers_.erase(std::remove_if(followers_.begin(), followers_.end(),
                                  [&](const auto& follower) { return is_removed(*follower); }),
                   followers_.end());
  update_holds();
}

LogShipper::Follower* LogShipper::find_follower(ReplicaId replica_id) const {
  const auto* follower = std::ranges::find(followers_, replica_id, &Follower::id);
  return follower == followers_.end() ? nullptr : follower->get();
}

bool LogShipper::has_follower(ReplicaId replica_id) const {
  return find_follower(replica_id) != nullptr || std::ranges::count(lagging_ids_, replica_id) > 0;
}

void LogShipper::retain_followers(
    const google::protobuf::RepeatedPtrField<proto::Member>& members) {
  remove_followers([&](const Follower& follower) {
    return !follower.is_voter() &&
           std::ranges::count(members, follower.id, &proto::Member::replica_id) == 0;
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
    follower->header.replica.view = view_;
  }
  update_holds();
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
    remove_followers([&](const Follower& other) { return &other == follower; });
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
  has_capacity_report_ |= follower->is_over_capacity;
  const uint64_t position = std::min(ack.header.received, log_.get_position());
  if (progress.is_complete && position >= follower->start.sync_position &&
      position > commit_position_) {
    commit_position_ = position;
    fastest_voter_ = follower;
  }
}

// In its first session, a follower that is where the stream started has what is in flight.
void LogShipper::locate_follower(Follower& follower, uint32_t session, const Ack& ack) {
  if (std::exchange(follower.session, session) != 0 ||
      ack.header.received < follower.stream.get_consumed()) {
    follower.stream.restart_stream(std::min(ack.header.consumed, log_.get_position()));
  }
  update_holds();
}

inline void LogShipper::update_commit_deadline(Time now) {
  if (fastest_voter_ == nullptr) {
    commit_deadline_ = Time::min();
  } else if (commit_position_ >= timed_position_) {
    timed_position_ = log_.get_position();
    commit_deadline_ = timed_position_ > commit_position_
                           ? now + fastest_voter_->stream.get_loss_delay() +
                                 std::max(get_hedging_delays(context_.slice.local).commit_margin,
                                          is_thin_ ? kThinCommitMargin : 0ms)
                           : kNever;
  }
}

inline Time LogShipper::get_release_time(const Follower& follower, Time time) const {
  const uint64_t end = get_send_limit(follower);
  if (end <= follower.limit || follower.is_held) {
    return kNever;
  }
  if (&follower == fastest_voter_ || !is_hedging_ || end - follower.limit >= kMaxDeferredBytes) {
    return Time::min();
  }
  if (!follower.is_voter()) {
    return time;
  }
  // The controller waits for checkpoints.
  const bool is_thin = is_thin_ && follower.limit >= log_.get_checkpoint_end();
  return std::min(is_thin ? std::max(time, follower.thin_release_time) : time, commit_deadline_);
}

inline void LogShipper::release_records(Follower& follower, Time now) {
  follower.limit = get_send_limit(follower);
  follower.stream.release_output(follower.limit);
  Duration interval = get_hedging_delays(context_.slice.local).send_interval;
  if (!follower.is_voter()) {
    interval = std::min(std::max(4 * context_.slice.estimate_rtt(follower.address), interval),
                        kLearnerSendInterval);
  }
  follower.release_time = now + interval;
  // The next record normally comes first, and saves a wake-up.
  follower.release_deadline = now + 2 * interval;
  follower.thin_release_time = now + kThinSendInterval;
}

Time LogShipper::send_start(Follower& follower, Time now) {
  const Duration rtt = context_.slice.estimate_first_contact_rtt(follower.address);
  if (follower.start_timer.is_due(now, rtt)) {
    ByteVector body;
    append_object(body, follower.start);
    for (const ViewStart& start : log_.get_history().get_starts()) {
      append_object(body, start);
    }
    context_.slice.get_writer(follower.address)
        .send_message(MessageType::kLogStart, view_object(follower.header), body);
    context_.slice.local.monitor.expect_reply(follower.address, now);
    follower.start_timer.record_attempt(now);
  }
  return follower.start_timer.get_deadline(rtt);
}

// A follower that catches up must not starve the packets on its path. If no other voter answers,
// the vswitch's own packets wait for it. Term 0 only passes on a handoff, and has no voters.
inline void LogShipper::select_traffic_class(Follower& follower) const {
  const auto can_commit_instead = [&](const auto& other) {
    return other.get() != &follower && other->is_voter() && other->is_answering();
  };
  const uint64_t commit_position = follower.header.progress.commit_position;
  const uint64_t next_offset = follower.stream.get_next_offset();
  const bool has_low_priority =
      commit_position > next_offset &&
      commit_position > next_offset + follower.stream.get_window() &&
      (view_.term == 0 || std::ranges::any_of(followers_, can_commit_instead));
  follower.stream.set_traffic_class(has_low_priority || follower.is_remote ? TrafficClass::kPackets
                                                                           : TrafficClass::kLog);
}

// The other voter gets its records together anyway. The controller waits for checkpoints.
inline bool LogShipper::may_defer_records(const Follower& follower) const {
  const SwitchContext& local = context_.slice.local;
  return &follower == fastest_voter_ && allows_deferral() && local.activity.is_shared() &&
         follower.progress.position >= log_.get_checkpoint_end() &&
         local.outbox.get_feature_level() >= kDeferralLevel;
}

Time LogShipper::transmit_to(Follower& follower, Time now) {
  const bool needs_progress = awaits_progress(follower);
  follower.header.progress = {get_apply_limit(follower), log_.get_bytes().get_begin(),
                              static_cast<uint32_t>(context_.slice.local.activity.get_load_level()),
                              may_defer_records(follower) ? 1U : 0U};
  const Time start_deadline = follower.needs_start ? send_start(follower, now) : kNever;
  select_traffic_class(follower);
  if (follower.stream.transmit_stream(now)) {
    context_.counters.retransmitted_bytes += follower.stream.take_retransmitted_bytes();
  } else if (needs_progress) {
    append_segment({context_.slice.get_writer(follower.address), MessageType::kLogData,
                    view_object(follower.header)},
                   0, 0, 0, UINT64_MAX);
  }
  return std::min(start_deadline, follower.stream.get_due_time());
}

inline bool LogShipper::is_lagging(const Follower& follower) const {
  const uint64_t lag = log_.get_position() - follower.progress.position;
  return lag > kMaxLogTailOverCapacity &&
         (lag > kMaxLogTail ||
          (commit_position_ > follower.progress.position &&
           context_.slice.local.allocator.is_over_capacity() &&
           context_.slice.local.monitor.get_state(follower.address) == PathState::kUnreachable));
}

Time LogShipper::transmit(Time now) {
  // A voter without a steady stream notices a failure later, by round trips that must be short.
  is_thin_ = context_.slice.local.activity.get_packet_rate() < kMinAwakePacketRate &&
             std::ranges::all_of(
                 followers_,
                 [](const auto& follower) {
                   return !follower->is_voter() || follower->stream.get_min_rtt() < kMinDistantRtt;
                 });
  update_commit_deadline(now);
  Time deadline = kNever;
  for (const auto& pointer : followers_) {
    Follower& follower = *pointer;
    if (is_lagging(follower)) [[unlikely]] {
      drop_lagging_follower(follower.id);
      return now;
    }
    // After a handoff, the replica's LogFollower trims the log.
    if (follower.stream.get_consumed() < log_.get_bytes().get_begin()) [[unlikely]] {
      follower.stream.restart_stream(log_.get_bytes().get_begin());
    }
    const Time release_time = get_release_time(
        follower, now >= follower.release_time ? follower.release_time : follower.release_deadline);
    Time due_time = now;
    if (release_time <= now) {
      release_records(follower, now);
    } else {
      deadline = std::min(deadline, release_time);
      if (!follower.needs_start && !awaits_progress(follower)) {
        due_time = follower.stream.get_due_time();
      }
    }
    deadline = std::min(deadline, due_time <= now ? transmit_to(follower, now) : due_time);
  }
  return deadline;
}

bool LogShipper::has_due_work(Time now) const {
  return std::ranges::any_of(followers_, [&](const auto& follower) {
    return get_release_time(*follower, follower->release_deadline) <= now ||
           awaits_progress(*follower);
  });
}

void LogShipper::drop_lagging_follower(ReplicaId replica_id) {
  lagging_ids_.push_back(replica_id);
  remove_followers([&](const Follower& follower) { return follower.id == replica_id; });
  context_.control_task.wake();
}

void LogShipper::trim_log() {
  uint64_t tail = std::min(log_.get_edit_floor(), log_.get_commit_position());
  for (const auto& follower : followers_) {
    tail = std::min(tail, follower->progress.position);
  }
  if (tail > log_.get_bytes().get_begin()) {
    log_.get_bytes().trim(tail);
  }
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

bool LogShipper::is_lateness_unexplained(Time now) const {
  // Loss explains the delay while a voter reports a gap. Further log also reveals lost repairs.
  // Behind a queue, it would only delay later commits.
  const auto awaits_repair = [&](const auto& follower) {
    return follower->is_voter() && follower->is_answering() &&
           follower->stream.count_bytes_above_gaps() > 0 &&
           follower->stream.get_rtt() < context_.slice.estimate_rtt(follower->address) * 5 / 4;
  };
  return log_.get_uncommitted_since() <
             now - kMaxCommitLateness - 2 * get_commit_rtt().value_or(0ns) &&
         std::ranges::none_of(followers_, awaits_repair);
}

bool LogShipper::has_voter_with_capacity() const {
  const uint64_t position = log_.get_position();
  const uint64_t flight_size = position - log_.get_commit_position();
  return std::ranges::any_of(followers_, [&](const auto& follower) {
    const StreamSender& stream = follower->stream;
    return follower->is_voter() &&
           (position <= stream.get_next_offset() ||
            position <= stream.get_next_offset() + stream.get_window() / kUnsentLogDivisor) &&
           (flight_size <= kMinLogFlight ||
            flight_size <= kLogFlightFactor * stream.get_validated_window() ||
            flight_size <= compute_min_log_flight(context_.slice.estimate_rtt(follower->address)));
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

void LogShipper::list_hot_memory(WorkingSet& set) const {
  set.add_members(followers_, has_capacity_report_);
  for (const auto& follower : followers_) {
    set.add_members(follower->limit, follower->id);
  }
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

}  // namespace zinnia
