#include "link/path_experiment.h"

#include <algorithm>
#include <deque>
#include <random>
#include <ranges>
#include <vector>

#include "link/test_stream.h"

namespace zinnia {
namespace {

constexpr Duration kExperimentStep = 200us;
constexpr Duration kWarmUpDuration = 2s;
// Bounds the memory of an overloaded stream. Its later records keep their scheduled times.
constexpr uint64_t kMaxUndeliveredBytes = uint64_t{64} << 20;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

double compute_quantile(std::vector<float>& values, double share) {
  if (values.empty()) {
    return std::numeric_limits<double>::infinity();
  }
  const auto quantile =
      values.begin() + static_cast<ptrdiff_t>(static_cast<double>(values.size() - 1) * share);
  std::ranges::nth_element(values, quantile);
  return *quantile;
}

class PathExperiment {
 public:
  explicit PathExperiment(const PathConditions& conditions)
      : conditions_(conditions),
        network_(2 + 2 * conditions.neighbor_count),
        random_(conditions.seed + 1000) {
    network_.random.seed(conditions.seed);
    network_.set_rtt(conditions.rtt);
    for (TestNetwork::Direction& direction : network_.directions) {
      direction.bytes_per_s = conditions.link_bits_per_s / 8;
      direction.queue_limit = conditions.queue_limit;
      direction.is_policer = conditions.is_policer;
    }
    for (int index = 0; index <= conditions.neighbor_count; ++index) {
      const bool is_yielding = index > 0 && conditions.are_neighbors_yielding;
      sources_.emplace_back(network_, 2 * index,
                            is_yielding ? TrafficClass::kSnapshot : TrafficClass::kPackets);
    }
    sources_.front().stream.get_sender().set_committed_rate(
        static_cast<uint64_t>(conditions.committed_bits_per_s / 8));
  }

  PathResults measure_streams() {
    network_.run_for(100ms + 4 * conditions_.rtt);
    set_rate(sources_.front(), conditions_.bits_per_s * conditions_.initial_share);
    run_for(kWarmUpDuration);
    for (Source& source : sources_) {
      set_rate(source, &source == &sources_.front() ? conditions_.bits_per_s
                                                    : conditions_.neighbor_bits_per_s);
    }
    for (Source& neighbor : sources_ | std::views::drop(1)) {
      neighbor.next_record_time += scale_duration(1s, draw_uniform(0, 1));
    }
    start_noise();
    run_for(conditions_.settling_duration);

    TestNetwork::Direction& link = network_.directions[0];
    TestStream& stream = sources_.front().stream;
    link.overflow_count = link.datagram_count = 0;
    queues_ms_.clear();
    stream.get_sender().take_retransmitted_bytes();
    for (Source& source : sources_) {
      source.stream.delays_ms.clear();
    }
    run_for(conditions_.duration);

    const auto count_bytes = [](const TestStream& counted) {
      return static_cast<double>(counted.delays_ms.size() * TestStream::kRecordSize);
    };
    const double duration_s = std::chrono::duration<double>(conditions_.duration).count();
    double total_bytes = 0;
    for (const Source& source : sources_) {
      total_bytes += count_bytes(source.stream);
    }
    return {
        .bits_per_s = 8 * count_bytes(stream) / duration_s,
        .median_delay_ms = compute_quantile(stream.delays_ms, 0.5),
        .p99_delay_ms = compute_quantile(stream.delays_ms, 0.99),
        .max_delay_ms = compute_quantile(stream.delays_ms, 1),
        .retransmitted_share = static_cast<double>(stream.get_sender().take_retransmitted_bytes()) /
                               count_bytes(stream),
        .total_bits_per_s = 8 * total_bytes / duration_s,
        .median_queue_ms = compute_quantile(queues_ms_, 0.5),
        .p99_queue_ms = compute_quantile(queues_ms_, 0.99),
        .overflow_share =
            static_cast<double>(link.overflow_count) / static_cast<double>(link.datagram_count)};
  }

