// Design rule 3: a move loses no packet that would have arrived without it, given a path that is no
// narrower and an ingress queue with room for one round trip plus 3 ms.
#include "simulation/fault_injector.h"
#include "simulation/operator.h"
#include "simulation/random_run.h"
#include "simulation/simulation.h"
#include "simulation/workload.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kSetupStepDuration = 1s;
constexpr Duration kComparisonDuration = 4s;
constexpr Duration kPauseBeyondRoundTrip = 3ms;
constexpr int kControlRunCount = 2;

constexpr std::array kQueueNames = {"side 0", "side 1", "both sides together"};
using QueueSizes = std::array<uint64_t, kQueueNames.size()>;

QueueSizes build_queue_sizes(const std::function<uint64_t(size_t side)>& compute_size) {
  const uint64_t first = compute_size(0);
  const uint64_t second = compute_size(1);
  return {first, second, first + second};
}

// No path may become narrower, so the only narrow link lies between the gateways and all hosts.
Profile draw_comparison_profile(uint64_t seed) {
  Profile profile = draw_profile(seed);
  profile.slice_specs.resize(1);
  if (profile.wan_bytes_per_s != 0) {
    for (size_t index = 0; index < profile.switch_locations.size(); ++index) {
      profile.switch_locations[index].site = index < kGatewayCount ? 0 : 1;
    }
  }
  profile.lan_bytes_per_s = 0;
  profile.loss_probability = 0;
  profile.long_delay_probability = 0;
  profile.max_burst_packet_count = 300;
  profile.max_burst_interval = 100ms;
  profile.fault_kinds = {FaultKind::kBlockedEgress, FaultKind::kSlowReader};
  profile.max_concurrent_faults = 1;
  profile.fault_interval = 300ms;
  profile.max_fault_duration = 3s;
  profile.slow_reader_bytes_per_s = 1'000'000;
  // The traffic and the readers then ignore the moves.
  profile.targeted_fault_probability = 0;
  return profile;
}

// Every run of a seed has the same traffic and readers. `variant` selects the jitter.
class ComparisonRun : public Simulation {
 public:
  ComparisonRun(const RunOptions& options, const Profile& profile, int variant, bool has_moves)
      : Simulation(options, profile) {
    creator_.stop_requests();
    // `wan` sends only on flows that it has seen.
    while (environment.counters["packets.delivered"] == 0 && !environment.is_stopped()) {
      tenants.front().tenant.send_packets(0, 1);
      environment.run_for(kSetupStepDuration);
    }
    workload_.emplace(cluster, tenants.front().tenant, false);
    faults_.emplace(*this);
    environment.random = Random(options.seed + variant);
    Operator& requests = has_moves ? mover_.emplace(cluster, 1s) : creator_;
    environment.run_for(kComparisonDuration);
    requests.stop_requests();
    faults_->stop_faults();
    wait_for_end_of_faults();
    workload_->stop_traffic();
    finish_run();
  }

  // The ingress queues with which the run would have lost nothing.
  QueueSizes compute_required_queue_sizes() const {
    return build_queue_sizes([&](size_t side) {
      const Slice& slice = cluster.slices.front();
      uint64_t size = slice.gateways[side]->peak_queue_sizes[slice.get_attachment_id(side)];
      for (const Tenant::Packet& packet : tenants.front().tenant.get_packets(side)) {
        size += packet.is_overflow ? kRecordHeaderSize + packet.size : 0;
      }
      return size;
    });
  }

  // The most that `side` has sent within `duration`.
  uint64_t compute_max_arrivals(size_t side, Duration duration) const {
    const std::vector<Tenant::Packet>& packets = tenants.front().tenant.get_packets(side);
    uint64_t size = 0;
    uint64_t max_size = 0;
    for (auto first = packets.begin(); const Tenant::Packet& last : packets) {
      size += last.size;
      for (; first->sent_at < last.sent_at - duration; ++first) {
        size -= first->size;
      }
      max_size = std::max(max_size, size);
    }
    return max_size;
  }

