#include "replication/log_shipper.h"

namespace zinnia {
namespace {

// A deferred backup gets one send per interval, or one whenever this many bytes nearly fill it.
constexpr Duration kDeferredSendInterval = 1ms;
constexpr uint64_t kMaxDeferredBytes = 48 << 10;

}  // namespace

LogShipper::LogShipper(const VSwitchContext& context, ByteQueue& log,
                       const proto::ReplicaSet& replica_set, uint64_t begin,
                       uint64_t first_record_end)
    : context_(context),
      log_(log),
      epoch_(replica_set.epoch()),
      first_record_end_(first_record_end) {
  for (int index = 1; index < replica_set.members().size(); ++index) {
    add_follower(replica_set.members(index), true, begin);
  }
}

void LogShipper::add_follower(const proto::Member& member, bool is_backup, uint64_t start) {
  const Address address{member.address()};
  followers_.push_back(std::make_unique<Follower>(Follower{
      member.replica_id(), address, is_backup, start,
      StreamSender(log_, start, TrafficClass::kInteractive, context_.slice.estimate_rtt(address)),
      !is_backup}));
}

LogShipper::Follower* LogShipper::find_follower(ReplicaId replica_id) const {
  const auto follower = std::ranges::find(followers_, replica_id, &Follower::id);
  return follower == followers_.end() ? nullptr : follower->get();
}

bool LogShipper::set_learners(const google::protobuf::RepeatedPtrField<proto::Learner>& learners) {
  std::erase_if(followers_, [&](const auto& follower) {
    return !follower->is_backup && std::ranges::none_of(learners, [&](const auto& learner) {
      return learner.member().replica_id() == follower->id;
    });
  });
  const size_t follower_count = followers_.size();
  for (const proto::Learner& learner : learners) {
    const ReplicaId id = learner.member().replica_id();
    if (find_follower(id) == nullptr && std::ranges::count(lagging_ids_, id) == 0) {
      add_follower(learner.member(), false, log_.get_end());
    }
  }
  return followers_.size() > follower_count;
}

void LogShipper::handle_ack(const LogAckHeader& header, const Ack& ack, Time now) {
  Follower* follower = find_follower(header.from_replica);
  if (follower == nullptr || header.epoch != epoch_) {
    return;
  }
  if (!std::exchange(follower->is_located, true) && ack.header.consumed < follower->start) {
    if (ack.header.consumed < log_.get_begin()) {
      drop_lagging_follower(follower->id);
      return;
    }
    follower->stream.restart(ack.header.consumed, context_.slice.estimate_rtt(follower->address));
  }
  follower->stream.handle_ack(ack, now);
  follower->is_complete |= header.is_complete != 0;
  const uint64_t position = std::min(ack.header.received, log_.get_end());
  if (follower->is_backup && follower->is_complete && position >= first_record_end_ &&
      position > commit_position_) {
    commit_position_ = position;
    fastest_backup_id_ = follower->id;
  }
}

void LogShipper::update_commit_deadline(Time now) {
  const Follower* fastest = find_follower(fastest_backup_id_);
  if (fastest == nullptr) {
    commit_deadline_ = Time::min();
  } else if (commit_position_ >= timed_position_) {
    timed_position_ = log_.get_end();
    commit_deadline_ = timed_position_ > commit_position_
                           ? now + fastest->stream.get_congestion_control().get_loss_delay()
                           : kNever;
  }
}

Time LogShipper::advance_limit(Follower& follower, Time now) {
  const uint64_t byte_count = log_.get_end() - follower.limit;
  if (byte_count == 0) {
    return kNever;
  }
  const Time deadline = std::min(follower.limit_time + kDeferredSendInterval, commit_deadline_);
  if (is_hedging_ && follower.is_backup && follower.id != fastest_backup_id_ &&
      byte_count < kMaxDeferredBytes && now < deadline) {
    return deadline;
  }
  follower.limit = log_.get_end();
  follower.limit_time = now;
  return kNever;
}

Time LogShipper::transmit(Time now) {
  trim_log();
  update_commit_deadline(now);
  const uint64_t backup_start =
      context_.slice.local.activity.is_bulk() ? LogHeader::kNoStartBulk : LogHeader::kNoStart;
  Time deadline = kNever;
  for (const auto& follower : followers_) {
    deadline = std::min(deadline, advance_limit(*follower, now));
    if (follower->stream.is_idle(follower->limit)) {
      continue;
    }
    const LogHeader header{context_.id, follower->id, epoch_,
                           follower->is_backup ? backup_start : follower->start, log_.get_begin()};
    if (follower->stream.transmit({context_.slice.get_writer(follower->address),
                                   MessageType::kLogData, view_object(header)},
                                  follower->limit, now)) {
      context_.slice.local.monitor.expect_reply(follower->address, now);
      context_.counters.retransmitted_bytes += follower->stream.take_retransmitted_bytes();
    }
    deadline = std::min(deadline, follower->stream.get_deadline(follower->limit, now));
  }
  return deadline;
}

uint64_t LogShipper::get_position(const Follower& follower) const {
  return follower.is_located ? follower.stream.get_consumed() : log_.get_begin();
}

void LogShipper::drop_lagging_follower(ReplicaId replica_id) {
  lagging_ids_.push_back(replica_id);
  std::erase_if(followers_, [&](const auto& follower) { return follower->id == replica_id; });
}

void LogShipper::trim_log() {
  uint64_t tail = log_.get_end();
  for (size_t index = followers_.size(); index-- > 0;) {
    const uint64_t position = get_position(*followers_[index]);
    if (log_.get_end() - position > kMaxLogTail) {
      drop_lagging_follower(followers_[index]->id);
    } else {
      tail = std::min(tail, position);
    }
  }
  log_.trim(tail);
}

std::optional<Duration> LogShipper::get_commit_rtt() const {
  // Ordered by silence first, so that a dead backup nearby does not set the pace of a distant one.
  std::optional<std::pair<bool, Duration>> best;
  for (const auto& follower : followers_) {
    if (follower->is_backup) {
      const std::pair candidate(follower->stream.get_unanswered_probe_count() >= 2,
                                context_.slice.estimate_rtt(follower->address));
      best = std::min(best.value_or(candidate), candidate);
    }
  }
  return best.has_value() ? std::optional(best->second) : std::nullopt;
}

LogShipper::Progress LogShipper::get_progress(ReplicaId replica_id) const {
  const Follower* follower = find_follower(replica_id);
  return follower == nullptr ? Progress{}
                             : Progress{get_position(*follower), follower->is_complete};
}

uint64_t LogShipper::get_backup_lag() const {
  uint64_t lag = 0;
  for (const auto& follower : followers_) {
    lag = std::max(lag, follower->is_backup ? log_.get_end() - get_position(*follower) : 0);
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