 private:
  struct Source {
    Source(TestNetwork& network, size_t from, TrafficClass traffic_class)
        : stream(network, from, traffic_class) {
      stream.ack_delay = 500us;
    }

    TestStream stream;
    Duration record_interval{};
    Time next_record_time = kNever;
  };

  // Indexed by site, like TestNetwork::directions.
  struct SiteNoise {
    Duration drift{};
    Duration target_drift{};
    int remaining_loss_count = 0;
    Time next_stall_time{};
  };

  void set_rate(Source& source, double bits_per_s) const {
    source.record_interval = scale_duration(1s, 8 * TestStream::kRecordSize / bits_per_s);
    source.next_record_time = std::min(source.next_record_time, network_.now);
  }

  double draw_uniform(double low, double high) {
    return std::uniform_real_distribution<>(low, high)(random_);
  }

  void start_noise() {
    has_noise_ = true;
    for (TestNetwork::Direction& direction : network_.directions) {
      direction.jitter = conditions_.jitter;
      direction.is_ordered = conditions_.jitter == Duration{} && !conditions_.is_drift_reordering;
    }
    network_.filter = [this](size_t from, size_t /*to*/, Bytes /*datagram*/) {
      int& remaining_count = noises_[from % 2].remaining_loss_count;
      if (remaining_count == 0 &&
          draw_uniform(0, 1) < conditions_.loss_ratio / conditions_.loss_burst_length) {
        remaining_count = conditions_.loss_burst_length;
      }
      return std::exchange(remaining_count, std::max(remaining_count - 1, 0)) == 0;
    };
  }

  void apply_noise(size_t site) {
    SiteNoise& noise = noises_[site];
    if (scale_duration(conditions_.drift_interval, draw_uniform(0, 1)) < kExperimentStep) {
      noise.target_drift = scale_duration(conditions_.max_drift, draw_uniform(0, 1));
    }
    const Duration max_change = scale_duration(kExperimentStep, conditions_.max_drift_slope);
    noise.drift += std::clamp(noise.target_drift - noise.drift, -max_change, max_change);
    network_.directions[site].latency =
        conditions_.rtt / 2 + noise.drift +
        (site == 1 ? conditions_.added_delay : conditions_.added_forward_delay);
    const Duration max_stall =
        site == 0 ? conditions_.max_sender_stall : conditions_.max_receiver_stall;
    if (max_stall > Duration{} && network_.now >= noise.next_stall_time) {
      const Duration stall = scale_duration(max_stall, draw_uniform(0.1, 1));
      network_.pause_switch(site, stall);
      noise.next_stall_time =
          network_.now + stall + kExperimentStep +
          scale_duration(conditions_.mean_run_duration, std::exponential_distribution<>()(random_));
    }
  }

  void run_for(Duration duration) {
    for (const Time end = network_.now + duration; network_.now < end;) {
      for (Source& source : sources_) {
        for (; source.next_record_time <= network_.now &&
               source.stream.count_undelivered_bytes() < kMaxUndeliveredBytes;
             source.next_record_time += source.record_interval) {
          source.stream.queue_bytes(TestStream::kRecordSize, source.next_record_time);
        }
      }
      for (size_t site = 0; has_noise_ && site < noises_.size(); ++site) {
        apply_noise(site);
      }
      network_.run_for(kExperimentStep);
      const Duration queue = std::max(network_.directions[0].idle_time - network_.now, Duration{});
      queues_ms_.push_back(conditions_.is_policer ? 0 : static_cast<float>(queue / 1.0ms));
    }
  }

  PathConditions conditions_;
  TestNetwork network_;
  std::mt19937_64 random_;
  std::deque<Source> sources_;
  bool has_noise_ = false;
  std::array<SiteNoise, 2> noises_;
  std::vector<float> queues_ms_;
};

}  // namespace

PathResults run_path_experiment(const PathConditions& conditions) {
  return PathExperiment(conditions).measure_streams();
}

}  // namespace zinnia
