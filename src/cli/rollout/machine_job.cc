#include "cli/rollout/machine_job.h"

#include <fmt/format.h>

#include <array>

#include "base/clock.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

using Operation = proto::OperationView;

// A drain tries each target of an attachment once, so an unrelated failover can fail it.
constexpr uint32_t kMaxDrainAttempts = 3;

// A switch that is not connected has no execution ID.
bool has_other_execution(const proto::SwitchView& view, const proto::SwitchView& former) {
  return view.version() != former.version() ||
         (view.has_execution_id() && former.has_execution_id() &&
          view.execution_id() != former.execution_id());
}

}  // namespace

std::optional<proto::OperationRequest> RolloutContext::make_drain_request(
    const Machine& machine) const {
  if (machine.switches.empty() &&
      (machine.gateways.empty() || options.restarts_gateways_in_place)) {
    return std::nullopt;
  }
  proto::OperationRequest request;
  *request.mutable_drain() = options.drain;
  request.mutable_drain()->mutable_of()->set_machine(machine.name);
  return request;
}

MachineJob::MachineJob(RolloutContext& context, Machine machine, EarlierCordons cordons)
    : context_(context),
      machine_(std::move(machine)),
      cordons_(std::move(cordons)),
      drain_request_(context.make_drain_request(machine_)),
      start_time_(read_clock()),
      former_placements_(context.placements) {
  std::erase_if(former_placements_,
                [&](const auto& entry) { return !entry.second.uses_machine(machine_); });
}

absl::Status MachineJob::run_step() {
  struct Phase {
    const char* description;
    absl::Status (MachineJob::*run_step)();
    bool needs_drain = false;
  };
  static constexpr std::array kPhases{
      Phase{"draining", &MachineJob::drain_machine, true},
      Phase{"checking that it may stop", &MachineJob::start_command},
      Phase{"running the command", &MachineJob::wait_for_command},
      Phase{"waiting for its processes", &MachineJob::wait_for_processes},
      Phase{"uncordoning", &MachineJob::uncordon_machine, true},
      Phase{"waiting for protection", &MachineJob::wait_for_protection}};
  phase_index_ += kPhases.at(phase_index_).needs_drain && !drain_request_.has_value() ? 1 : 0;
  const Phase& phase = kPhases.at(phase_index_);
  if (phase_start_time_ == kNever) {
    phase_start_time_ = read_clock();
    context_.console.print_note(fmt::format("{}: {}", machine_.name, phase.description));
  }
  absl::Status status = (this->*phase.run_step)();
  if (status.ok() && ++phase_index_ < kPhases.size()) {
    phase_start_time_ = kNever;
    return absl::UnavailableError(kPhases.at(phase_index_).description);
  }
  const Duration timeout = context_.options.timeout;
  if (absl::IsUnavailable(status) && timeout != 0s && read_clock() - phase_start_time_ >= timeout) {
    return absl::DeadlineExceededError(fmt::format(
        "timed out after {}: {}", format_seconds(timeout / 1.0s), std::string(status.message())));
  }
  return status;
}

absl::Status MachineJob::drain_machine() {
  if (drain_id_ == 0 && drain_request_.has_value()) {
    const absl::StatusOr<Operation> operation = context_.client.start_operation(*drain_request_);
    if (!operation.ok()) {
      return operation.status();
    }
    drain_id_ = operation->id();
  }
  absl::Status status = check_drain();
  if (absl::IsAborted(status) && ++failed_drain_count_ < kMaxDrainAttempts) {
    context_.console.print_note(
        fmt::format("{}: draining again: {}", machine_.name, std::string(status.message())));
    drain_id_ = 0;
    return absl::UnavailableError(status.message());
  }
  return status;
}

