#include "replication/arrival_tracker.h"

namespace zinnia {
namespace {

// A wait of this length suggests that other senders have a backlog too.
constexpr Duration kMinOutageDuration = 500ms;
// Longer than two probe intervals of a sender.
constexpr Duration kSenderRetryTime = 250ms;
// Less backpressure than this may come from the backlog of an outage, whose flows must not expire.
constexpr Duration kMinSustainedBackpressure = 500ms;

}  // namespace

Time ArrivalTracker::find_inherited_arrival(Time now) const {
  const proto::Handoff* handoff = log_.get_final_handoff();
  return now - log_.get_state().get_record_age(now) -
         (handoff != nullptr ? handoff->max_packet_age_us() : 0) * 1us;
}

void ArrivalTracker::start_term(Time inherited_arrival, bool is_handoff, Time now) {
  if (first_term_begin_ == Time::min()) {
    first_term_begin_ = now;
  }
  inherited_arrival_ = inherited_arrival;
  takeover_end_ = now + kSenderRetryTime;
  is_handoff_ = is_handoff;
  const ReplicaState& state = log_.get_state();
  for (size_t index = 0; index < ports_.size(); ++index) {
    const auto& port = ports_[index];
    // Outputs may have waited since long before the last record. A handoff states their age.
    const Time output_time =
        now - (state.get_clock(now) - state.get_links()[index].output_times.oldest_clock);
    port->get_output_arrivals().append_range(
        port->get_sender().get_cursor(),
        {std::min(inherited_arrival, is_handoff ? now : output_time), now});
    if (is_handoff) {
      port->get_input_arrivals().expect_relayed_input(inherited_arrival, now);
    }
  }
}

void ArrivalTracker::fill_handoff(proto::Handoff& handoff, Time now) {
  Time oldest = std::min(find_oldest_arrival(now), is_alone() ? inherited_arrival_ : now);
  for (const auto& port : ports_) {
    const Address peer = context_.slice.forwarding.get_location(port->get_end().peer_id).address;
    const uint64_t first_output = port->get_sender().get_peer_committed();
    oldest = std::min(oldest, now - context_.slice.estimate_rtt(peer) / 2);
    if (!port->is_peer_gateway()) {
      oldest =
          std::min(oldest, port->get_output_arrivals().find_range(first_output).arrival.earliest);
    }
  }
  handoff.set_max_packet_age_us(std::min<int64_t>((now - oldest) / 1us, UINT32_MAX));
}

Time ArrivalTracker::find_oldest_arrival(Time now) const {
  Time oldest = context_.slice.local.pauses.get_receipt_time(now).earliest;
  for (const auto& port : ports_) {
    if (const LinkReceiver& receiver = port->get_receiver(); receiver.has_unread_packet()) {
      oldest = std::min(
          oldest,
          port->get_input_arrivals().find_range(receiver.get_cursor(), now).arrival.earliest);
    }
  }
  return oldest;
}

void ArrivalTracker::start_turn(Time now) {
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
}

void ArrivalTracker::truncate_batch(uint32_t port, RecordBatch& batch, Time now) {
  if (std::ranges::all_of(ports_, &LinkPort::is_peer_gateway)) {
    return;
  }
  batch.bodies.resize(compute_batch_time(port, batch, now).runs.front().end);
  batch.bytes = {batch.bytes.data(), std::to_address(batch.bodies.back().end())};
}

BatchTime ArrivalTracker::build_batch_time(std::span<const BatchTime::Run> runs,
                                           Time oldest_arrival, Time now) const {
  const ReplicaState& state = log_.get_state();
  BatchTime time(state.get_clock(now), state.get_clock(oldest_arrival), runs);
  // The same for all ports, because a policer's limit assumes one entry count for every bucket.
  time.may_be_merged =
      ports_.size() > 2 || !std::ranges::all_of(ports_, &LinkPort::is_peer_gateway);
  time.expiry_clock = state.get_clock(std::max(oldest_arrival, min_expiry_time_));
  return time;
}

BatchTime ArrivalTracker::compute_batch_time(uint32_t port, const RecordBatch& batch, Time now) {
  const Duration clock_offset = log_.get_state().get_clock(now) - now;
  const uint64_t cursor = ports_[port]->get_receiver().get_cursor();
  const auto get_offset = [&](Bytes body) {
    return cursor + (body.data() - batch.bytes.data()) - kRecordHeaderSize;
  };
  runs_.clear();
  for (auto body = batch.bodies.begin(); body != batch.bodies.end();) {
    const auto [end, arrival] =
        ports_[port]->get_input_arrivals().find_range(get_offset(*body), now);
    body = std::ranges::lower_bound(body + 1, batch.bodies.end(), end, {}, get_offset);
    runs_.push_back({static_cast<size_t>(body - batch.bodies.begin()), arrival + clock_offset});
  }
  return build_batch_time(runs_, oldest_arrival_, now);
}

BatchTime ArrivalTracker::compute_timer_time(Time now) {
  // A set of one ignores its neighbors.
  const Time oldest = std::min({find_oldest_arrival(now), now < outage_end_ ? outage_begin_ : now,
                                now < takeover_end_ || is_alone() ? inherited_arrival_ : now});
  BatchTime time = build_batch_time({}, oldest, now);
  time.may_have_unknown_backlog = now < takeover_end_ && !is_handoff_;
  return time;
}

void ArrivalTracker::record_outputs(const TimeInterval& arrival, Time now) {
  const TimeInterval local_arrival = arrival + (now - log_.get_state().get_clock(now));
  for (const auto& port : ports_) {
    if (!port->is_peer_gateway()) {
      port->get_output_arrivals().append_range(port->get_sender().get_cursor(), local_arrival);
    }
  }
}

}  // namespace zinnia
