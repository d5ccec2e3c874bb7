#include "link/path.h"

#include <utility>

#include "base/bytes.h"

namespace zinnia {
namespace {

// This many datagrams are acknowledged without a delay.
constexpr uint32_t kMaxUnackedCount = 32;
// Bounds the memory for a peer that never answers. It exceeds the largest window.
constexpr size_t kMaxTrackedCount = 1 << 17;

uint32_t hash_incarnation(const Incarnation& incarnation) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t mixed =
      load<uint64_t>(incarnation.data()) * kMultiplier + load<uint64_t>(incarnation.data() + 8);
  return static_cast<uint32_t>(mixed * kMultiplier >> 32) | 1;
}

}  // namespace

uint64_t Path::add_datagram(Time now) {
  if (sent_datagrams_.size() == kMaxTrackedCount) {
    sent_datagrams_.pop_front();
  }
  sent_datagrams_.push_back({now});
  return ++sent_number_;
}

void Path::request_ack(AckRequest request, Time now) {
  // The first sample of the round-trip time must not include a delay.
  next_request_ = rtt_.has_sample() ? std::max(next_request_, request) : AckRequest::kImmediate;
  if (std::exchange(requested_number_, sent_number_) <= acked_number_) {
    request_time_ = now;
    if (task_ != nullptr) {
      task_->wake();
    }
  }
}

void Path::complete_header(DatagramHeader& header, Time now) {
  local_incarnation_hash_ = hash_incarnation(header.incarnation);
  header.ack_request = std::exchange(next_request_, AckRequest::kNone);
  header.ack = next_ack_;
  header.ack.delay_us = static_cast<uint16_t>(
      std::clamp<int64_t>((now - highest_arrival_time_) / 1us, 0, UINT16_MAX));
  unacked_count_ = 0;
  ack_deadline_ = kNever;
}

void Path::handle_header(const DatagramHeader& header, Time now) {
  record_arrival(header, now);
  handle_ack(header, now);
  if (task_ != nullptr) {
    task_->wake();
  }
}

void Path::record_arrival(const DatagramHeader& header, Time now) {
  if (const uint32_t hash = hash_incarnation(header.incarnation);
      hash != next_ack_.incarnation_hash) {
    next_ack_ = {.incarnation_hash = hash, .highest_number = header.number - 1};
  }
  const auto advance = static_cast<int32_t>(header.number - next_ack_.highest_number);
  const int32_t missing_count = advance > 0 ? advance - 1 : -1;
  next_ack_.missing_count += missing_count;
  receive_loss_.add_datagrams(missing_count + 1, missing_count, now);
  if (advance > 0) {
    next_ack_.highest_number = header.number;
    next_ack_.run_length = advance == 1 ? std::min<int>(next_ack_.run_length + 1, UINT16_MAX) : 1;
    highest_arrival_time_ = now;
  }
  if (header.ack_request != AckRequest::kNone) {
    const bool is_urgent = header.ack_request == AckRequest::kImmediate || advance > 1 ||
                           ++unacked_count_ >= kMaxUnackedCount;
    ack_deadline_ = std::min(ack_deadline_, is_urgent ? now : now + kMaxAckDelay);
  }
}

void Path::handle_ack(const DatagramHeader& header, Time now) {
  const PathAck& ack = header.ack;
  const uint32_t count = ack.highest_number - static_cast<uint32_t>(acked_number_);
  if (ack.incarnation_hash != local_incarnation_hash_ || count == 0 ||
      count > sent_number_ - acked_number_) {
    return;
  }
  acked_number_ += count;
  last_ack_time_ = now;
  if (incarnation_ != header.incarnation) {
    incarnation_ = header.incarnation;
    acked_missing_count_ = 0;
    send_loss_ = receive_loss_ = {};
  }
  Time sent_at = kNever;
  for (; sent_datagrams_.size() > sent_number_ - acked_number_; sent_datagrams_.pop_front()) {
    sent_at = sent_datagrams_.front().sent_at;
  }
  if (!sent_datagrams_.empty()) {
    request_time_ = std::max(request_time_, sent_datagrams_.front().sent_at);
  }
  // A longer delay belongs to a datagram that asked for no acknowledgement, or to a stall.
  if (const Duration delay = ack.delay_us * 1us; sent_at <= now && delay <= 2 * kMaxAckDelay) {
    rtt_.add_sample(now - sent_at, delay, now);
  }
  const auto lost_count = static_cast<int32_t>(
      ack.missing_count - std::exchange(acked_missing_count_, ack.missing_count));
  send_loss_.add_datagrams(count, rtt_.get_latest() > kMaxUsableRtt ? int64_t{count} : lost_count,
                           now);
  if (lost_count > 0) {
    mtu_search_.handle_datagram_loss();
  }
}

Time Path::get_overdue_time() const {
  return requested_number_ > acked_number_
             ? std::max(request_time_ + rtt_.get_minimum(), last_ack_time_)
             : kNever;
}

}  // namespace zinnia
