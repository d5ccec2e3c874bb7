#pragma once

#include "cli/rollout/endpoint_placements.h"
#include "cli/rollout/journal.h"
#include "cli/rollout/process_monitor.h"
#include "cli/rollout/shell_command.h"

namespace zinnia::cli {

// What the jobs of one run share.
struct RolloutContext {
  // Returns nullopt for a machine that needs no drain.
  std::optional<proto::OperationRequest> make_drain_request(const Machine& machine) const;

  const RolloutOptions& options;
  ApiClient& client;
  Console& console;
  RolloutJournal journal{client, options};
  Inventory inventory{};
  // These are updated before each step, in this order.
  ProcessMonitor monitor{client.get_options()};
  proto::SwitchList switches{};
  EndpointPlacements placements{};
};

// The cordons that a machine had before its rollout, and that stay.
struct EarlierCordons {
  NameSet switches{};
  // The machine had one of its own, or that is unknown.
  bool includes_machine = false;
};

// The rollout of one claimed machine.
class MachineJob {
 public:
  MachineJob(RolloutContext& context, Machine machine, EarlierCordons cordons);

  // Does not block. Returns UNAVAILABLE with what the job waits for. Any other result is final.
  absl::Status run_step();

  const Machine& get_machine() const { return machine_; }
  uint32_t get_move_count() const { return move_count_; }
  Time get_start_time() const { return start_time_; }

 private:
  // The phases in order, with results like that of run_step().
  absl::Status drain_machine();
  absl::Status start_command();
  absl::Status wait_for_command() { return command_.poll_exit_status(); }
  absl::Status wait_for_processes();
  absl::Status uncordon_machine();
  absl::Status wait_for_protection();

  // Succeeds while the drain's present verdict is that the machine is safe to stop.
  absl::Status check_drain();

  RolloutContext& context_;
  const Machine machine_;
  const EarlierCordons cordons_;
  const std::optional<proto::OperationRequest> drain_request_;
  const Time start_time_;
  size_t phase_index_ = 0;
  Time phase_start_time_ = kNever;
  // Zero until an attempt has started.
  uint64_t drain_id_ = 0;
  uint32_t failed_drain_count_ = 0;
  uint32_t move_count_ = 0;
  // Of the endpoints that used the machine before its drain.
  EndpointPlacements former_placements_;
  // From before the command.
  ProcessMonitor::RestartCounts former_restart_counts_;
  std::map<std::string, proto::SwitchView> former_switches_;
  ShellCommand command_;
};

}  // namespace zinnia::cli
