// Goodput and delay of a stream over long, noisy and full links, in virtual time. Only the counters
// are results, and they do not depend on the machine. A name ends with the seed.

#include <benchmark/benchmark.h>

#include <string>
#include <utility>
#include <vector>

#include "link/path_experiment.h"

namespace zinnia {
namespace {

// Backlogged senders on a link, after the first seconds.
PathConditions create_full_link(Duration rtt, double link_bits_per_s, int sender_count) {
  const double bits_per_s = 1.5 * link_bits_per_s / sender_count;
  return {.rtt = rtt,
          .link_bits_per_s = link_bits_per_s,
          .bits_per_s = bits_per_s,
          .neighbor_count = sender_count - 1,
          .neighbor_bits_per_s = bits_per_s,
          .settling_duration = 4s};
}

std::vector<std::pair<std::string, PathConditions>> list_cases() {
  std::vector<std::pair<std::string, PathConditions>> cases{
      {"noise/none", {}},
      {"noise/loss_0.3%", {.loss_ratio = 0.003}},
      {"noise/loss_1%", {.loss_ratio = 0.01}},
      {"noise/loss_3%", {.loss_ratio = 0.03}},
      {"noise/loss_1%_150ms", {.rtt = 150ms, .bits_per_s = 90e6, .loss_ratio = 0.01}},
      {"noise/loss_2%_150ms_jitter",
       {.rtt = 150ms, .bits_per_s = 90e6, .loss_ratio = 0.02, .jitter = 3ms}},
      {"noise/loss_bursts_7_150ms_jitter",
       {.rtt = 150ms,
        .bits_per_s = 90e6,
        .loss_ratio = 0.02,
        .loss_burst_length = 7,
        .jitter = 3ms,
        .duration = 30s}},
      {"noise/loss_bursts_16", {.loss_ratio = 0.01, .loss_burst_length = 16}},
      {"noise/loss_bursts_44", {.loss_ratio = 0.01, .loss_burst_length = 44}},
      {"noise/loss_bursts_44_slow",
       {.bits_per_s = 60e6, .loss_ratio = 0.01, .loss_burst_length = 44}},
      {"noise/sender_stalls", {.loss_ratio = 0.003, .max_sender_stall = 50ms}},
      {"noise/sender_stalls_short_runs",
       {.loss_ratio = 0.003, .max_sender_stall = 50ms, .mean_run_duration = 4ms}},
      {"noise/receiver_stalls_short_runs",
       {.loss_ratio = 0.003, .max_receiver_stall = 50ms, .mean_run_duration = 4ms}},
      {"noise/drift_20ms", {.loss_ratio = 0.003, .max_drift = 20ms}},
      {"noise/drift_20ms_loss_3%", {.loss_ratio = 0.03, .max_drift = 20ms}},
      {"noise/drift_50ms", {.loss_ratio = 0.003, .max_drift = 50ms}},
      {"noise/drift_50ms_rare", {.loss_ratio = 0.003, .max_drift = 50ms, .drift_interval = 1s}},
      {"noise/drift_30ms_smooth",
       {.loss_ratio = 0.003, .max_drift = 30ms, .drift_interval = 500ms, .max_drift_slope = 0.05}},
      {"noise/drift_20ms_short_path", {.rtt = 4ms, .loss_ratio = 0.003, .max_drift = 20ms}},
      {"noise/drift_40ms_long_path", {.rtt = 150ms, .loss_ratio = 0.003, .max_drift = 40ms}},
      {"noise/longer_route_30ms", {.added_delay = 30ms}},
      {"noise/longer_route_and_drift",
       {.loss_ratio = 0.003, .max_drift = 30ms, .drift_interval = 100ms, .added_delay = 40ms}},
      {"noise/longer_route_100ms", {.loss_ratio = 0.003, .added_forward_delay = 100ms}},
      {"noise/longer_return_route_and_steps",
       {.loss_ratio = 0.003,
        .max_drift = 25ms,
        .drift_interval = 100ms,
        .added_delay = 45ms,
        .is_drift_reordering = true}},
      {"noise/drift_50ms_fast",
       {.loss_ratio = 0.003, .max_drift = 50ms, .drift_interval = 300ms, .max_drift_slope = 0.5}},
      {"noise/reordering_10ms", {.jitter = 10ms}},
      {"noise/reordering_20ms", {.jitter = 20ms}},
      {"rise/120ms", {.rtt = 120ms, .bits_per_s = 504e6, .initial_share = 0.07, .duration = 5s}},
      {"rise/150ms_lossy",
       {.rtt = 150ms,
        .bits_per_s = 504e6,
        .initial_share = 0.07,
        .loss_ratio = 0.01,
        .duration = 5s}},
      {"rise/150ms_full",
       {.rtt = 150ms,
        .link_bits_per_s = 400e6,
        .bits_per_s = 600e6,
        .initial_share = 0.05,
        .duration = 5s}},
  };
  for (const int neighbor_count : {1, 3, 20}) {
    cases.emplace_back("committed/" + std::to_string(neighbor_count) + "_neighbors",
                       PathConditions{.rtt = 10ms,
                                      .link_bits_per_s = 100e6,
                                      .bits_per_s = 65e6,
                                      .committed_bits_per_s = 70e6 * 9 / 8,
                                      .neighbor_count = neighbor_count,
                                      .neighbor_bits_per_s = 120e6 / neighbor_count});
    auto [name, conditions] = cases.back();
    conditions.are_neighbors_yielding = true;
    cases.emplace_back(name + "_yielding", conditions);
  }
  for (const auto& [rtt, link_bits_per_s] :
       {std::pair{10ms, 100e6}, std::pair{40ms, 300e6}, std::pair{150ms, 300e6}}) {
    const std::string prefix = "full/" + std::to_string(rtt.count()) + "ms_";
    for (const int sender_count : {1, 4, 20}) {
      cases.emplace_back(prefix + std::to_string(sender_count) + "_senders",
                         create_full_link(rtt, link_bits_per_s, sender_count));
    }
    PathConditions conditions = create_full_link(rtt, link_bits_per_s, 4);
    conditions.queue_limit = 500ms;
    cases.emplace_back(prefix + "deep_queue", conditions);
    conditions.max_drift = 20ms;
    cases.emplace_back(prefix + "deep_queue_drift", conditions);
    conditions = create_full_link(rtt, link_bits_per_s, 2);
    conditions.queue_limit = 5ms;
    cases.emplace_back(prefix + "short_queue", conditions);
    conditions.is_policer = true;
    cases.emplace_back(prefix + "policer", conditions);
  }
  return cases;
}

void measure_path(benchmark::State& state, PathConditions conditions) {
  conditions.seed = state.range(0);
  for ([[maybe_unused]] const auto iteration : state) {
    const PathResults results = run_path_experiment(conditions);
    state.counters = {{"mbit_per_s", results.bits_per_s / 1e6},
                      {"p50_ms", results.median_delay_ms},
                      {"p99_ms", results.p99_delay_ms},
                      {"max_ms", results.max_delay_ms},
                      {"resent_%", 100 * results.retransmitted_share},
                      {"link_mbit_per_s", results.total_bits_per_s / 1e6},
                      {"queue_p50_ms", results.median_queue_ms},
                      {"queue_p99_ms", results.p99_queue_ms},
                      {"overflow_%", 100 * results.overflow_share}};
  }
}

}  // namespace
}  // namespace zinnia

int main(int argument_count, char** arguments) {
  benchmark::Initialize(&argument_count, arguments);
  for (const auto& [name, conditions] : zinnia::list_cases()) {
    benchmark::RegisterBenchmark(name.c_str(), zinnia::measure_path, conditions)
        ->DenseRange(1, 3)
        ->Iterations(1);
  }
  benchmark::RunSpecifiedBenchmarks();
}