absl::Status MachineJob::check_drain() {
  const absl::StatusOr<Operation> drain = context_.client.get_operation(drain_id_);
  if (!drain.ok()) {
    return drain.status();
  }
  move_count_ = drain->committed_move_count();
  const std::string& cause = drain->blockers().empty() ? drain->detail() : drain->blockers(0);
  switch (drain->state()) {
    case Operation::STATE_SUCCEEDED:
      return drain->blockers().empty() ? absl::OkStatus() : absl::UnavailableError(drain->detail());
    case Operation::STATE_RUNNING:
      return absl::UnavailableError(
          fmt::format("operation {} has committed {} of {} moves", drain_id_, move_count_,
                      drain->started_move_count() + drain->pending_move_count()));
    case Operation::STATE_CANCELLED:
      return absl::CancelledError(fmt::format("its drain, operation {}, was cancelled", drain_id_));
    default:
      return absl::AbortedError(
          fmt::format("its drain, operation {}, failed: {}", drain_id_, cause));
  }
}

absl::Status MachineJob::start_command() {
  absl::Status status =
      context_.inventory.check_store_majority(machine_, context_.monitor.get_serving_controllers());
  if (status.ok() && drain_request_.has_value()) {
    status = check_drain();
  }
  if (status.ok() && command_.get_process_id() == 0) {
    status = command_.start_process(
        context_.options.command,
        {"ZINNIA_MACHINE=" + machine_.name,
         fmt::format("ZINNIA_SITE={}", fmt::join(machine_.sites, " ")),
         fmt::format("ZINNIA_CONTROLLERS={}", fmt::join(machine_.controllers, " ")),
         fmt::format("ZINNIA_SWITCHES={}", fmt::join(machine_.switches, " ")),
         fmt::format("ZINNIA_GATEWAYS={}", fmt::join(machine_.gateways, " "))});
  }
  // The monitor also needs this write.
  status = status.ok()
               ? context_.journal.write_record(
                     RolloutJournal::kStartedPrefix + std::to_string(command_.get_process_id()),
                     machine_.name)
               : status;
  if (!status.ok()) {
    return status;
  }
  former_restart_counts_ = context_.monitor.get_restart_counts();
  for (const proto::SwitchView& view : context_.switches.switches()) {
    if (machine_.has_switch(view.name())) {
      former_switches_[view.name()] = view;
    }
  }
  command_.release_process();
  return absl::OkStatus();
}

// A command such as `reboot` exits before the processes stop, so being connected proves nothing.
absl::Status MachineJob::wait_for_processes() {
  const RolloutOptions& options = context_.options;
  ProcessMonitor::RestartCounts counts = context_.monitor.get_restart_counts();
  absl::Status status;
  const auto check_process = [&](const std::string& description, bool is_connected,
                                 bool has_restarted) {
    if (!is_connected) {
      status.Update(absl::UnavailableError(description + " is not connected"));
    } else if (!has_restarted && !options.is_restart_optional) {
      status.Update(
          absl::UnavailableError(description + " has not restarted (see --restart-optional)"));
    }
  };
  for (const std::string& name : machine_.controllers) {
    check_process("controller " + name, context_.monitor.get_serving_controllers().contains(name),
                  context_.monitor.has_controller_restarted(name, former_restart_counts_));
  }
  for (const proto::SwitchView& view : context_.switches.switches()) {
    if (const std::string& name = view.name(); machine_.has_switch(name)) {
      // A restart in place raises no event.
      check_process("switch " + name, view.connected(),
                    counts.switches[name] != former_restart_counts_.switches[name] ||
                        has_other_execution(view, former_switches_[name]));
    }
  }
  return status;
}

absl::Status MachineJob::uncordon_machine() {
  if (cordons_.includes_machine) {
    context_.console.print_note(machine_.name + ": stays cordoned, as before the rollout");
    return absl::OkStatus();
  }
  proto::OperationRequest request;
  request.mutable_uncordon()->set_machine(machine_.name);
  request.set_keeps_switch_cordons(!cordons_.switches.empty());
  const absl::Status status = context_.client.start_operation(request).status();
  // The drain of an interrupted run may still be running.
  return absl::IsFailedPrecondition(status) ? absl::UnavailableError(status.message()) : status;
}

absl::Status MachineJob::wait_for_protection() {
  NameSet returning_gateways = machine_.gateways;
  std::erase_if(returning_gateways,
                [&](const std::string& name) { return cordons_.switches.contains(name); });
  const absl::Status status =
      check_protection(context_.placements, former_placements_, returning_gateways);
  return status.ok() ? context_.journal.write_record(RolloutJournal::kDone, machine_.name) : status;
}

}  // namespace zinnia::cli
