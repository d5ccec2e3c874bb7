#include "replication/arrival_tracker.h"

namespace zinnia {
namespace {

// A wait of this length suggests that other senders have a backlog too.
constexpr Duration kMinOutageDuration = 500ms;
// Longer than two probe intervals of a sender.
constexpr Duration kSenderRetryTime = 250ms;
// Less backpressure than this may come from the backlog of an outage, whose flows must not expire.
constexpr Duration kMinSustainedBackpressure = 500ms;
// How often a primary that keeps overdue entries logs its clock.
constexpr Duration kClockRecordInterval = 1s;
// After a recovery, expiry waits for the duration of the outage, but at most this long.
constexpr Duration kMaxExpiryHold = 300s;

// Of the packets at the cursor of `link`. Those without a time record count as new.
inline TimeInterval find_arrival(Link& link, Time now) {
  const std::optional<TimeRecord>& record = link.get_receiver().get_times().get_record();
  return record.has_value() ? TimeInterval{std::min(record->arrival.earliest, now),
                                           std::min(record->arrival.latest, now)}
                            : TimeInterval{now, now};
}

}  // namespace

Time ArrivalTracker::find_inherited_arrival(Time now) const {
  const proto::Handoff* handoff = log_.get_final_handoff();
  return now - log_.get_state().get_record_age(now) -
         (handoff != nullptr ? handoff->max_packet_age_us() : 0) * 1us;
}

void ArrivalTracker::start_term(Time inherited_arrival, const proto::Handoff* handoff, Time now) {
  if (first_term_begin_ == Time::min()) {
    first_term_begin_ = now;
    min_expiry_time_ = handoff != nullptr ? now : inherited_arrival;
    inherit_input_records(inherited_arrival, handoff, now);
  }
  // The first checkpoint of this term has recorded a recovery from a copy.
  if (const ReplicaState& state = log_.get_state();
      inherited_arrival < now && state.get_metadata().state_loss_clock == state.get_clock(now)) {
    copy_end_ = inherited_arrival;
    expiry_hold_end_ = now + std::min(now - inherited_arrival, kMaxExpiryHold);
  }
  inherited_arrival_ = inherited_arrival;
  takeover_end_ = now + kSenderRetryTime;
  is_handoff_ = handoff != nullptr;
  is_sole_member_ = log_.get_state().get_replica_set().members_size() == 1;
}

void ArrivalTracker::inherit_input_records(Time inherited_arrival, const proto::Handoff* handoff,
                                           Time now) {
  const Time clock = log_.get_state().get_clock(now);
  const Time clock_origin = now - clock;
  for (int index = 0; std::cmp_less(index, links_.size()); ++index) {
    LinkReceiver& receiver = links_[index]->get_receiver();
    if (handoff == nullptr && receiver.get_cursor() != 0) {
      // The log shows only that the predecessor had read the time record.
      receiver.get_times().set_record(
          {{clock_origin, inherited_arrival + kArrivalResolution}, clock_origin});
    } else if (handoff != nullptr && index < handoff->input_times_size()) {
      if (const auto record = parse_time_record(view_string(handoff->input_times(index)), clock)) {
        receiver.get_times().set_record(*record + clock_origin);
      }
    }
  }
}

void ArrivalTracker::fill_handoff(proto::Handoff& handoff, Time now) {
  Time oldest = std::min(find_oldest_arrival(now), is_sole_member_ ? inherited_arrival_ : now);
  for (const auto& port : links_) {
    std::string& input_time = *handoff.add_input_times();
    if (const std::optional<TimeRecord>& record = port->get_receiver().get_times().get_record()) {
      const EncodedTimeRecord bytes =
          encode_time_record(*record + (log_.get_state().get_clock(now) - now));
      input_time.assign(bytes.begin() + kRecordHeaderSize, bytes.end());
    }
    const Address peer = context_.slice.forwarding.get_location(port->get_end().peer_id).address;
    oldest = std::min(oldest, now - context_.slice.estimate_rtt(peer) / 2);
  }
  handoff.set_max_packet_age_us(std::min<int64_t>((now - oldest) / 1us, UINT32_MAX));
}

[[gnu::always_inline]] inline Time ArrivalTracker::find_oldest_arrival(Time now) const {
  Time oldest = context_.slice.local.pauses.get_receipt_time(now).earliest;
  links_.get_readable_links().visit_indexes([&](uint32_t index) {
    if (links_[index]->get_receiver().has_unread_packet()) {
      oldest = std::min(oldest, find_arrival(*links_[index], now).earliest);
    }
  });
  return oldest;
}

void ArrivalTracker::start_turn(Time now) {
  watermarks_.update_watermarks(now);
  if (const std::optional<Time> begin = std::exchange(backpressure_begin_, std::nullopt)) {
    min_expiry_time_ = std::max(min_expiry_time_, oldest_arrival_) + (now - *begin);
    backpressure_duration_ += now - *begin;
    if (backpressure_duration_ >= kMinSustainedBackpressure) {
      min_expiry_time_ = std::max(min_expiry_time_, first_term_begin_ + backpressure_duration_);
    }
  }
  oldest_arrival_ = find_oldest_arrival(now);
  if (now < outage_end_ && outage_begin_ < oldest_arrival_ - kSenderRetryTime) {
    oldest_arrival_ = outage_begin_;
  } else if (now - oldest_arrival_ >= kMinOutageDuration) {
    outage_begin_ = oldest_arrival_;
    outage_end_ = now + kSenderRetryTime;
  }
  batch_time_ = build_time(oldest_arrival_, now);
  turn_expiry_clock_ = batch_time_.expiry_clock;
}

[[gnu::always_inline]] inline BatchTime ArrivalTracker::build_time(Time oldest_arrival,
                                                                   Time now) const {
  const ReplicaState& state = log_.get_state();
  BatchTime time(state.get_clock(now), state.get_clock(oldest_arrival));
  // The same for all ports, because a policer's limit assumes one entry count for every bucket.
  // The last lane of an attachment can get the held frames of a drained one.
  time.may_be_merged = links_.size() > 2 || links_.has_lanes() ||
                       !std::ranges::all_of(links_, &Link::is_peer_gateway);
  time.watermark = state.get_clock(watermarks_.get_watermark());
  time.expiry_clock = std::max(
      state.get_clock(std::min(std::max(oldest_arrival, min_expiry_time_), now)), time.watermark);
  if (now < expiry_hold_end_) {
    time.expiry_clock = std::min(time.expiry_clock, state.get_clock(copy_end_));
    time.watermark = std::min(time.watermark, time.expiry_clock);
  }
  return time;
}

const BatchTime& ArrivalTracker::compute_batch_time(uint32_t link_index, Time now) {
  batch_time_.arrival = find_arrival(*links_[link_index], now) + (batch_time_.clock - now);
  batch_time_.expiry_clock =
      std::max(std::min(turn_expiry_clock_, batch_time_.arrival.earliest), batch_time_.watermark);
  return batch_time_;
}

Time ArrivalTracker::finish_batches(Time now) {
  // A set of one ignores its neighbors.
  const Time oldest = std::min({find_oldest_arrival(now), now < outage_end_ ? outage_begin_ : now,
                                now < takeover_end_ || is_sole_member_ ? inherited_arrival_ : now});
  // A backlog that appears later must not reopen its flows for the packets of other links.
  min_expiry_time_ = std::max(min_expiry_time_, oldest);
  return oldest;
}

BatchTime ArrivalTracker::compute_timer_time(Time oldest_arrival, Time now) const {
  BatchTime time = build_time(oldest_arrival, now);
  time.may_have_unknown_backlog = now < takeover_end_ && !is_handoff_;
  return time;
}

bool ArrivalTracker::request_watermarks(const BatchTime& time, Time now) {
  const ReplicaState& state = log_.get_state();
  if (!state.get_pipeline().is_expiry_due(time.clock) || is_sole_member_) {
    return false;
  }
  watermarks_.send_queries(now);
  return std::min(time.clock - time.watermark, state.get_record_age(now)) >= kClockRecordInterval;
}

}  // namespace zinnia
