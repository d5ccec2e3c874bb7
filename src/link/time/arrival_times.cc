#include "link/time/arrival_times.h"

namespace zinnia {
namespace {

// A shorter wait counts as jitter, and saves the notice.
constexpr Duration kMinAnnouncedWait = 2ms;
// A sender of release 0.2.0 sends no notice, and has followed a handoff after this time.
constexpr Duration kMaxRelayDuration = 500ms;
constexpr Duration kArrivalTransitTimeLifetime = 10ms;

// The output of a router is not in order of arrival, so any range may be the earliest.
Time find_earliest_arrival(const ArrivalTimeline& timeline, uint64_t begin, uint64_t end) {
  Time earliest = kNever;
  while (begin < end) {
    const ArrivalTimeline::Mark range = timeline.find_range(begin);
    earliest = std::min(earliest, range.arrival.earliest);
    begin = range.end;
  }
  return earliest;
}

}  // namespace

void InputArrivals::expect_relayed_input(Time earliest, Time now) {
  relayed_arrival_ = earliest;
  relay_end_ = now + kMaxRelayDuration;
}

TimeInterval InputArrivals::estimate_send_time(const LinkHeader& header, Time now) {
  if (header.from_view != sender_view_ || now >= transit_expiry_) {
    transit_time_ = slice_.estimate_rtt(header.origin) / 2;
    transit_expiry_ = header.from_view < sender_view_ ? now : now + kArrivalTransitTimeLifetime;
  }
  if (header.from_view > sender_view_) {
    // A successor may reuse the offsets that this receiver lacks.
    sender_view_ = header.from_view;
    announced_.apply_notice(view_object(received_.get_end()), {});
  }
  return slice_.local.pauses.get_receipt_time(now) + -transit_time_;
}

void InputArrivals::handle_segment(const LinkHeader& header, uint64_t end, Time now) {
  TimeInterval arrival = estimate_send_time(header, now);
  if (now < relay_end_) {
    arrival.earliest = std::min(arrival.earliest, relayed_arrival_);
  }
  received_.append_range(end, arrival);
}

void InputArrivals::handle_notice(const LinkHeader& header, Bytes notice, Time now) {
  if (header.from_view >= sender_view_) {
    announced_.apply_notice(notice, estimate_send_time(header, now));
    relay_end_ = Time::min();
  }
}

ArrivalTimeline::Mark InputArrivals::find_range(uint64_t offset, Time now) const {
  const auto [received_end, received] = received_.find_range(offset);
  const auto [announced_end, announced] = announced_.find_range(offset);
  return {std::min(received_end, announced_end),
          {std::min({received.earliest, announced.earliest, now}),
           std::min({received.latest, announced.latest, now})}};
}

std::optional<uint64_t> OutputArrivals::select_notice(const Progress& progress, Time now) {
  const bool is_first_answer =
      !std::exchange(was_receiver_answering_, progress.is_receiver_answering) &&
      progress.is_receiver_answering;
  uint64_t begin = progress.committed;
  if (!progress.is_receiver_unconfirmed && !is_first_answer) {
    begin = std::max({begin, progress.transmitted, announced_end_});
    if (begin >= progress.send_limit ||
        find_earliest_arrival(timeline_, begin, progress.send_limit) > now - kMinAnnouncedWait) {
      return std::nullopt;
    }
  }
  announced_end_ = timeline_.get_end();
  return begin;
}

}  // namespace zinnia
