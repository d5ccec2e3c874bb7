#include "lab/runner.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "lab/baseline.h"
#include "lab/console.h"
#include "lab/fault_report.h"
#include "lab/html_report.h"
#include "lab/proc_files.h"
#include "lab/report.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/shard_names.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

// CPU times have a resolution of 10 ms.
constexpr Duration kMinSteadyTime = 2s;
// Excess delay needs the median of the traffic before the first event.
constexpr Duration kBaselineTime = 500ms;
// The longest wait after the last event for the delay and the protection to return.
constexpr Duration kRecoveryTimeout = 30s;

class Runner {
 public:
  Runner(Lab& lab, uint64_t seed)
      : lab_(lab),
        seed_(seed),
        workload_(lab, seed),
        progress_thread_([this](const std::stop_token& stop) { print_traffic_progress(stop); }) {}

  proto::Report run_and_report(std::string* delay_plot) {
    if (const absl::Status status = run_phases(); !status.ok()) {
      observations_.workload.traffic.MergeFrom(workload_.collect_partial_results());
      return build_aborted_report(status, observations_);
    }
    if (delay_plot != nullptr) {
      *delay_plot = format_delay_plot(observations_);
    }
    return build_report(observations_);
  }

 private:
  enum class Phase { kIdle, kOpening, kTraffic, kProbing };

  absl::Status run_phases() {
    const proto::Scenario& file = lab_.get_scenario().file;
    observations_.switch_rtt = from_seconds(file.topology().switch_rtt_ms() / 1e3);
    ZINNIA_RETURN_IF_ERROR(save_disks());
    const Time creation_start = workload_.get_time();
    ZINNIA_RETURN_IF_ERROR(lab_.create_slices());
    observations_.creation_duration = workload_.get_time() - creation_start;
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

    SliceMonitor slice_monitor(lab_, workload_, observations_.slices);
    observations_.measurement.begin = workload_.get_time();
    ZINNIA_ASSIGN_OR_RETURN(
        observations_.events,
        EventRunner(lab_, workload_, config_monitor_, slice_monitor, seed_).run_events());
    observations_.links = lab_.get_scenario().network.rules;
    observations_.initial_placements = workload_.get_initial_placements();
    if (lab_.get_scenario().measures_steady_state) {
      ZINNIA_RETURN_IF_ERROR(measure_steady_state(slice_monitor));
    }
    if (auto& before = observations_.events.placement_before;
        before || slice_monitor.get_history().get_max_shard_count() > 1) {
      ZINNIA_ASSIGN_OR_RETURN(observations_.placement_after, read_placement(lab_));
      before = before.value_or(observations_.placement_after);
    }
    observations_.traffic_window.end = observations_.measurement.end = workload_.get_time();
    workload_.stop_traffic();

    phase_ = Phase::kProbing;
    print_progress("probing every live flow from the server side");
    ZINNIA_ASSIGN_OR_RETURN(observations_.workload, workload_.finish_traffic());
    phase_ = Phase::kIdle;
    ZINNIA_RETURN_IF_ERROR(wait_for_moves());
    ZINNIA_RETURN_IF_ERROR(observe_slices());
    observations_.config_change_count = config_monitor_.get_change_count();
    observations_.replicas = slice_monitor.get_history();
    return lab_.get_cluster().check_processes();
  }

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