 private:
  Operator creator_{cluster, 1ms};
  std::optional<Operator> mover_;
  std::optional<Workload> workload_;
  std::optional<FaultInjector> faults_;
};

Duration compute_max_rtt(const Profile& profile) {
  const auto [first, last] =
      std::ranges::minmax(profile.switch_locations, {}, &ProcessLocation::site);
  return (first.site != last.site ? 2 * profile.wan_delay : 0ms) + profile.jitter;
}

// The packets of both sides then compete for one link, in each of its directions.
bool has_shared_bottleneck(const Profile& profile) {
  return profile.wan_bytes_per_s != 0 &&
         profile.wan_bytes_per_s < 2 * profile.slice_specs.front().limits().bits_per_s() / 8 &&
         profile.switch_locations[0].site == profile.switch_locations[1].site;
}

void check_queue_growth(ComparisonRun& run, const QueueSizes& control_sizes) {
  Environment& environment = run.environment;
  const Profile& profile = environment.profile;
  const auto move_count = static_cast<int64_t>(environment.counters["moves.committed"]);
  const Duration pause = move_count * (compute_max_rtt(profile) + kPauseBeyondRoundTrip);
  const QueueSizes sizes = run.compute_required_queue_sizes();
  const QueueSizes rooms =
      build_queue_sizes([&](size_t side) { return run.compute_max_arrivals(side, pause); });
  // Jitter alone shifts a megabyte between competing sides, so only their sum has a definite size.
  const size_t first_index = has_shared_bottleneck(profile) ? sizes.size() - 1 : 0;
  for (size_t index = first_index; index < sizes.size(); ++index) {
    if (sizes[index] > control_sizes[index] + rooms[index]) {
      environment.report_violation(
          "P2.backlog_by_moves",
          "{} must queue {} bytes with {} moves and at most {} without, although only {} bytes "
          "arrive in {} us",
          kQueueNames[index], sizes[index], move_count, control_sizes[index], rooms[index],
          pause / 1us);
    }
  }
}

RunResult compare_runs(const RunOptions& options, Profile profile) {
  QueueSizes control_sizes{};
  // The bursts shrink until the runs without moves lose nothing.
  for (int variant = 0; variant < kControlRunCount;) {
    ComparisonRun control(options, profile, variant, false);
    if (control.count_lost_packets() > 0 && profile.max_burst_packet_count > 0) {
      profile.max_burst_packet_count = profile.max_burst_packet_count * 3 / 4;
      control_sizes = {};
      variant = 0;
    } else if (control.environment.get_violations().empty()) {
      std::ranges::transform(control_sizes, control.compute_required_queue_sizes(),
                             control_sizes.begin(), std::ranges::max);
      ++variant;
    } else {
      return collect_result(control.environment);
    }
  }
  ComparisonRun run(options, profile, kControlRunCount, true);
  ++run.environment.counters["comparisons"];
  if (run.count_lost_packets() > 0) {
    run.environment.report_violation("P2.loss_by_moves",
                                     "{} packets were lost with moves, and none without",
                                     run.count_lost_packets());
  }
  check_queue_growth(run, control_sizes);
  return collect_result(run.environment);
}

}  // namespace

RunResult compare_with_and_without_moves(const RunOptions& options) {
  Profile profile = draw_comparison_profile(options.seed);
  RunResult result = compare_runs(options, profile);
  const auto& attachments = profile.slice_specs.front().attachments();
  if (result.violations.empty() && has_shared_bottleneck(profile) &&
      attachments[0].gateway() != attachments[1].gateway()) {
    // With a narrow link for each gateway, no other sender fills the time that a move leaves idle.
    profile.switch_locations[1].site = 2;
    const RunResult separate = compare_runs(options, profile);
    result.violations = separate.violations;
    result.digest ^= separate.digest;
    add_counters(separate.counters, result.counters);
  }
  return result;
}

}  // namespace zinnia::simulation
