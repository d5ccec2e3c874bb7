#include "cli/rollout/process_monitor.h"

#include <future>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace zinnia::cli {
namespace {

// Exceeds the time for which a status request waits for a quorum.
constexpr Duration kRequestTimeout = 3s;
constexpr uint64_t kEventPageSize = 10'000;

}  // namespace

ProcessMonitor::ProcessMonitor(const ApiClientOptions& options) {
  for (const std::string& address : options.endpoints) {
    endpoints_.emplace_back(ApiClientOptions{.endpoints = {address},
                                             .request_timeout = kRequestTimeout,
                                             .retry_timeout = {},
                                             .tls = options.tls});
  }
}

absl::StatusOr<ProcessMonitor::Answer> ProcessMonitor::query_endpoint(Endpoint& endpoint) {
  const absl::StatusOr<proto::ClusterStatus> status = endpoint.client.get_status();
  if (!status.ok() || !status->quorum()) {
    return absl::UnavailableError("the endpoint has no quorum");
  }
  ControllerProcess process{
      status->incarnation(),
      read_clock() - std::chrono::duration_cast<Duration>(status->uptime_s() * 1.0s)};
  absl::StatusOr<proto::EventList> events = endpoint.client.list_events(
      endpoint.cursor, endpoint.cursor.empty() ? 1 : kEventPageSize, false);
  if (!events.ok()) {
    return events.status();
  }
  return Answer{status->controller(), std::move(process), *std::move(events)};
}

void ProcessMonitor::record_answer(const Answer& answer, Endpoint& endpoint) {
  serving_controllers_.insert(answer.controller);
  const bool is_first = endpoint.cursor.empty();
  for (const proto::ClusterEvent& event : answer.events.events()) {
    if (!is_first && event.type() == "SwitchRestarted" &&
        counted_events_.emplace(event.switch_name(), event.cursor()).second) {
      ++restart_counts_.switches[event.switch_name()];
    }
  }
  ControllerProcess& process =
      controller_processes_.try_emplace(answer.controller, answer.process).first->second;
  if (process.incarnation != answer.process.incarnation ||
      answer.process.start_time < process.start_time) {
    process = answer.process;
  }
  endpoint.cursor = answer.events.next_cursor();
}

ProcessMonitor::RestartCounts ProcessMonitor::get_restart_counts() const {
  RestartCounts counts = restart_counts_;
  counts.time = read_clock();
  return counts;
}

bool ProcessMonitor::has_controller_restarted(const std::string& name,
                                              const RestartCounts& former) const {
  const auto process = controller_processes_.find(name);
  return process != controller_processes_.end() && process->second.start_time > former.time;
}

void ProcessMonitor::poll_endpoints() {
  std::vector<std::future<absl::StatusOr<Answer>>> answers;
  answers.reserve(endpoints_.size());
  for (Endpoint& endpoint : endpoints_) {
    answers.push_back(std::async(std::launch::async, query_endpoint, std::ref(endpoint)));
  }
  serving_controllers_.clear();
  silent_endpoints_.clear();
  for (size_t index = 0; index < answers.size(); ++index) {
    if (const absl::StatusOr<Answer> answer = answers[index].get(); answer.ok()) {
      record_answer(*answer, endpoints_[index]);
    } else {
      silent_endpoints_.insert(endpoints_[index].client.get_options().endpoints.front());
    }
  }
}

}  // namespace zinnia::cli
