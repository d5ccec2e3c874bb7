#include "lab/runner.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "lab/console.h"
#include "lab/html_report.h"
#include "lab/ownership_monitor.h"
#include "lab/proc_files.h"
#include "lab/report.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

// CPU times have a resolution of 10 ms.
constexpr Duration kMinSteadyTime = 2s;
// Excess delay needs the median of the traffic after a window.
constexpr Duration kBaselineTime = 500ms;

class Runner {
 public:
  Runner(Lab& lab, uint64_t seed)
      : lab_(lab),
        seed_(seed),
        workload_(lab, seed),
        progress_thread_([this](const std::stop_token& stop) { print_traffic_progress(stop); }) {}

  absl::StatusOr<Observations> run_phases() {
    const proto::Scenario& file = lab_.get_scenario().file;
    ZINNIA_RETURN_IF_ERROR(save_disks());
    ZINNIA_RETURN_IF_ERROR(lab_.create_slices());
    ZINNIA_RETURN_IF_ERROR(observe_slices());
    ZINNIA_ASSIGN_OR_RETURN(observations_.switches,
                            lab_.fetch_value([](ApiClient& api) { return api.list_switches(); }));
    print_progress("slices protected: {}", observations_.slices.slices_size());

    phase_ = Phase::kOpening;
    ZINNIA_RETURN_IF_ERROR(workload_.open_flows());
    print_progress("flows opened: {}", format_count(workload_.get_progress().initial_flows));
    phase_ = Phase::kTraffic;
    observations_.traffic_window.begin = workload_.get_time();
    workload_.start_traffic();
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(std::max(from_seconds(file.warmup_s()), kBaselineTime)));

    if (std::ranges::any_of(list_actions(file), [](const proto::Event* event) {
          return find_fault(*event) != nullptr;
        })) {
      ownership_monitor_.start_polling(lab_);
    }
    observations_.measurement.begin = workload_.get_time();
    ZINNIA_ASSIGN_OR_RETURN(observations_.events,
                            EventRunner(lab_, workload_, config_monitor_, seed_).run_events());
    ZINNIA_RETURN_IF_ERROR(measure_steady_state());

