#include "tunnel/path/path.h"

#include <utility>

#include "base/bytes.h"

namespace zinnia {
namespace {

// This many datagrams are acknowledged without a delay.
constexpr uint32_t kMaxUnackedCount = 32;
// On a longer path, learning of a loss from the path would delay its repair by round trips.
constexpr Duration kMaxCleanRtt = 1ms;
constexpr Duration kMinCleanDuration = 1s;
// A longer silence is an outage, whose losses show no congestion.
constexpr Duration kMinOutageDuration = 100ms;
// Lets a new path catch up with the backlog of a handoff or a failover.
constexpr double kInheritedRateMargin = 1.25;
// On a shorter path, most bytes in flight wait for a commit or an acknowledgement, and the window
// grows quickly enough.
constexpr Duration kMinInheritedFlightRtt = 16ms;
// A path whose queue keeps overflowing sends nothing outside its windows for a while. The first
// backlog of another stream overflows the queue too, but only until its window has fallen.
constexpr Duration kMaxOverflowDuration = 1s;
constexpr Duration kCommittedRateSuspension = 10s;

uint32_t hash_incarnation(const Incarnation& incarnation) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t mixed =
      load<uint64_t>(incarnation.data()) * kMultiplier + load<uint64_t>(incarnation.data() + 8);
  return static_cast<uint32_t>(mixed * kMultiplier >> 32) | 1;
}

}  // namespace

Path::Path(const Incarnation& local_incarnation, size_t max_datagram_size)
    : mtu_search_(max_datagram_size),
      local_incarnation_hash_(hash_incarnation(local_incarnation)) {}

void Path::complete_header(DatagramHeader& header, Time now) {
  header.ack_request = std::exchange(next_request_, AckRequest::kNone);
  header.ack = next_ack_;
  header.ack.delay_us = static_cast<uint32_t>(
      std::clamp<int64_t>((now - highest_arrival_time_) / 1us, 0, UINT32_MAX));
  unacked_count_ = 0;
  ack_deadline_ = kNever;
}

void Path::handle_header(const DatagramHeader& header, const Incarnation& sender, Time now) {
  record_arrival(header, sender, now);
  handle_ack(header, sender, now);
  if (task_ != nullptr) {
    task_->wake();
  }
}

void Path::record_arrival(const DatagramHeader& header, const Incarnation& sender, Time now) {
  if (const uint32_t hash = hash_incarnation(sender); hash != next_ack_.incarnation_hash) {
    next_ack_ = {.incarnation_hash = hash, .highest_number = header.number - 1};
  }
  const auto advance = static_cast<int32_t>(header.number - next_ack_.highest_number);
  const int32_t missing_count = advance > 0 ? advance - 1 : -1;
  next_ack_.missing_count += missing_count;
  receive_loss_.add_datagrams(missing_count + 1, missing_count, rtt_.get_minimum(), now,
                              rtt_.has_standing_queue());
  if (missing_count > 0) {
    end_clean_period(now);
  }
  if (advance > 0) {
    next_ack_.highest_number = header.number;
    highest_arrival_time_ = now;
  }
  if (header.ack_request != AckRequest::kNone) {
    const bool is_urgent = header.ack_request == AckRequest::kImmediate || advance > 1 ||
                           ++unacked_count_ >= kMaxUnackedCount;
    const Duration delay =
        header.ack_request == AckRequest::kDeferred ? kDeferredAckDelay : kMaxAckDelay;
    ack_deadline_ = std::min(ack_deadline_, is_urgent ? now : now + delay);
  }
}

void Path::handle_route_change(Time now) {
  mtu_search_.restart_search();
  send_loss_ = receive_loss_ = {};
  interactive_control_.handle_route_change(now);
  handle_outage(now);
}

void Path::reset_rtt(Duration rtt, Time now) {
  rtt_ = {};
  rtt_.add_sample(rtt, {}, now);
}

bool Path::is_new_ack(const PathAck& ack) const {
  const uint32_t count = ack.highest_number - static_cast<uint32_t>(acked_number_);
  return ack.incarnation_hash == local_incarnation_hash_ && count != 0 &&
         count <= sent_number_ - acked_number_;
}

