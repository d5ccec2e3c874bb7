#include "simulation/cluster.h"

#include "spec/attachment_spec.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {

std::vector<std::string> Slice::list_shard_names() const {
  std::vector<std::string> names;
  if (is_created()) {
    std::ranges::transform(view.vswitches(), std::back_inserter(names), &proto::VSwitchView::name);
    return names;
  }
  for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
    std::ranges::copy(zinnia::list_shard_names(vswitch), std::back_inserter(names));
  }
  return names;
}

std::optional<size_t> Slice::find_side(EndpointId attachment_id) const {
  for (size_t side = 0; side < gateways.size(); ++side) {
    if (get_attachment_id(side) == attachment_id) {
      return side;
    }
  }
  return std::nullopt;
}

const proto::VSwitchView* Slice::find_vswitch(EndpointId id) const {
  const auto entry = std::ranges::find(view.vswitches(), id, &proto::VSwitchView::id);
  return entry != view.vswitches().end() ? &*entry : nullptr;
}

Cluster::Cluster(Environment& environment)
    : environment(environment),
      network(environment, environment.profile.switch_locations.size() + kControllerCount) {
  for (size_t index = 0; index < environment.profile.switch_locations.size(); ++index) {
    switches.push_back(std::make_unique<SimulatedSwitch>(*this, index));
    switches.back()->start_process();
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    controllers.push_back(
        std::make_unique<SimulatedController>(*this, switches.size() + index, index));
    controllers.back()->start_process();
  }
  for (const proto::SliceSpec& spec : environment.profile.slice_specs) {
    slices.push_back({.index = slices.size(), .spec = spec});
    for (const proto::AttachmentSpec& attachment : spec.attachments()) {
      slices.back().gateways.push_back(&get_switch(list_named_gateways(attachment)[0]));
    }
  }
  add_observer(ports);
  run_tick();
}

bool Cluster::commit_transaction(const StateTransaction& transaction) {
  if (!store.commit_transaction(transaction)) {
    return false;
  }
  for (const StateTransaction::Write& write : transaction.writes) {
    if (write.value.has_value()) {
      environment.add_to_digest(view_string(*write.value));
      steps.read_store_value(*write.value);
    }
  }
  return true;
}

void Cluster::finalize_upgrade() {
  if (is_upgrade_finalized_) {
    return;
  }
  controllers[environment.random.draw_index(controllers.size())]->submit_request(
      FinalizeUpgradeRequest{},
      [this](const ApiResponse& response) { is_upgrade_finalized_ |= response.status.ok(); });
  environment.schedule_action(200ms, [this] { finalize_upgrade(); });
}

Slice& Cluster::get_slice(const std::string& name) {
  return *std::ranges::find_if(slices,
                               [&](const Slice& slice) { return slice.spec.name() == name; });
}

Processes Cluster::list_processes(const std::function<bool(const Process&)>& predicate) const {
  Processes processes;
  for (const auto& process : switches) {
    processes.push_back(process.get());
  }
  for (const auto& process : controllers) {
    processes.push_back(process.get());
  }
  std::erase_if(processes, [&](const Process* process) { return !predicate(*process); });
  return processes;
}

Processes Cluster::list_other_processes(const Process& excluded) const {
  return list_processes([&](const Process& process) { return &process != &excluded; });
}

Processes Cluster::list_controllers() const {
  return list_processes([&](const Process& process) { return process.index >= switches.size(); });
}

void Cluster::run_tick() {
  views.poll_next_controller();
  notify_observers(&Observer::handle_tick);
  environment.schedule_action(kTickInterval, [this] { run_tick(); });
}

}  // namespace zinnia::simulation