    phase_ = Phase::kProbing;
    print_progress("probing every live flow from the server side");
    ZINNIA_ASSIGN_OR_RETURN(observations_.workload, workload_.finish_traffic());
    phase_ = Phase::kIdle;
    ZINNIA_RETURN_IF_ERROR(wait_for_moves());
    ZINNIA_RETURN_IF_ERROR(observe_slices());
    observations_.config_change_count = config_monitor_.get_change_count();
    observations_.ownership_conflict_count = ownership_monitor_.get_conflict_count();
    ZINNIA_RETURN_IF_ERROR(lab_.get_cluster().check_processes());
    return std::move(observations_);
  }

 private:
  enum class Phase { kIdle, kOpening, kTraffic, kProbing };

  absl::Status save_disks() {
    const bool needs_old_disks =
        std::ranges::any_of(list_actions(lab_.get_scenario().file), [](const proto::Event* event) {
          return find_fault(*event) != nullptr && find_fault(*event)->old_disk();
        });
    for (const NodeSpec& node : lab_.get_cluster().get_nodes()) {
      if (needs_old_disks && node.kind == NodeSpec::Kind::kController) {
        ZINNIA_RETURN_IF_ERROR(lab_.get_cluster().save_disk(node.name));
      }
    }
    return absl::OkStatus();
  }

  absl::Status observe_slices() {
    ZINNIA_ASSIGN_OR_RETURN(observations_.slices,
                            lab_.fetch_value([](ApiClient& api) { return api.list_slices(); }));
    for (const proto::SliceView& slice : observations_.slices.slices()) {
      config_monitor_.observe_slice(slice);
    }
    return absl::OkStatus();
  }

  // Keeps the traffic running until every control window has passed, and then stops it.
  absl::Status measure_steady_state() {
    Windows& windows = observations_.windows;
    windows = plan_windows(observations_.events, observations_.measurement.begin);
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(windows.steady.back().begin - workload_.get_time()));
    Time end = std::max(
        workload_.get_time() + kMinSteadyTime,
        observations_.measurement.begin + from_seconds(lab_.get_scenario().file.duration_s()));
    for (const traffic::Window& control : windows.controls) {
      end = std::max(end, control.end + kBaselineTime);
    }
    print_progress("measuring the steady state for {:.0f} s",
                   to_seconds(end - workload_.get_time()));
    ZINNIA_RETURN_IF_ERROR(observe_slices());
    const CpuUsage before = read_cpu_usage();
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(end - workload_.get_time()));
    const CpuUsage after = read_cpu_usage();
    observations_.cpu = {after.delivered_count - before.delivered_count,
                         after.primary_seconds - before.primary_seconds,
                         after.total_seconds - before.total_seconds};
    if (observations_.events.placement_before) {
      ZINNIA_ASSIGN_OR_RETURN(observations_.placement_after, read_placement(lab_));
    }
    observations_.traffic_window.end = observations_.measurement.end = windows.steady.back().end =
        workload_.get_time();
    workload_.stop_traffic();
    return absl::OkStatus();
  }

  CpuUsage read_cpu_usage() {
    std::set<std::string> primaries;
    for (const proto::SliceView& slice : observations_.slices.slices()) {
      for (const proto::VSwitchView& vswitch : slice.vswitches()) {
        primaries.insert(vswitch.primary());
      }
    }
    CpuUsage usage{.delivered_count = workload_.get_progress().delivered};
    for (const NodeSpec& node : lab_.get_cluster().get_nodes()) {
      if (node.kind != NodeSpec::Kind::kController) {
        const double seconds = lab_.get_cluster().read_cpu_seconds(node.name);
        usage.total_seconds += seconds;
        usage.primary_seconds += primaries.contains(node.name) ? seconds : 0;
      }
    }
    return usage;
  }

  // Gives the moves that the controller started by itself time to finish.
  absl::Status wait_for_moves() {
    bool has_listed = false;
    const absl::Status status = lab_.wait_until([&]() -> absl::Status {
      ZINNIA_ASSIGN_OR_RETURN(observations_.moves, lab_.get_api().list_moves());
      has_listed = true;
      return std::ranges::all_of(observations_.moves.moves(),
                                 [](const proto::MoveView& move) { return is_finished(move); })
                 ? absl::OkStatus()
                 : absl::UnavailableError("a move is unfinished");
    });
    return has_listed && absl::IsDeadlineExceeded(status) ? absl::OkStatus() : status;
  }

  void print_traffic_progress(const std::stop_token& stop) {
    traffic::Progress previous;
    Time previous_time = read_clock();
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(50ms);
      const Time now = read_clock();
      if (now - previous_time < 1s) {
        continue;
      }
      const traffic::Progress progress = workload_.get_progress();
      const double max_delay_ms = 1e3 * to_seconds(workload_.take_max_delay());
      if (phase_ == Phase::kOpening) {
        print_progress("opened {} of {} flows", format_count(progress.opened_flows),
                       format_count(progress.initial_flows));
      } else if (phase_ == Phase::kTraffic) {
        print_progress("{} packets/s delivered, worst delay {:.1f} ms, {} duplicated, {} reordered",
                       format_count((progress.delivered - previous.delivered) /
                                    to_seconds(now - previous_time)),
                       max_delay_ms, progress.duplicated, progress.reordered);
      } else if (phase_ == Phase::kProbing &&
                 progress.probes_delivered != previous.probes_delivered) {
        print_progress("{} of {} probes delivered", format_count(progress.probes_delivered),
                       format_count(progress.probes_sent));
      }
      previous = progress;
      previous_time = now;
    }
  }

  Lab& lab_;
  const uint64_t seed_;
  Workload workload_;
  ConfigMonitor config_monitor_;
  OwnershipMonitor ownership_monitor_;
  Observations observations_;
  std::atomic<Phase> phase_ = Phase::kIdle;
  std::jthread progress_thread_;
};

absl::StatusOr<Observations> observe_scenario(const Scenario& scenario,
                                              const ClusterOptions& options, uint64_t seed) {
  print_progress("starting {} processes with seed {}; logs are in {}", scenario.nodes.size(), seed,
                 options.log_directory.string());
  ZINNIA_ASSIGN_OR_RETURN(const auto lab, Lab::start_lab(scenario, options));
  print_progress("the cluster is ready at {}",
                 fmt::join(lab->get_cluster().get_api_endpoints(), ","));
  return Runner(*lab, seed).run_phases();
}

}  // namespace

proto::Report run_scenario(const Scenario& scenario, const ClusterOptions& options, uint64_t seed,
                           std::string* html_report) {
  const std::vector<int> allowed_cpus = get_allowed_cpus();
  set_thread_cpus(scenario.shared_cpus);
  const absl::StatusOr<Observations> observations = observe_scenario(scenario, options, seed);
  set_thread_cpus(allowed_cpus);
  proto::Report report;
  if (observations.ok()) {
    report = build_report(*observations);
  } else {
    report.set_version(kReportVersion);
    report.set_invalid_reason(std::string(observations.status().message()));
  }
  if (html_report != nullptr) {
    *html_report = format_html_report(report, observations.ok() ? &*observations : nullptr);
  }
  return report;
}

}  // namespace zinnia::lab
