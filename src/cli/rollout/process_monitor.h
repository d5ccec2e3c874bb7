#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "api_client/api_client.h"

namespace zinnia::cli {

// Asks each API endpoint separately, because the others list a stopped controller as reachable
// until its lease expires. It detects restarts however short they are: a switch's by its event, and
// a controller's by the loss of its earlier events.
class ProcessMonitor {
 public:
  // By name. A count differs after a write to the store and a later restart of the process.
  struct RestartCounts {
    std::map<std::string, size_t> controllers;
    std::map<std::string, size_t> switches;
  };

  explicit ProcessMonitor(const ApiClientOptions& options);

  void poll_endpoints();

  // Those that have answered the last poll with a quorum, and so vote in the store.
  const std::set<std::string>& get_serving_controllers() const { return serving_controllers_; }
  const RestartCounts& get_restart_counts() const { return restart_counts_; }

 private:
  struct Endpoint {
    explicit Endpoint(const ApiClientOptions& options) : client(options) {}

    ApiClient client;
    // It stays behind the last event, and so precedes the revision that a restarted controller
    // loads.
    std::string cursor;
  };
  struct Answer {
    std::string controller;
    proto::EventList events;
  };

  static absl::StatusOr<Answer> query_endpoint(Endpoint& endpoint);
  void record_answer(const Answer& answer, Endpoint& endpoint);

  std::deque<Endpoint> endpoints_;
  std::set<std::string> serving_controllers_;
  RestartCounts restart_counts_;
  // The switch and the cursor of each counted event, which every endpoint repeats.
  std::set<std::pair<std::string, std::string>> counted_events_;
};

}  // namespace zinnia::cli
