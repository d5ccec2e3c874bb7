#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "api_client/api_client.h"

namespace zinnia::cli {

// Asks each API endpoint separately, because the others list a stopped controller as reachable
// until its lease expires. It detects restarts however short they are: a switch's by its event, and
// a controller's by its start time.
class ProcessMonitor {
 public:
  // By name. A count differs after a write to the store and a later restart of the process.
  struct RestartCounts {
    std::map<std::string, size_t> switches;
    // When the counts were read.
    Time time{};
  };

  explicit ProcessMonitor(const ApiClientOptions& options);

  void poll_endpoints();

  // Those that have answered the last poll with a quorum, and so vote in the store.
  const std::set<std::string>& get_serving_controllers() const { return serving_controllers_; }
  // The addresses of the other endpoints.
  const std::set<std::string>& get_silent_endpoints() const { return silent_endpoints_; }
  RestartCounts get_restart_counts() const;
  // Whether the process that last answered as controller `name` started after `former` was read.
  bool has_controller_restarted(const std::string& name, const RestartCounts& former) const;

 private:
  struct Endpoint {
    explicit Endpoint(const ApiClientOptions& options) : client(options) {}

    ApiClient client;
    std::string cursor;
  };
  struct ControllerProcess {
    std::string incarnation;
    // The earliest one that its answers imply, each of which adds its time in transit.
    Time start_time{};
  };
  struct Answer {
    std::string controller;
    ControllerProcess process;
    proto::EventList events;
  };

  static absl::StatusOr<Answer> query_endpoint(Endpoint& endpoint);
  void record_answer(const Answer& answer, Endpoint& endpoint);

  std::deque<Endpoint> endpoints_;
  std::set<std::string> serving_controllers_;
  std::set<std::string> silent_endpoints_;
  std::map<std::string, ControllerProcess> controller_processes_;
  RestartCounts restart_counts_;
  // The switch and the cursor of each counted event, which every endpoint repeats.
  std::set<std::pair<std::string, std::string>> counted_events_;
};

}  // namespace zinnia::cli
