// The routes of Api for feature levels.
#include "controller/api.h"
#include "controller/api_support.h"
#include "controller/loop_call.h"

namespace zinnia {
namespace {

using Process = proto::UpgradeStatus::Process;

// The live replicas and those in `configured_names`, sorted by name.
std::vector<Process> list_controllers(const Controller& controller,
                                      const std::vector<std::string>& configured_names) {
  std::map<std::string, ReplicaProgram> programs = controller.get_replica_programs();
  for (const std::string& name : configured_names) {
    programs.try_emplace(name);
  }
  std::vector<Process> processes;
  for (const auto& [name, program] : programs) {
    Process& process = processes.emplace_back();
    process.set_name(name);
    process.set_version(program.version);
    process.set_max_level(program.max_feature_level);
    process.set_connected(program.max_feature_level != 0);
  }
  return processes;
}

std::vector<std::string> list_blockers(const std::vector<Process>& controllers) {
  std::vector<std::string> blockers;
  for (const Process& process : controllers) {
    if (!process.connected()) {
      blockers.push_back(fmt::format("controller {} is unreachable: start it", process.name()));
    } else if (process.max_level() < kMaxFeatureLevel) {
      blockers.push_back(fmt::format("controller {} supports levels up to {}: upgrade it",
                                     process.name(), process.max_level()));
    }
  }
  return blockers;
}

proto::UpgradeStatus build_upgrade_status(const Controller& controller,
                                          const std::vector<std::string>& configured_names) {
  proto::UpgradeStatus status = controller.get_reconciler().get_upgrade_status();
  const std::vector<Process> controllers = list_controllers(controller, configured_names);
  status.mutable_controllers()->Assign(controllers.begin(), controllers.end());
  if (status.active_level() < status.target_level()) {
    std::vector<std::string> blockers = list_blockers(controllers);
    blockers.insert(blockers.end(), status.blockers().begin(), status.blockers().end());
    status.mutable_blockers()->Assign(blockers.begin(), blockers.end());
  }
  return status;
}

}  // namespace

std::vector<HttpRoute> Api::create_upgrade_routes() {
  const auto read_status = [this] {
    return create_reply(run_on_loop(
        loop_, [this] { return build_upgrade_status(controller_, options_.cluster_names); }));
  };
  const auto get_status = [this, read_status](const HttpRequest& request) -> Reply {
    const absl::Status status = synchronize_cache(request);
    return status.ok() ? read_status() : status;
  };
  const auto finalize_upgrade = [this, read_status](const HttpRequest& request) -> Reply {
    // Without a quorum the list of live replicas is out of date.
    absl::Status status = synchronize_cache(request);
    if (status.ok()) {
      const std::vector<Process> controllers = run_on_loop(
          loop_, [this] { return list_controllers(controller_, options_.cluster_names); });
      status = submit_request(FinalizeUpgradeRequest{list_blockers(controllers)}, request).status;
    }
    return status.ok() ? read_status() : status;
  };
  const auto* reply = proto::UpgradeStatus::descriptor();
  return {{"GET",
           "/v1/upgrade",
           {"stale"},
           get_status,
           {"Get the feature levels of the cluster and its processes", nullptr, reply},
           Scheduling::kSerialPerClient},
          {"POST",
           "/v1/upgrade/finalize",
           {},
           finalize_upgrade,
           {"Activate the highest feature level, which ends rollbacks", nullptr, reply}}};
}

}  // namespace zinnia
