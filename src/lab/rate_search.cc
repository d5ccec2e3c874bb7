#include "lab/rate_search.h"

#include <cmath>

#include "lab/console.h"
#include "lab/field_error.h"
#include "lab/report.h"
#include "lab/wait.h"
#include "traffic/profile.h"

namespace zinnia::lab {
namespace {

constexpr uint32_t kDefaultTrialCount = 6;
constexpr uint32_t kMaxTrialCount = 32;
constexpr double kDefaultMaxP99Ms = 5;

Scenario make_trial(Scenario scenario, double rate) {
  const bool sets_packets = scenario.file.search().rate() == proto::RateSearch::RATE_PACKETS_PER_S;
  for (proto::Tenant& tenant : scenario.tenants) {
    const auto share = scenario.traffic_shares.find(tenant.slice().name());
    const double tenant_rate = share != scenario.traffic_shares.end() ? rate * share->second : rate;
    if (tenant.has_traffic() && sets_packets) {
      tenant.mutable_traffic()->set_packets_per_s(tenant_rate);
    } else if (tenant.has_traffic()) {
      tenant.mutable_traffic()->set_new_flows_per_s(tenant_rate);
    }
  }
  return scenario;
}

// Returns an empty string if the trial was lossless.
std::string describe_failure(const proto::Report& report, const proto::RateSearch& search) {
  const double max_p99_ms = search.max_p99_ms() == 0 ? kDefaultMaxP99Ms : search.max_p99_ms();
  const double p99_ms = report.steady().one_way_p99_us() / 1e3;
  if (!report.valid()) {
    return report.invalid_reason();
  }
  if (!has_passed(report)) {
    return report.violations(0);
  }
  if (report.packets().delivered() != report.packets().sent()) {
    return fmt::format("{} packets were not delivered",
                       format_count(report.packets().sent() - report.packets().delivered()));
  }
  if (report.has_steady() && !report.steady().has_one_way_p99_us()) {
    return "the delay did not return to its baseline";
  }
  return p99_ms < max_p99_ms
             ? ""
             : fmt::format("the one-way p99 is {:.1f} ms, not under {} ms", p99_ms, max_p99_ms);
}

bool has_violation_besides_loss(const proto::Report& report) {
  const proto::Report::Packets& packets = report.packets();
  return packets.duplicated() + packets.reordered() + packets.corrupted() + packets.cross_tenant() +
             packets.denied_delivered() + report.flows().mapping_changed() >
         0;
}

}  // namespace

absl::Status validate_rate_search(const Scenario& scenario) {
  if (!scenario.file.has_search()) {
    return absl::OkStatus();
  }
  const proto::RateSearch& search = scenario.file.search();
  if (search.rate() == proto::RateSearch::RATE_UNSPECIFIED) {
    return make_field_error("search", "rate is missing: expected packets_per_s or new_flows_per_s");
  }
  if (!(search.minimum() >= 1 && search.maximum() > search.minimum())) {
    return make_field_error("search", "minimum must be at least 1, and maximum must be above it");
  }
  if (search.trials() > kMaxTrialCount) {
    return make_field_error("search.trials", fmt::format("the limit is {} trials", kMaxTrialCount));
  }
  const Scenario highest = make_trial(scenario, search.maximum());
  for (const proto::Tenant& tenant : highest.tenants) {
    if (const absl::Status status = traffic::validate_profile(tenant.traffic()); !status.ok()) {
      return make_field_error("search.maximum", std::string(status.message()));
    }
  }
  return absl::OkStatus();
}

proto::Report search_rate(const Scenario& scenario,
                          const std::function<proto::Report(const Scenario&)>& run_trial) {
  const proto::RateSearch& search = scenario.file.search();
  const uint32_t trial_count = search.trials() == 0 ? kDefaultTrialCount : search.trials();
  proto::Report result;
  proto::Report::Search summary;
  double upper_rate = search.maximum();
  for (uint32_t trial = 1; trial <= trial_count; ++trial) {
    // The geometric mean gives the same relative precision over a wide range.
    const double rate = trial == 1
                            ? search.minimum()
                            : std::round(std::sqrt(summary.highest_lossless_rate() * upper_rate));
    const proto::Report report = run_trial(make_trial(scenario, rate));
    const std::string failure = describe_failure(report, search);
    print_progress("trial {} of {}, at {}/s: {}", trial, trial_count, format_count(rate),
                   failure.empty() ? "lossless" : failure);
    summary.set_trials(trial);
    summary.set_invalid_trials(summary.invalid_trials() + (report.valid() ? 0 : 1));
    if (failure.empty()) {
      result = report;
      summary.set_reported_trial(trial);
      summary.set_highest_lossless_rate(rate);
      continue;
    }
    upper_rate = rate;
    summary.set_lowest_failing_rate(rate);
    if (trial == 1 || has_violation_besides_loss(report) || is_interrupted()) {
      result = report;
      summary.set_reported_trial(trial);
      break;
    }
  }
  *result.mutable_search() = summary;
  return result;
}

}  // namespace zinnia::lab