void Path::handle_ack(const DatagramHeader& header, const Incarnation& sender, Time now) {
  const PathAck& ack = header.ack;
  if (!is_new_ack(ack)) {
    return;
  }
  const uint32_t count = ack.highest_number - static_cast<uint32_t>(acked_number_);
  if (get_overdue_time() < now - kMinOutageDuration) {
    interactive_control_.handle_outage_end(now);
  }
  acked_number_ += count;
  last_ack_time_ = now;
  if (incarnation_ != sender) {
    incarnation_ = sender;
    acked_missing_count_ = 0;
    send_loss_ = receive_loss_ = {};
  }
  const SentDatagram acked = remove_datagrams(sent_number_ - acked_number_);
  if (!sent_datagrams_.empty()) {
    for (OutstandingRequest* request : {&prompt_request_, &deferred_request_}) {
      request->sent_at = std::max(request->sent_at, sent_datagrams_.front().sent_at);
    }
  }
  // A longer delay belongs to a datagram that asked for no acknowledgement, or to a stall.
  const Duration delay = ack.delay_us * 1us;
  const bool has_sample = acked.sent_at <= now && delay <= 2 * kMaxAckDelay;
  if (has_sample) {
    rtt_.add_sample(now - acked.sent_at, delay, now);
  }
  const auto lost_count = static_cast<int32_t>(
      ack.missing_count - std::exchange(acked_missing_count_, ack.missing_count));
  report_delivery(acked,
                  {.rtt = has_sample ? std::optional(rtt_.get_latest()) : std::nullopt,
                   .arrived_share = std::max(0.0, 1 - 1.0 * lost_count / count)},
                  now);
  send_loss_.add_datagrams(count, rtt_.get_latest() > kMaxUsableRtt ? int64_t{count} : lost_count,
                           rtt_.get_minimum(), now, rtt_.has_standing_queue());
  // A lasting queue soon raises the minimum RTT, so only its start shows.
  if (!send_loss_.is_lossy()) {
    overflow_start_time_ = kNever;
  } else if (rtt_.has_standing_queue()) {
    overflow_start_time_ = std::min(overflow_start_time_, now);
  }
  if (overflow_start_time_ < now - kMaxOverflowDuration && lost_count > 0) {
    committed_resume_time_ = now + kCommittedRateSuspension;
  }
  interactive_control_.add_datagrams(count, lost_count, now);
  if (lost_count < 0) {
    rtt_.handle_reordering(now);
  } else if (lost_count > 0) {
    if (last_large_number_ > acked_number_ - count) {
      mtu_search_.handle_datagram_loss();
    }
    end_clean_period(now);
  }
  if (!is_local()) {
    loss_locator_.handle_interval(ack.highest_number, count, lost_count > 0,
                                  rtt_.has_sample() && rtt_.get_minimum() <= kMaxCleanRtt,
                                  *scheduler_, now);
  }
  // A queue that has overflowed will lose more.
  if (lost_count > 0 && rtt_.has_queue()) {
    handle_outage(now);
  }
  is_clean_ |= rtt_.has_sample() && last_loss_time_ < now - kMinCleanDuration;
  if (is_clean_ && rtt_.get_minimum() > kMaxCleanRtt) {
    end_clean_period(now);
  }
}

Path::SentDatagram Path::remove_datagrams(size_t remaining_count) {
  if (sent_datagrams_.size() <= remaining_count) {
    return {kNever};
  }
  const auto count = static_cast<uint32_t>(sent_datagrams_.size() - remaining_count);
  SentDatagram sum{sent_datagrams_[count - 1].sent_at};
  std::ranges::transform(
      remaining_count == 0 ? sent_byte_counts_ : sent_datagrams_[count].byte_counts,
      sent_datagrams_.front().byte_counts, sum.byte_counts.begin(), std::minus());
  sent_datagrams_.pop_front(count);
  return sum;
}

