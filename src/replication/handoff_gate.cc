#include "replication/handoff_gate.h"

namespace zinnia {
namespace {

// The target cannot supply the log from before it joined, so a backup that is still behind that
// point at the handoff must be replaced. The gate waits this long to avoid it.
constexpr Duration kSlowBackupTimeout = 200ms;

}  // namespace

HandoffGate::HandoffGate(const VSwitchContext& context, ReplicaId source_id,
                         proto::ReplicaSet pending, uint64_t log_position, Time now)
    : context_(context),
      source_id_(source_id),
      pending_(std::move(pending)),
      armed_position_(log_position),
      slow_backup_deadline_(now + kSlowBackupTimeout) {}

bool HandoffGate::has_applied(const LogShipper& shipper, const proto::Member& member,
                              uint64_t position) const {
  return member.replica_id() == source_id_ ||
         shipper.get_progress(member.replica_id()).position >= position;
}

HandoffGate::Action HandoffGate::get_action(const LogShipper& shipper, uint64_t log_position,
                                            Time now) {
  const auto& members = pending_.members();
  if (barrier_time_ == kNever) {
    if (now < slow_backup_deadline_ &&
        !std::ranges::all_of(
            members,
            [&](const auto& member) { return has_applied(shipper, member, armed_position_); })) {
      return Action::kWait;
    }
  } else {
    const auto is_ready = [&](const proto::Member& member) {
      return member.replica_id() == source_id_ ||
             (shipper.get_progress(member.replica_id()).is_complete &&
              has_applied(shipper, member, barrier_position_ + 1));
    };
    const auto backup = std::find_if(members.begin() + 1, members.end(), is_ready);
    if (!is_ready(members[0]) || backup == members.end()) {
      return Action::kWait;
    }
    const Duration rtt = std::max(context_.slice.estimate_rtt(Address{members[0].address()}),
                                  context_.slice.estimate_rtt(Address{backup->address()}));
    if (now - barrier_time_ <= rtt + allowed_lag_) {
      return Action::kHandOff;
    }
    allowed_lag_ += std::max(allowed_lag_, rtt / 4) / 8;
  }
  barrier_position_ = log_position;
  barrier_time_ = now;
  return Action::kAppendBarrier;
}

}  // namespace zinnia
