#include "replication/literal_policy.h"

#include <algorithm>

namespace zinnia {
namespace {

// The delays of adjacent routers add up, and the queues between them must hold the sum.
constexpr Duration kMaxBacklogDuration = 10ms;
// Literals may test a path with this multiple of the window that it is known to deliver. A narrow
// path would delay every packet until it has delivered the excess.
constexpr uint64_t kLogWindowFactor = 2;
constexpr uint64_t kMinLogWindow = uint64_t{64} << 10;
// The period doubles between these while literals cause another overload within kRecurrenceTime.
constexpr Duration kMinEditPeriod = 250ms;
constexpr Duration kMaxEditPeriod = 64s;
constexpr Duration kRecurrenceTime = 4s;

}  // namespace

bool is_congested(const LinkSender& sender) {
  return sender.has_backlog() && !sender.is_stalled() && sender.find_bottleneck().window != 0;
}

void LiteralPolicy::record_turn(const Turn& turn, Time now) {
  backlog_begin_ = turn.has_backlog ? std::min(backlog_begin_, now) : kNever;
  if (backlog_begin_ > now - kMaxBacklogDuration &&
      turn.uncommitted_log_size <= kLogWindowFactor * std::max(turn.log_window, kMinLogWindow)) {
    return;
  }
  if (prefers_literals(now)) {
    const bool is_recurring = now < edit_period_end_ + kRecurrenceTime;
    edit_period_ = is_recurring ? std::min(2 * edit_period_, kMaxEditPeriod) : kMinEditPeriod;
  }
  edit_period_end_ = now + edit_period_;
}

}  // namespace zinnia
