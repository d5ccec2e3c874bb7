#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "api_client/api_client.h"
#include "lab/cluster.h"
#include "lab/scenario.h"

namespace zinnia::lab {

// A ready cluster and its API clients. Thread-safe.
class Lab {
 public:
  // Returns when every controller has a quorum and sees every switch. Creates no slice.
  static absl::StatusOr<std::unique_ptr<Lab>> start_lab(Scenario scenario, ClusterOptions options);

  const Scenario& get_scenario() const { return scenario_; }
  Cluster& get_cluster() { return *cluster_; }
  // A client of `controller` alone. If that is empty, a client of all controllers, or of one with a
  // quorum while a fault affects others.
  ApiClient& get_api(const std::string& controller = "");

  // Returns `slice` with a socket for each attachment that has none.
  proto::SliceSpec assign_sockets(proto::SliceSpec slice);
  // Applies assign_sockets(slice).
  absl::StatusOr<proto::ApplyReply> apply_slice(const proto::SliceSpec& slice,
                                                const std::string& controller = "");
  // Applies the slices of all tenants that are not deferred, and waits until they are protected.
  absl::Status create_slices();
  absl::Status wait_until_protected(const std::string& slice);

  // Waits until every running controller has a quorum and sees every running switch, and every
  // slice is protected.
  absl::Status wait_until_recovered();

  // The first failure: a daemon that ended by itself, an interrupt, or the status of set_failure().
  absl::Status get_failure() const;
  void set_failure(const absl::Status& status);

  // Like the functions of lab/wait.h, with the scenario's timeout. Both end at the first failure.
  absl::Status wait_until(absl::FunctionRef<absl::Status()> condition,
                          Duration poll_interval = 20ms);
  absl::Status sleep_for(Duration duration) const;

  // Returns the result of `request(api)`, repeated while the API is unavailable.
  template <typename Request>
  auto fetch_value(Request request, const std::string& controller = "") {
    decltype(request(get_api())) result;
    absl::Status status = wait_until([&] {
      result = request(get_api(controller));
      return absl::IsUnavailable(result.status()) ? result.status() : absl::OkStatus();
    });
    return status.ok() ? result : status;
  }

 private:
  explicit Lab(Scenario scenario) : scenario_(std::move(scenario)) {}
  absl::Status check_controller(const std::string& name);
  absl::Status declare_site_links();

  const Scenario scenario_;
  std::unique_ptr<Cluster> cluster_;
  std::map<std::string, std::unique_ptr<ApiClient>> clients_;
  mutable std::mutex mutex_;
  absl::Status failure_;
  std::jthread process_monitor_;
};

// Whether the move or the operation has reached a final state.
bool is_finished(const proto::MoveView& move);
bool is_finished(const proto::OperationView& operation);

}  // namespace zinnia::lab
