#include "tunnel/path/capacity_prover.h"

#include <algorithm>
#include <cmath>

namespace zinnia {
namespace {

using enum PeerProbe::Type;

// Three times the longest interval of a CapacityCheck's queries.
constexpr Duration kDemandLifetime = 150ms;
constexpr Duration kProofLifetime = 2s;
// A proof also covers a rate that is this much higher, unless a train was slower.
constexpr double kProofMargin = 1.25;
// Demands below this share of the path's traffic are within the error of a proof.
constexpr double kMinDemandShare = 1.0 / 64;

// Each size is the required rate times a duration, within limits.
constexpr Duration kFirstLoadDuration = 1ms;
constexpr Duration kFinalLoadDuration = 128ms;
constexpr Duration kTrainDuration = 2ms;
constexpr double kMinBurstSize = kMinDatagramSize;
constexpr double kMaxBurstSize = 128 << 10;
constexpr double kMaxFirstLoadSize = 4 << 10;
constexpr double kMaxFinalLoadSize = 1 << 20;

// The pace of a load as a multiple of the required rate, and the same with `has_lost_load`.
constexpr double kPaceFactor = 8;
constexpr double kLossyPaceFactor = 2;
// Of the bytes of a load that arrive.
constexpr double kMinShareAtFullPace = 0.75;
constexpr Duration kPacingInterval = 250us;
// The next load, of twice the size, adds about twice this delay to the packets behind it.
constexpr Duration kMaxLoadDelay = 750us;

// The pause after a failed round is its duration, or kMinPause, times the count of failures.
constexpr Duration kMinPause = 2ms;
constexpr Duration kMaxPause = 200ms;
// On a narrow path, the padding takes this share of the measured rate, but pauses at most this
// long. Several paths may prove their capacity over one link.
constexpr double kNarrowPaddingShare = 1.0 / 64;
constexpr Duration kMaxNarrowPause = 1s;

// How much later than an answer is due a request is repeated.
constexpr Duration kMaxRequestDelay = 20ms;

// A stall lengthens a train as often as it shortens one, so a success outweighs a failure.
constexpr int kSuccessScore = 2;
constexpr int kProofScore = 4;
constexpr int kMinScore = -8;
constexpr int kNarrowFailureCount = 4;

// Precedes the ID of every round, so a parallel peer records nothing.
constexpr int64_t kNoRound = INT64_MIN;

double compute_size(double bytes_per_s, Duration duration, double max_size) {
  return std::clamp<double>(bytes_per_s * (duration / 1.0s), kMinBurstSize, max_size);
}

double compute_bytes_per_s(uint64_t byte_count, Duration duration) {
  return static_cast<double>(byte_count) /
         std::chrono::duration<double>(std::max<Duration>(duration, 1us)).count();
}

bool is_after(uint32_t number, uint32_t other) { return static_cast<int32_t>(number - other) > 0; }

}  // namespace

double CapacityProver::get_required_bytes_per_s(double shared_bytes_per_s) const {
  const double own_bytes_per_s =
      demand_bytes_per_s_ + static_cast<double>(tunnel_.path.get_bytes_per_s());
  return std::min(std::max(own_bytes_per_s, shared_bytes_per_s), kMaxBytesPerS);
}

bool CapacityProver::is_proven(double shared_bytes_per_s, Time now) const {
  const double required = get_required_bytes_per_s(shared_bytes_per_s);
  return required <= kMinBytesPerS ||
         (shared_bytes_per_s == 0 && demand_bytes_per_s_ < kMinDemandShare * required) ||
         (now < proof_expiry_ && required <= proven_bytes_per_s_);
}

std::optional<double> CapacityProver::find_unproven_demand(Time now) const {
  std::optional<double> lowest;
  for (const auto& [endpoint_id, demand] : demands_) {
    if (const double shared = demand.shared_bytes_per_s; !is_proven(shared, now)) {
      lowest = std::min(shared, lowest.value_or(shared));
    }
  }
  return lowest;
}

CapacityVerdict CapacityProver::add_demand(const CapacityQuery& query, Time now,
                                           std::span<const Address> parallel_peers) {
  parallel_peers_.assign(parallel_peers.begin(), parallel_peers.end());
  const Demand demand{std::min(static_cast<double>(query.bytes_per_s), kMaxBytesPerS),
                      static_cast<double>(query.shared_bytes_per_s), now + kDemandLifetime};
  demand_bytes_per_s_ +=
      demand.bytes_per_s - std::exchange(demands_[query.endpoint_id], demand).bytes_per_s;
  next_expiry_ = std::min(next_expiry_, demand.expiry);
  if (is_proven(demand.shared_bytes_per_s, now)) {
    // The source compares the proven rate with its margin.
    const bool has_proof = now < proof_expiry_;
    return {CapacityVerdict::State::kProven, 0,
            static_cast<uint64_t>(has_proof ? proven_bytes_per_s_ : 0)};
  }
  const double required = get_required_bytes_per_s(demand.shared_bytes_per_s);
  if (attempt_.failure_count < kNarrowFailureCount) {
    return {};
  }
  return {CapacityVerdict::State::kNarrow, static_cast<uint64_t>(required),
          static_cast<uint64_t>(attempt_.measured_bytes_per_s),
          static_cast<uint64_t>(attempt_.max_train_bytes_per_s)};
}

Time CapacityProver::send_probes(Time now) {
  if (now >= next_expiry_) {
    std::erase_if(demands_, [&](const auto& entry) {
      const bool is_expired = now >= entry.second.expiry;
      demand_bytes_per_s_ -= is_expired ? entry.second.bytes_per_s : 0;
      return is_expired;
    });
    next_expiry_ = now + kDemandLifetime / 4;
    if (demands_.empty()) {
      next_expiry_ = kNever;
      attempt_ = {};
    }
  }
  if (demands_.empty() || !tunnel_.has_confirmed_session()) {
    return next_expiry_;
  }
  if (now >= attempt_.next_send_time) {
    if (!attempt_.round.has_value()) {
      const std::optional<double> shared_bytes_per_s = find_unproven_demand(now);
      if (!shared_bytes_per_s.has_value()) {
        return next_expiry_;
      }
      start_round(get_required_bytes_per_s(*shared_bytes_per_s), now);
    }
    if (attempt_.round->train_bytes == 0) {
      send_load(now);
    } else {
      request_report(now);
    }
  }
  if (attempt_.round.has_value() && attempt_.round->train_bytes != 0 && !attempt_.has_lost_load) {
    Round& round = *attempt_.round;
    if (now == round.load_end_time) {
      return now + 1us;
    }
    round.next_poll_time = std::min(round.next_poll_time, now);
  }
  return std::min(next_expiry_, attempt_.next_send_time);
}

void CapacityProver::start_round(double total_bytes_per_s, Time now) {
  std::vector<Tunnel*> parallel_tunnels;
  for (const Address peer : parallel_peers_) {
    if (Tunnel& tunnel = outbox_.get_tunnel(peer); tunnel.has_confirmed_session()) {
      parallel_tunnels.push_back(&tunnel);
    }
  }
  const double required = std::clamp(
      get_required_bytes_per_s(0),
      total_bytes_per_s / static_cast<double>(parallel_tunnels.size() + 1), total_bytes_per_s);
  attempt_.round = Round{now, required, total_bytes_per_s / required, std::move(parallel_tunnels)};
  attempt_.next_send_time = now;
  attempt_.load_size =
      std::clamp(attempt_.load_size, compute_size(required, kFirstLoadDuration, kMaxFirstLoadSize),
                 compute_size(required, kFinalLoadDuration, kMaxFinalLoadSize));
  // A send of its own, because a shaper may release all datagrams of one send together.
  outbox_.send_probe(tunnel_, {now.count(), 0, kCapacityLoad}, 0);
}

uint64_t CapacityProver::send_padding(PeerProbe::Type type, double byte_count) {
  const Round& round = *attempt_.round;
  // Equal parts, because a fair queue lets a smaller one end before this path's.
  double remaining_bytes = byte_count * (round.total_factor - 1);
  for (Tunnel* tunnel : round.parallel_tunnels) {
    if (remaining_bytes >= 1 && tunnel->has_confirmed_session()) {
      remaining_bytes -= static_cast<double>(send_datagrams(*tunnel, {kNoRound, 0, kCapacityLoad},
                                                            std::min(remaining_bytes, byte_count)));
    }
  }
  return send_datagrams(tunnel_, {round.start_time.count(), 0, type}, byte_count);
}

uint64_t CapacityProver::send_datagrams(Tunnel& tunnel, PeerProbe probe, double byte_count) {
  const auto max_size = static_cast<double>(tunnel.path.get_mtu_search().get_datagram_size());
  const auto count = static_cast<uint32_t>(std::max(std::round(byte_count / max_size), 1.0));
  probe.datagram_size = static_cast<uint32_t>(std::min(std::ceil(byte_count / count), max_size));
  outbox_.send_probe(tunnel, probe, probe.datagram_size, count);
  return uint64_t{count} * probe.datagram_size;
}

void CapacityProver::send_load(Time now) {
  Round& round = *attempt_.round;
  const double pace =
      round.required_bytes_per_s * (attempt_.has_lost_load ? kLossyPaceFactor : kPaceFactor);
  const auto count_remaining_bytes = [&] {
    return attempt_.load_size - static_cast<double>(round.load_bytes);
  };
  // A thread that has stalled catches up, or it would never load the path.
  const Duration interval = kPacingInterval + (now - attempt_.next_send_time);
  const uint64_t byte_count =
      send_padding(kCapacityLoad, std::clamp(count_remaining_bytes(), kMinBurstSize,
                                             compute_size(pace, interval, kMaxBurstSize)));
  round.load_bytes += byte_count;
  if (count_remaining_bytes() >= kMinBurstSize / 2) {
    attempt_.next_send_time =
        now +
        std::max(std::chrono::duration_cast<Duration>(1.0s * byte_count / pace), kPacingInterval);
    return;
  }
  round.load_end_time = now;
  round.train_bytes =
      send_padding(kCapacityTrain, compute_size(round.required_bytes_per_s, kTrainDuration,
                                                std::min(attempt_.load_size, kMaxBurstSize)));
  request_report(now);
}

// The first request may overtake the padding, so the second follows without a round trip.
void CapacityProver::request_report(Time now) {
  Round& round = *attempt_.round;
  const uint32_t index = round.request_count++;
  outbox_.send_probe(tunnel_, {round.start_time.count(), index, kCapacityRequest}, 0);
  const RttEstimator& rtt = tunnel_.path.get_rtt();
  attempt_.next_send_time =
      now + (index == 0 ? Duration{} : rtt.get_smoothed()) +
      std::min<Duration>(round.request_count * rtt.get_ack_margin(), kMaxRequestDelay);
}

void CapacityProver::handle_probe(const DatagramSummary& datagram, Time now) {
  const PeerProbe& probe = *datagram.probe;
  if (probe.type == kCapacityRequest) {
    send_report(probe);
  } else if (probe.type != kCapacityReport) {
    // By `now`, all padding that has waited for this thread would seem to have arrived at once.
    record_arrival(probe, {datagram.header.number, datagram.arrival_time});
  } else if (attempt_.round.has_value() && attempt_.round->request_count > 0 &&
             attempt_.round->start_time.count() == probe.sent_at_ns) {
    const Round round = *attempt_.round;
    const auto report = ByteReader(datagram.probe_payload).read_object<CapacityReport>();
    if (probe.datagram_size > 0 ||
        uint64_t{report.load_bytes} + report.train_bytes == round.load_bytes + round.train_bytes) {
      attempt_.round.reset();
      judge_round(round, report, now);
    }
  }
}

void CapacityProver::judge_round(const Round& round, const CapacityReport& report, Time now) {
  const double required = round.required_bytes_per_s;
  const Duration load_duration = report.load_duration_us * 1us;
  const Duration train_duration = report.train_duration_us * 1us;
  const Duration send_duration = round.load_end_time - round.start_time;
  const Duration load_delay = load_duration - send_duration;
  const double load_rate =
      compute_bytes_per_s(report.load_bytes, std::max(load_duration, send_duration));
  const double train_rate = compute_bytes_per_s(report.train_bytes, train_duration);
  const double arrived_share = report.load_bytes / static_cast<double>(round.load_bytes);
  const bool has_arrived = arrived_share * kLossyPaceFactor >= 1;
  const double round_rate = compute_bytes_per_s(uint64_t{report.load_bytes} + report.train_bytes,
                                                load_delay + train_duration);
  const bool is_delayed = load_delay > kMaxLoadDelay;
  // A stall of the sender also delays the load, and refills a token bucket for the train.
  const bool is_delayed_by_path =
      load_duration - (std::min(round.next_poll_time, now) - round.start_time) > kMaxLoadDelay;
  attempt_.train_bytes = attempt_.train_bytes * 3 / 4 + report.train_bytes;
  attempt_.train_duration = attempt_.train_duration * 3 / 4 + train_duration;
  if (report.train_bytes == round.train_bytes) {
    attempt_.max_train_bytes_per_s = std::max(attempt_.max_train_bytes_per_s, train_rate);
  }
  // Jitter may hide the duration of one train.
  const double mean_train_rate = compute_bytes_per_s(attempt_.train_bytes, attempt_.train_duration);
  // Otherwise a stall or other traffic has caused any delay.
  const bool shows_bottleneck = mean_train_rate < kPaceFactor * required;
  // A full queue drops a train as a policer does, but only the queue delays the load.
  const bool is_train_fast =
      2 * uint64_t{report.train_bytes} > round.train_bytes || (is_delayed && report.train_bytes > 0)
          ? train_rate >= required
          : is_delayed && load_rate >= required;
  // The required rate varies, and must not cost a further round.
  const bool is_final_load = kProofMargin * attempt_.load_size >=
                             compute_size(required, kFinalLoadDuration, kMaxFinalLoadSize);
  // A final load that has passed without a delay is a proof by itself.
  const bool needs_train = is_delayed || (attempt_.has_lost_load && !is_final_load);

  attempt_.next_send_time = now;
  if (arrived_share < kMinShareAtFullPace && !std::exchange(attempt_.has_lost_load, true)) {
    return;
  }
  if (has_arrived && shows_bottleneck && needs_train && is_train_fast && round_rate >= required &&
      2 * mean_train_rate >= required) {
    if (!is_delayed_by_path && !attempt_.has_lost_load) {
      attempt_.load_size *= 2;
      return;
    }
    attempt_.score += kSuccessScore;
    if (attempt_.score >= kProofScore) {
      // `round_rate` omits the load's own duration, and so can exceed the bottleneck's rate.
      record_proof(round.total_factor * std::clamp(std::min(round_rate, mean_train_rate), required,
                                                   kProofMargin * required),
                   now);
    }
  } else if (has_arrived && (!is_delayed || (!shows_bottleneck && round_rate >= 2 * required))) {
    if (is_final_load) {
      record_proof(round.total_factor * kProofMargin * required, now);
    }
    attempt_.load_size *= 2;
    attempt_.failure_count = 0;
  } else {
    attempt_.score = std::max(attempt_.score - 1, kMinScore);
    ++attempt_.failure_count;
    attempt_.next_send_time += std::min(
        attempt_.failure_count * std::max(load_duration + train_duration, kMinPause), kMaxPause);
    // While a train has been fast enough, the failures may be noise, and need prompt retries.
    if (attempt_.failure_count >= kNarrowFailureCount && attempt_.max_train_bytes_per_s > 0 &&
        attempt_.max_train_bytes_per_s < required) {
      const auto pause = std::chrono::duration_cast<Duration>(
          1.0s * (round.load_bytes + round.train_bytes) /
          (kNarrowPaddingShare * attempt_.max_train_bytes_per_s));
      attempt_.next_send_time =
          std::max(attempt_.next_send_time, now + std::min(pause, kMaxNarrowPause));
    }
    attempt_.measured_bytes_per_s =
        round.total_factor * (report.train_bytes > 0 && train_rate < required
                                  ? train_rate
                                  : std::min(load_rate, required));
  }
}

void CapacityProver::record_proof(double bytes_per_s, Time now) {
  proven_bytes_per_s_ = bytes_per_s;
  proof_expiry_ = now + kProofLifetime;
  // A shared rate includes the traffic of other paths.
  tunnel_.path.expect_rate(std::min(bytes_per_s, kProofMargin * get_required_bytes_per_s(0)));
  attempt_.score = attempt_.failure_count = 0;
}

void CapacityProver::record_arrival(const PeerProbe& probe, Arrival arrival) {
  if (probe.sent_at_ns != received_.id) {
    // A late datagram of an earlier round. A peer that has restarted may look the same, so
    // send_report() clears the round.
    if (probe.sent_at_ns < received_.id) {
      return;
    }
    received_ = {probe.sent_at_ns, arrival, arrival, arrival};
  }
  const bool is_load = probe.type == kCapacityLoad;
  (is_load ? received_.load_bytes : received_.train_bytes) += probe.datagram_size;
  if (is_after(received_.first.number, arrival.number)) {
    received_.first = arrival;
  }
  if (Arrival& end = is_load ? received_.load_end : received_.train_end;
      is_after(arrival.number, end.number)) {
    end = arrival;
  }
}

void CapacityProver::send_report(const PeerProbe& request) {
  if (received_.id != request.sent_at_ns) {
    received_ = {};
  }
  const auto measure_us = [](const Arrival& begin, const Arrival& end) {
    return static_cast<uint32_t>(std::clamp<int64_t>((end.time - begin.time) / 1us, 0, UINT32_MAX));
  };
  const CapacityReport report{received_.load_bytes, measure_us(received_.first, received_.load_end),
                              received_.train_bytes,
                              measure_us(received_.load_end, received_.train_end)};
  outbox_.send_probe(tunnel_, {request.sent_at_ns, request.datagram_size, kCapacityReport}, 0, 1,
                     view_object(report));
}

}  // namespace zinnia
