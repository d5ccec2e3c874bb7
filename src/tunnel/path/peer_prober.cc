#include "tunnel/path/peer_prober.h"

#include <algorithm>

namespace zinnia {
namespace {

// The failure timeout spans at least this many intervals, with a probe between each two.
constexpr int kIntervalCount = 5;
// The probes of an unreachable peer back off to this interval, which delays noticing a healed path.
constexpr Duration kMaxSuspectProbeInterval = 5 * kDefaultFailureTimeout;
// A peer is busy after this many batches of messages, each within kDefaultFailureTimeout of the
// last. Probing the gaps of a thinner stream would be a large share of its cost.
constexpr uint32_t kSteadyBatchCount = 16;
// A busy peer is probed after this silence, also if no acknowledgement is overdue yet.
constexpr Duration kBusyPeerSilence = 5 * kDefaultFailureTimeout;
// Enough to outlast the detection of a lower MTU.
constexpr uint32_t kMaxProofProbeCount = 16;
// Each unanswered full-size probe adds this to the interval, because it may have caused the loss.
constexpr Duration kProofBackoffPerByte = 2us;
// Further proofs have kMinDatagramSize for this long, above which the MTU search adapts. The
// full-size ones of one move could take 40 ms of 20 Mbit/s.
constexpr Duration kFullSizeProofLifetime = 10s;

}  // namespace

void PeerProber::add_cipher(const SliceCipher& cipher) {
  if (ciphers_.empty()) {
    // Whatever is known about an unwatched peer may be outdated.
    liveness_ = PathState::kUnknown;
    is_one_way_ = is_idle_check_ = false;
    reset_silence();
  }
  ciphers_.push_back(&cipher);
  if (cipher.get_binding(tunnel_.address).tunnel == nullptr) {
    outbox_.append_offer(tunnel_.address, cipher);
  }
}

void PeerProber::remove_cipher(const SliceCipher& cipher) {
  ciphers_.erase(std::ranges::find(ciphers_, &cipher));
}

void PeerProber::handle_datagram(const DatagramSummary& datagram, Time now) {
  if (!datagram.probe.has_value() || datagram.probe->type != PeerProbe::Type::kMtuRequest) {
    handle_header(datagram, now);
  }
  if (datagram.probe.has_value()) {
    handle_probe(*datagram.probe, now);
  }
  is_one_way_ = liveness_ == PathState::kUnreachable;
}

void PeerProber::handle_header(const DatagramSummary& datagram, Time now) {
  const Time overdue_time = path_.get_overdue_time();
  const uint64_t acked_number = path_.get_acked_number();
  const bool is_same_process = path_.get_incarnation() == datagram.incarnation;
  path_.handle_header(datagram.header, datagram.incarnation, now);
  peer_stall_ = datagram.header.stall_us * 1us;
  path_.set_host_stalls(switch_stalls_.local.get_stall(), peer_stall_);
  if (datagram.has_messages && now != last_message_time_) {
    const bool is_steady = last_message_time_ > now - kDefaultFailureTimeout;
    steady_batch_count_ = is_steady ? std::min(steady_batch_count_ + 1, kSteadyBatchCount) : 0;
    last_message_time_ = now;
  }
  if (path_.get_acked_number() == acked_number) {
    if (liveness_ == PathState::kUnreachable) {
      next_probe_time_ =
          std::min(next_probe_time_, std::max(now, last_probe_time_ + get_failure_timeout()));
    }
    has_unverified_process_ |= !is_same_process;
    if (is_same_process && probe_count_ > 0 && !datagram.has_messages &&
        datagram.header.ack_request == AckRequest::kImmediate) {
      ++peer_probe_count_;
    }
    return;
  }
  if (!is_same_process) {
    path_stalls_ = {};
  } else if (overdue_time == kNever) {
    path_stalls_.apply_decay(now);
  } else {
    // The time beyond the next probe's deadline is this thread's own stall.
    record_stall(std::max(std::min(now, next_probe_time_), overdue_time) - overdue_time, now);
  }
  liveness_ = PathState::kReachable;
  has_unverified_process_ = false;
  reset_silence();
}

void PeerProber::reset_silence() {
  has_timed_out_ = may_be_congested_ = false;
  probe_count_ = peer_probe_count_ = 0;
  silence_ = {};
}

void PeerProber::record_stall(Duration stall, Time now) {
  const Duration timeout = get_failure_timeout();
  path_stalls_.add_sample(stall, timeout, now);
  // A suspicion was right if the path lost the probes, or the peer was away for long.
  if (stall < min_timeout_ || stall > kMaxUsableRtt || path_.get_last_loss_time() == now) {
    return;
  }
  if (has_timed_out_) {
    path_stalls_.add_wrong_suspicion(now);
  }
  switch_stalls_.contention.add_stall(tunnel_.address, stall, timeout, has_timed_out_, now);
}

void PeerProber::handle_probe(const PeerProbe& probe, Time now) {
  MtuSearch& search = path_.get_mtu_search();
  const auto send_reply = [&](PeerProbe::Type type, size_t datagram_size) {
    outbox_.send_probe(tunnel_, {probe.sent_at_ns, probe.datagram_size, type}, datagram_size);
  };
  switch (probe.type) {
    case PeerProbe::Type::kMtuRequest:
      send_reply(PeerProbe::Type::kMtuReply, 0);
      break;
    case PeerProbe::Type::kProofRequest:
      send_reply(PeerProbe::Type::kProofReply, probe.datagram_size <= kMinDatagramSize
                                                   ? probe.datagram_size
                                                   : search.get_datagram_size());
      break;
    case PeerProbe::Type::kMtuReply:
      if (mtu_probe_.has_value() && probe.datagram_size == search.get_probe_size()) {
        search.handle_probe_delivery(now);
        mtu_probe_.reset();
      }
      break;
    case PeerProbe::Type::kProofReply:
      unanswered_proof_count_ = 0;
      proof_time_ = std::max(proof_time_, std::min(Time(probe.sent_at_ns), now));
      full_size_proof_time_ =
          probe.datagram_size > kMinDatagramSize ? proof_time_ : full_size_proof_time_;
      remaining_proof_count_ = proof_time_ >= min_proof_time_ ? 0 : remaining_proof_count_;
      break;
    default:
      break;
  }
}

void PeerProber::request_proof(Time min_time) {
  min_proof_time_ = std::max(min_proof_time_, min_time);
  remaining_proof_count_ = kMaxProofProbeCount;
}

void PeerProber::measure_loss(Time now) {
  if (std::exchange(measurement_end_, now + kMaxUsableRtt) == kNever) {
    path_.start_loss_measurement();
  }
}

void PeerProber::handle_route_change(Time now) {
  mtu_probe_.reset();
  proof_time_ = full_size_proof_time_ = Time::min();
  next_probe_time_ = now;
}

void PeerProber::end_idle_check(Time now) {
  is_idle_check_ = false;
  if (has_timed_out_) {
    next_probe_time_ = now;
  }
}

Time PeerProber::send_probes(Time now) {
  if (now >= measurement_end_) {
    measurement_end_ = kNever;
  }
  if (is_idle_check_ && (is_check_requested_ || remaining_proof_count_ > 0 ||
                         path_.get_requested_number() != probe_number_)) {
    end_idle_check(now);
  }
  if (std::exchange(is_check_requested_, false) && path_.get_overdue_time() == kNever) {
    send_ack_request(now);
  }
  const Time deadline = std::min({probe_full_size(now), probe_mtu(now), probe_liveness(now)});
  if (path_.get_ack_deadline() > now) {
    return std::min(deadline, path_.get_ack_deadline());
  }
  outbox_.ensure_datagram(tunnel_);
  return deadline;
}

PathState PeerProber::get_state() const {
  if (!is_watched()) {
    return PathState::kUnknown;
  }
  return liveness_ == PathState::kReachable && path_.is_degraded() ? PathState::kDegraded
                                                                   : liveness_;
}

Duration PeerProber::get_failure_timeout() const {
  // A peer on a machine that is as busy reports its own stalls, but only after the first.
  const Duration local_stall = std::min(switch_stalls_.local.get_stall(), min_timeout_ * 4 / 3);
  const Duration stall = std::max(
      {local_stall, switch_stalls_.contention.get_stall(), peer_stall_, path_stalls_.get_stall()});
  return std::max({min_timeout_, StallMeter::compute_timeout(stall),
                   path_.is_cpu_contended() ? kContendedFailureTimeout : Duration{}});
}

bool PeerProber::is_peer_busy() const {
  return steady_batch_count_ == kSteadyBatchCount && !path_.is_cpu_contended() &&
         path_.get_last_ack_time() < last_message_time_ + kDefaultFailureTimeout;
}

Time PeerProber::get_first_probe_time() const {
  if (is_watched() && (liveness_ == PathState::kUnknown || has_unverified_process_)) {
    return Time::min();
  }
  if (const Time overdue_time = path_.get_overdue_time(); overdue_time != kNever) {
    // Probes for each datagram that waits in a standing queue would multiply the load on its link.
    const Duration queueing_delay = path_.get_rtt().get_smoothed() - path_.get_rtt().get_minimum();
    // On a long path, the end of a busy peer's messages shows a failure a round trip earlier.
    const Time silent_time = is_peer_busy() ? last_message_time_ + kBusyPeerSilence : kNever;
    return std::min(overdue_time, silent_time) +
           std::max(get_probe_interval(), queueing_delay * 5 / 4);
  }
  if (!is_watched()) {
    return kNever;
  }
  const Time last_ack_time = path_.get_last_ack_time();
  const Duration interval = get_failure_timeout() / kIntervalCount;
  if (path_.needs_loss_samples() || measurement_end_ != kNever) {
    return last_ack_time + std::min(interval / 2, idle_interval_);
  }
  if (!is_peer_busy()) {
    return last_ack_time +
           (last_ack_time < frequent_probing_end_ ? kFrequentProbeInterval : idle_interval_);
  }
  // Its messages do not show that the peer hears this switch.
  return std::min(last_ack_time + std::min(get_failure_timeout(), idle_interval_),
                  std::max(last_message_time_, last_ack_time) + interval);
}

// The first probes also reveal the loss of the last datagrams, so a long timeout must not delay
// them.
Duration PeerProber::get_probe_interval() const {
  return std::min(get_failure_timeout() / kIntervalCount,
                  std::max(path_.get_rtt().get_ack_margin(), silence_));
}

Duration PeerProber::advance_silence() {
  const RttEstimator& rtt = path_.get_rtt();
  const Duration timeout = get_failure_timeout() + (rtt.has_sample() ? 0ms : kMaxUsableRtt);
  if (probe_count_ == 0 && liveness_ == PathState::kReachable) {
    const bool is_overdue = path_.get_overdue_time() != kNever;
    silence_ = is_overdue ? get_probe_interval() : 0ms;
    is_idle_check_ = (is_idle_check_ || !is_overdue) && !is_peer_busy();
  }
  has_timed_out_ |= silence_ >= timeout;
  if (silence_ >= timeout + (is_idle_check_ ? kMaxUsableRtt : 0ms)) {
    liveness_ = PathState::kUnreachable;
    may_be_congested_ = peer_probe_count_ >= 2 && silence_ < timeout + kMaxSuspectProbeInterval;
  }
  Duration interval = get_probe_interval();
  // Hundreds of new or congested paths may share one link, which their probes must not fill.
  if (has_timed_out_ || !rtt.has_sample()) {
    interval = std::clamp(silence_, kDefaultFailureTimeout, kMaxSuspectProbeInterval);
  }
  // Rounds up, so that kIntervalCount intervals reach the timeout.
  silence_ += interval + 1ns;
  const bool is_last = !has_timed_out_ && silence_ >= timeout;
  return interval + (is_last ? rtt.get_minimum() : 0ms);
}

Time PeerProber::probe_liveness(Time now) {
  if (!is_watched() && liveness_ == PathState::kUnreachable) {
    return kNever;
  }
  if (probe_count_ == 0) {
    next_probe_time_ = get_first_probe_time();
  }
  if (now >= next_probe_time_) {
    next_probe_time_ = now + advance_silence();
    idle_interval_ =
        std::min(2 * idle_interval_,
                 path_.is_cpu_contended() ? kContendedIdleProbeInterval : kIdleProbeInterval);
    send_ack_request(now);
    last_probe_time_ = now;
    ++probe_count_;
    if (liveness_ == PathState::kUnreachable) {
      path_.handle_outage(now);
    }
  }
  return next_probe_time_;
}

void PeerProber::send_ack_request(Time now) {
  // A peer that has restarted lacks the session, and may serve only some of the slices.
  if (is_watched() && (probe_count_ > 0 || !tunnel_.has_confirmed_session())) {
    const size_t index = next_cipher_index_++;
    const SliceCipher* cipher =
        index % 2 == 0 ? ciphers_.back() : ciphers_[index / 2 % ciphers_.size()];
    outbox_.append_offer(tunnel_.address, *cipher);
  }
  if (outbox_.ensure_datagram(tunnel_)) {
    path_.request_ack(AckRequest::kImmediate, now);
  }
  probe_number_ = path_.get_requested_number();
}

Time PeerProber::probe_full_size(Time now) {
  if (remaining_proof_count_ == 0) {
    return kNever;
  }
  const RttEstimator& rtt = path_.get_rtt();
  const size_t size = now < full_size_proof_time_ + kFullSizeProofLifetime
                          ? kMinDatagramSize
                          : path_.get_mtu_search().get_datagram_size();
  const Duration retry_interval =
      (rtt.has_sample() ? rtt.get_smoothed() + rtt.get_ack_margin() : kDefaultFailureTimeout) +
      kProofBackoffPerByte * static_cast<int64_t>(size * unanswered_proof_count_);
  const Time probe_time = last_proof_probe_time_ + retry_interval;
  // A new request need not wait if the latest probe was answered.
  if (now < probe_time && proof_time_ < last_proof_probe_time_) {
    return probe_time;
  }
  if (tunnel_.has_confirmed_session()) {
    outbox_.send_probe(
        tunnel_, {now.count(), static_cast<uint32_t>(size), PeerProbe::Type::kProofRequest}, size);
    unanswered_proof_count_ = std::min(unanswered_proof_count_ + 1, kMaxProofProbeCount);
  }
  // A path without a verdict is being probed anyway.
  if (liveness_ == PathState::kUnreachable ||
      (liveness_ == PathState::kReachable && !tunnel_.has_confirmed_session())) {
    send_ack_request(now);
  }
  last_proof_probe_time_ = now;
  --remaining_proof_count_;
  return now + retry_interval;
}

Time PeerProber::probe_mtu(Time now) {
  MtuSearch& search = path_.get_mtu_search();
  if (mtu_probe_.has_value()) {
    if (path_.get_acked_number() >= mtu_probe_->number) {
      mtu_probe_->loss_time =
          std::min(mtu_probe_->loss_time, now + path_.get_rtt().get_ack_margin());
    }
    if (now < mtu_probe_->loss_time) {
      return mtu_probe_->loss_time;
    }
    search.handle_probe_loss(now);
    mtu_probe_.reset();
  }
  if (!tunnel_.has_filled_datagram || liveness_ != PathState::kReachable ||
      !tunnel_.has_confirmed_session()) {
    return kNever;
  }
  if (now < search.get_probe_time()) {
    return is_watched() ? search.get_probe_time() : kNever;
  }
  const size_t size = search.start_probe();
  outbox_.send_probe(
      tunnel_, {now.count(), static_cast<uint32_t>(size), PeerProbe::Type::kMtuRequest}, size);
  // The acknowledgement of a small datagram tells a lost probe from a silent peer.
  send_ack_request(now);
  mtu_probe_ = MtuProbe{path_.get_sent_number()};
  return kNever;
}

}  // namespace zinnia
