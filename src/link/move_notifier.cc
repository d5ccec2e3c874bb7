#include "link/move_notifier.h"

#include <set>

#include "link/link_end.h"

namespace zinnia {
namespace {

constexpr Duration kNoticeLifetime = 1s;
constexpr Duration kNoticeInterval = 100ms;
// Each hop shortens a notice's lifetime by this much beyond its delay, so none circulates for ever.
constexpr Duration kLifetimePerHop = 5ms;

}  // namespace

MoveNotifier::MoveNotifier(SliceContext& slice)
    : slice_(slice),
      task_(slice.local.scheduler, Priority::kControl, [this](Time now) { return run(now); }) {}

void MoveNotifier::start_period() { period_count_ += std::exchange(is_move_recent_, true) ? 0 : 1; }

void MoveNotifier::report_move() {
  report_copy();
  is_pause_recent_ = has_local_pause_ = true;
}

void MoveNotifier::report_copy() {
  start_period();
  has_local_move_ = true;
  task_.wake();
}

void MoveNotifier::report_full_queue(Time now) {
  extend_expiry(full_queue_expiry_, now + kNoticeLifetime);
  task_.wake();
}

void MoveNotifier::handle_notice(const MoveNotice& notice, std::optional<PauseNotice> pause,
                                 Address sender, Time now) {
  const auto compute_expiry = [&](uint16_t lifetime_ms) {
    return now + std::min<Duration>(lifetime_ms * 1ms, kNoticeLifetime) -
           slice_.estimate_rtt(sender) / 2 - kLifetimePerHop;
  };
  if (const Time expiry = compute_expiry(notice.move_lifetime_ms); expiry > now) {
    start_period();
    extend_expiry(move_expiry_, expiry);
  }
  const uint16_t pause_lifetime_ms =
      std::min(notice.move_lifetime_ms, pause.value_or(PauseNotice{UINT16_MAX}).lifetime_ms);
  if (const Time expiry = compute_expiry(pause_lifetime_ms); expiry > now) {
    is_pause_recent_ = true;
    extend_expiry(pause_expiry_, expiry);
  }
  if (const Time expiry = compute_expiry(notice.full_queue_lifetime_ms); expiry > now) {
    extend_expiry(full_queue_expiry_, expiry);
  }
  task_.wake();
}

void MoveNotifier::extend_expiry(Time& expiry, Time new_expiry) {
  if (new_expiry > expiry + 2 * kNoticeInterval) {
    next_send_time_ = Time::min();
  }
  expiry = std::max(expiry, new_expiry);
}

void MoveNotifier::send_notices(Time now) const {
  const auto compute_lifetime_ms = [&](Time expiry) {
    return static_cast<uint16_t>((std::max(expiry, now) - now) / 1ms);
  };
  const MoveNotice notice{compute_lifetime_ms(move_expiry_),
                          compute_lifetime_ms(full_queue_expiry_)};
  std::set<Address> notified_addresses{slice_.local.address};
  for (const LinkEnd* end : ends_) {
    const Location peer = slice_.forwarding.get_location(end->peer_id);
    if (peer.view.epoch != 0 && notified_addresses.insert(peer.address).second) {
      slice_.get_writer(peer.address)
          .send_message(MessageType::kMoveNotice, view_object(notice),
                        view_object(PauseNotice{compute_lifetime_ms(pause_expiry_)}));
    }
  }
}

Time MoveNotifier::run(Time now) {
  if (std::exchange(has_local_move_, false)) {
    extend_expiry(move_expiry_, now + kNoticeLifetime);
  }
  if (std::exchange(has_local_pause_, false)) {
    extend_expiry(pause_expiry_, now + kNoticeLifetime);
  }
  is_move_recent_ = now < move_expiry_;
  is_pause_recent_ = now < pause_expiry_;
  if (!is_move_recent_ && !has_full_queue(now)) {
    return kNever;
  }
  if (now >= next_send_time_) {
    send_notices(now);
    next_send_time_ = now + kNoticeInterval;
  }
  return next_send_time_;
}

}  // namespace zinnia