  // Keeps the traffic running until the delay and the protection have returned, and then until
  // every control window has passed.
  absl::Status measure_steady_state(const SliceMonitor& slice_monitor) {
    const Time deadline = workload_.get_time() + kRecoveryTimeout;
    // Reading the medians pauses the generator briefly, so the first plan assumes no backlog.
    traffic::Window window = plan_last_steady_window({});
    while (true) {
      ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(window.begin - workload_.get_time()));
      // Control windows behind a backlog are void, so the run does not wait for all of them.
      const Time end =
          recent_max_delay_.load() > kSettlingTime ? std::min(window.end, deadline) : window.end;
      ZINNIA_RETURN_IF_ERROR(
          measure_cpu_usage(std::max(end, workload_.get_time() + kMinSteadyTime)));
      window = plan_last_steady_window(workload_.collect_medians());
      observations_.replicas = slice_monitor.get_history();
      const Time now = workload_.get_time();
      // A backlog that outlasts the deadline voids the remaining control windows, and only grows.
      const Duration delay = recent_max_delay_.load();
      if (now > deadline && delay > kSettlingTime) {
        return absl::OkStatus();
      }
      // Behind a long backlog, the packets that were sent in `window` have yet to arrive.
      const bool has_recovered =
          window.begin + delay < now && has_protection_returned(observations_);
      if (has_recovered ? window.end <= now || window.begin > deadline : now > deadline) {
        return absl::OkStatus();
      }
    }
  }

  traffic::Window plan_last_steady_window(const proto::TrafficResults& delays) const {
    const Windows windows = plan_windows(observations_.events, observations_.measurement.begin,
                                         {delays, make_baseline(observations_)});
    traffic::Window window = windows.steady.back();
    window.end = std::max(
        window.begin + kMinSteadyTime,
        observations_.measurement.begin + from_seconds(lab_.get_scenario().file.duration_s()));
    for (const traffic::Window& control : windows.controls) {
      window.end = std::max(window.end, control.end);
    }
    return window;
  }

  absl::Status measure_cpu_usage(Time end) {
    print_progress("measuring the steady state for {:.0f} s",
                   to_seconds(end - workload_.get_time()));
    ZINNIA_RETURN_IF_ERROR(observe_slices());
    const CpuUsage before = read_cpu_usage();
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(end - workload_.get_time()));
    const CpuUsage after = read_cpu_usage();
    observations_.cpu = {after.delivered_count - before.delivered_count,
                         after.primary_seconds - before.primary_seconds,
                         after.total_seconds - before.total_seconds};
    return absl::OkStatus();
  }

  CpuUsage read_cpu_usage() {
    std::set<std::string> primaries;
    for (const proto::SliceView& slice : observations_.slices.slices()) {
      for (const proto::VSwitchView* shard : list_shard_views(slice)) {
        primaries.insert(shard->primary());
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
      recent_max_delay_ = workload_.take_max_delay();
      const double max_delay_ms = 1e3 * to_seconds(recent_max_delay_);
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
  Observations observations_;
  std::atomic<Phase> phase_ = Phase::kIdle;
  // Of the packets that arrived in the last second.
  std::atomic<Duration> recent_max_delay_{};
  std::jthread progress_thread_;
};

absl::StatusOr<proto::Report> run_in_new_lab(const Scenario& scenario,
                                             const ClusterOptions& options, uint64_t seed,
                                             std::string* delay_plot) {
  print_progress("starting {} processes with seed {}; logs are in {}", scenario.nodes.size(), seed,
                 options.log_directory.string());
  ZINNIA_ASSIGN_OR_RETURN(const auto lab, Lab::start_lab(scenario, options));
  print_progress("the cluster is ready at {}",
                 fmt::join(lab->get_cluster().get_api_endpoints(), ","));
  return Runner(*lab, seed).run_and_report(delay_plot);
}

}  // namespace

proto::Report run_scenario(const Scenario& scenario, const ClusterOptions& options, uint64_t seed,
                           std::string* delay_plot) {
  const std::vector<int> allowed_cpus = get_allowed_cpus();
  set_thread_cpus(scenario.shared_cpus);
  if (delay_plot != nullptr) {
    delay_plot->clear();
  }
  const absl::StatusOr<proto::Report> report = run_in_new_lab(scenario, options, seed, delay_plot);
  set_thread_cpus(allowed_cpus);
  return report.ok() ? *report : build_aborted_report(report.status(), {});
}

}  // namespace zinnia::lab
