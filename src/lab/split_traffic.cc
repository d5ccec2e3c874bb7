#include "lab/split_traffic.h"

#include <algorithm>
#include <deque>
#include <fstream>
#include <set>
#include <thread>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "config/yaml_message.h"
#include "lab/console.h"
#include "lab/report.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "traffic/delay_analysis.h"
#include "traffic/engine.h"
#include "traffic/sequence.h"
#include "traffic/verdict.h"

namespace zinnia::lab {
namespace {

// The servers must be connected before the first flow opens.
constexpr Duration kConnectTime = 2s;
constexpr Duration kMaxStartDelay = 1h;
// The longest setup and traffic together.
constexpr Duration kMaxRunDuration = 25h;

absl::StatusOr<std::vector<proto::TenantTraffic>> load_tenants(
    const std::vector<std::string>& paths) {
  std::deque<proto::TenantTraffic> tenants;
  for (const std::string& path : paths) {
    ZINNIA_ASSIGN_OR_RETURN(const std::string text, read_yaml_file(path));
    ZINNIA_RETURN_IF_ERROR(
        parse_yaml_documents(text, path, [&] { return &tenants.emplace_back(); }).status());
  }
  return std::vector(tenants.begin(), tenants.end());
}

absl::Status run_phases(traffic::Engine& engine, const GeneratorOptions& options) {
  const auto sleep_until = [&](Time time) { return sleep_for(time - engine.get_time()); };
  const Time traffic_start = from_seconds(options.setup_s);
  const Duration idle_timeout = from_seconds(options.idle_timeout_s);
  ZINNIA_RETURN_IF_ERROR(engine.wait_until_connected(kConnectTime));
  if (!options.is_server) {
    ZINNIA_RETURN_IF_ERROR(sleep_until(kConnectTime));
    // The other side of some tenants may have failed, and the rest still get a verdict.
    if (const absl::Status status = engine.warm_up(idle_timeout); !status.ok()) {
      if (engine.get_progress().opened_flows == 0) {
        return status;
      }
      print_progress("continuing, although {}", std::string(status.message()));
    }
    print_progress("flows opened: {}", format_count(engine.get_progress().opened_flows));
  }
  if (engine.get_time() > traffic_start) {
    return absl::DeadlineExceededError(
        fmt::format("the setup took {:.1f} s, which exceeds --setup-s {}",
                    to_seconds(engine.get_time()), options.setup_s));
  }
  ZINNIA_RETURN_IF_ERROR(sleep_until(traffic_start));
  print_progress("sending for {} s", options.duration_s);
  engine.start_traffic();
  ZINNIA_RETURN_IF_ERROR(sleep_until(traffic_start + from_seconds(options.duration_s)));
  engine.stop_traffic();
  print_progress("probing every live flow from the server side");
  engine.wait_until_drained(idle_timeout);
  engine.probe_flows(idle_timeout);
  return is_interrupted() ? absl::CancelledError("interrupted") : absl::OkStatus();
}

// Rounds the send times down to milliseconds. They are most of a busy stream's results, which are
// copied between machines.
void merge_send_runs(proto::SenderRecord& sender) {
  constexpr uint32_t kIntervalsPerRun = 1ms / traffic::kRunInterval;
  const auto lengths = std::exchange(*sender.mutable_run_lengths(), {});
  const auto intervals = std::exchange(*sender.mutable_run_intervals(), {});
  for (int run = 0; run < intervals.size(); ++run) {
    const uint32_t interval = intervals[run] - intervals[run] % kIntervalsPerRun;
    if (sender.run_intervals().empty() || *sender.run_intervals().rbegin() != interval) {
      sender.add_run_intervals(interval);
      sender.add_run_lengths(0);
    }
    *sender.mutable_run_lengths()->rbegin() += lengths[run];
  }
}

// `option` names the window in the error.
absl::StatusOr<traffic::Window> make_window(const std::string& option, double begin_s,
                                            double end_s) {
  if (!(begin_s >= 0 && begin_s < end_s && end_s <= to_seconds(kMaxRunDuration))) {
    return absl::InvalidArgumentError(fmt::format("{} {} {}: expected 0 <= BEGIN < END <= {}",
                                                  option, begin_s, end_s, kMaxRunDuration / 1s));
  }
  return traffic::Window{from_seconds(begin_s), from_seconds(end_s)};
}

// Each stream needs exactly one sender record and one receiver record.
// Returns those that do not have exactly one sender and one receiver for each stream.
std::set<uint32_t> list_incomplete_tenants(const proto::TrafficResults& results) {
  using Stream = std::tuple<uint32_t, uint32_t, bool>;
  const auto list_streams = [](const auto& records) {
    std::multiset<Stream> streams;
    for (const auto& record : records) {
      streams.emplace(record.stream().tenant(), record.stream().path(), record.stream().reverse());
    }
    return streams;
  };
  const std::multiset<Stream> senders = list_streams(results.senders());
  const std::multiset<Stream> receivers = list_streams(results.receivers());
  std::set<uint32_t> tenants;
  for (const Stream& stream : senders) {
    if (senders.count(stream) != 1 || receivers.count(stream) != 1) {
      tenants.insert(std::get<0>(stream));
    }
  }
  return tenants;
}

}  // namespace

absl::Status run_generator(const GeneratorOptions& options) {
  ZINNIA_ASSIGN_OR_RETURN(auto tenants, load_tenants(options.traffic_paths));
  const double start_delay_s = options.start_time_s - to_seconds(read_unix_time());
  if (!(start_delay_s >= 0 && start_delay_s <= to_seconds(kMaxStartDelay))) {
    return absl::InvalidArgumentError(fmt::format(
        "--start-time must be within the next hour, but is {:.0f} s from now", start_delay_s));
  }
  const Time origin = read_clock() + from_seconds(start_delay_s);
  std::ofstream output(options.output_path, std::ios::binary);
  if (!output) {
    return absl::ErrnoToStatus(errno, "cannot write " + options.output_path);
  }
  print_progress("starting in {:.0f} s", start_delay_s);
  ZINNIA_RETURN_IF_ERROR(sleep_for(origin - read_clock()));
  ZINNIA_ASSIGN_OR_RETURN(
      const auto engine,
      traffic::Engine::create(std::move(tenants), {.seed = options.seed,
                                                   .run_clients = !options.is_server,
                                                   .run_servers = options.is_server,
                                                   .origin = origin}));
  const std::jthread interrupt_monitor([&engine](const std::stop_token& stop) {
    while (!stop.stop_requested() && sleep_for(50ms).ok()) {
    }
    engine->cancel_waits();
  });
  if (engine->get_progress().attachments == 0) {
    return absl::InvalidArgumentError("no path has an address for this --side");
  }
  ZINNIA_RETURN_IF_ERROR(run_phases(*engine, options));
  proto::TrafficResults results = engine->collect_results();
  std::ranges::for_each(*results.mutable_senders(), merge_send_runs);
  if (!results.SerializeToOstream(&output) || !output.flush()) {
    return absl::ErrnoToStatus(errno, "cannot write " + options.output_path);
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::TrafficResults> load_result_files(const std::vector<std::string>& paths,
                                                        bool is_partial) {
  proto::TrafficResults results;
  for (const std::string& path : paths) {
    std::ifstream input(path, std::ios::binary);
    proto::TrafficResults part;
    if (!input) {
      return absl::ErrnoToStatus(errno, "cannot read " + path);
    }
    if (!part.ParseFromIstream(&input) || part.version() != traffic::kResultsVersion ||
        part.senders().empty()) {
      return absl::InvalidArgumentError(
          fmt::format("{} is not an output of `zinnia-lab generate` in format version {}", path,
                      traffic::kResultsVersion));
    }
    results.MergeFrom(part);
  }
  const std::set<uint32_t> tenants = list_incomplete_tenants(results);
  if (tenants.empty()) {
    return results;
  }
  const auto remove_tenants = [&](auto& records) {
    records.erase(std::remove_if(records.begin(), records.end(),
                                 [&](const auto& record) {
                                   return tenants.contains(record.stream().tenant());
                                 }),
                  records.end());
  };
  remove_tenants(*results.mutable_senders());
  remove_tenants(*results.mutable_receivers());
  if (!is_partial || results.senders().empty()) {
    return absl::InvalidArgumentError(
        fmt::format("tenant {} needs one file from --side clients and one from --side servers",
                    *tenants.begin()));
  }
  print_progress("omitting tenants that lack a side: {}", fmt::join(tenants, ", "));
  return results;
}

proto::Report check_results(proto::TrafficResults results) {
  Observations observations;
  Time end{};
  for (const proto::SenderRecord& sender : results.senders()) {
    const proto::StreamId& stream = sender.stream();
    if (stream.path() == 0 && !stream.reverse()) {
      observations.workload.tenants.push_back(
          {.id = stream.tenant(),
           .slice = fmt::format("of tenant {}", stream.tenant()),
           .has_statistics = false});
    }
    for (const uint32_t interval : sender.run_intervals()) {
      end = std::max<Time>(end, (interval + int64_t{1}) * traffic::kRunInterval);
    }
  }
  observations.workload.traffic = std::move(results);
  observations.traffic_window = observations.measurement = {.end = end};
  proto::Report report = build_report(observations);
  // The files say nothing about the cluster, or about the time at which the setup ended.
  report.clear_load();
  return report;
}

absl::StatusOr<std::string> format_window_delays(const proto::TrafficResults& results,
                                                 const std::vector<NamedWindow>& windows,
                                                 const std::vector<TenantWindow>& tenant_windows) {
  std::optional<traffic::ExcessAnalysis> analysis;
  std::string table = fmt::format("{:<16} {:>9} {:>9} {:>9} {:>15} {:>15}\n", "window", "p50_ms",
                                  "p99_ms", "max_ms", "excess_p99_ms", "excess_max_ms");
  for (const auto& [name, begin_s, end_s] : windows) {
    ZINNIA_ASSIGN_OR_RETURN(const traffic::Window window,
                            make_window("--window " + name, begin_s, end_s));
    if (!analysis.has_value()) {
      analysis.emplace(results, traffic::Baseline{window});
    }
    const std::optional<traffic::ExcessDelay> excess = analysis->compute_excess_delay(window);
    if (!excess.has_value()) {
      return absl::InvalidArgumentError(fmt::format(
          "--window {} {} {}: no delivered packet was sent in that time", name, begin_s, end_s));
    }
    const traffic::DelaySummary delay = traffic::summarize_delay(results, {window});
    table += fmt::format("{:<16} {:>9.1f} {:>9.1f} {:>9.1f} {:>15.1f} {:>15.1f}\n", name,
                         delay.p50_us / 1e3, delay.p99_us / 1e3, delay.max_us / 1e3,
                         excess->worst_second_p99_us / 1e3, excess->max_us / 1e3);
  }
  if (!analysis.has_value() || tenant_windows.empty()) {
    return table;
  }
  table +=
      fmt::format("\n{:<6} {:>9} {:>9} {:>15}\n", "tenant", "begin_s", "end_s", "excess_max_ms");
  for (const auto& [tenant, begin_s, end_s] : tenant_windows) {
    const std::string option = fmt::format("--tenant-window {}", tenant);
    ZINNIA_ASSIGN_OR_RETURN(traffic::Window window, make_window(option, begin_s, end_s));
    window.tenants = {tenant};
    if (traffic::count_sent_packets(results, window) == 0) {
      return absl::InvalidArgumentError(
          fmt::format("{} {} {}: the tenant sent no packet in that time", option, begin_s, end_s));
    }
    table += fmt::format("{:<6} {:>9.3f} {:>9.3f} {:>15.1f}\n", tenant, begin_s, end_s,
                         analysis->compute_outage(window) / 1.0ms);
  }
  return table;
}

}  // namespace zinnia::lab