void Path::report_delivery(const SentDatagram& sum, Delivery delivery, Time now) {
  for (size_t index = 0; index < budgets_.size(); ++index) {
    delivery.byte_count = sum.byte_counts[index];
    budgets_[index].handle_delivery(delivery, now);
  }
  delivered_bytes_ += static_cast<uint64_t>(
      sum.byte_counts[get_budget_index(TrafficClass::kPackets)] * delivery.arrived_share);
  update_rate(now);
}

Bottleneck Path::find_bottleneck(bool has_backlog) const {
  const bool is_congested = interactive_control_.is_window_reduced() &&
                            (has_backlog || rtt_.get_minimum() > kMaxCleanRtt);
  return is_congested
             ? interactive_control_.describe_bottleneck()
             : Bottleneck{.carried_bytes_per_ms = static_cast<uint32_t>(get_bytes_per_s() / 1000)};
}

void Path::inherit_rate(double bytes_per_s) {
  // The predecessor's rate does not outrank this path's own congestion.
  if (!interactive_control_.is_window_reduced()) {
    expect_rate(kInheritedRateMargin * bytes_per_s);
  }
}

void Path::inherit_flight(uint64_t byte_count) {
  if (rtt_.get_minimum() >= kMinInheritedFlightRtt) {
    inherit_rate(static_cast<double>(byte_count) * (1.0s / rtt_.get_minimum()));
  }
}

void Path::inherit_bottleneck(const Bottleneck& bottleneck) {
  if (bottleneck.window == 0) {
    inherit_rate(1000.0 * bottleneck.carried_bytes_per_ms);
    return;
  }
  // Other streams may be measuring this path already.
  if (!rtt_.has_sample() ||
      2 * get_budget(TrafficClass::kPackets).get_bytes_in_flight() >= bottleneck.window) {
    return;
  }
  const Duration minimum = bottleneck.min_rtt_us * 1us;
  const Duration smoothed = bottleneck.smoothed_rtt_us * 1us;
  const Duration variation = bottleneck.rtt_variation_us * 1us;
  const Duration margin = std::max(4 * variation, minimum / 4);
  if (rtt_.get_minimum() >= minimum - margin && rtt_.get_minimum() <= smoothed + margin) {
    rtt_.inherit_estimates(minimum, smoothed, variation);
    interactive_control_.inherit_state(bottleneck, last_ack_time_);
  } else {
    interactive_control_.limit_rate(bottleneck);
  }
}

std::shared_ptr<SendBudget::Waiter> Path::add_waiter(TrafficClass traffic_class, TaskId task_id) {
  task_->wake();
  return get_budget(traffic_class).add_waiter(traffic_class, task_id);
}

Time Path::wake_streams(Time now) {
  Time deadline = kNever;
  for (SendBudget& budget : budgets_) {
    budget.get_control().set_scheduling_delay(scheduler_->get_scheduling_delay());
    deadline = std::min(deadline, budget.wake_waiters(*scheduler_, now));
  }
  return deadline;
}

void Path::handle_outage(Time now) {
  end_clean_period(now);
  if (!is_local()) {
    loss_locator_.handle_outage(static_cast<uint32_t>(sent_number_),
                                static_cast<uint32_t>(sent_number_ - acked_number_), *scheduler_,
                                now);
  }
}

void Path::end_clean_period(Time now) {
  last_loss_time_ = now;
  if (std::exchange(is_clean_, false)) {
    ++clean_period_;
    for (const TaskId task_id : std::exchange(loss_listener_ids_, {})) {
      scheduler_->wake_task(task_id);
    }
  }
}

Time Path::get_overdue_time() const {
  const auto get_due_time = [&](const OutstandingRequest& request, Duration delay) {
    return request.number > acked_number_
               ? std::max(request.sent_at + delay + rtt_.get_minimum(), last_ack_time_)
               : kNever;
  };
  return std::min(get_due_time(prompt_request_, {}),
                  get_due_time(deferred_request_, kDeferredAckDelay + kContendedAckMargin));
}

}  // namespace zinnia
