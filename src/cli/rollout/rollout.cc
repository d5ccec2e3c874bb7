#include "cli/rollout/rollout.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <thread>

#include "base/clock.h"
#include "base/feature_level.h"
#include "base/sort_by_key.h"
#include "cli/format.h"
#include "cli/rollout/machine_job.h"
#include "config/scalar_text.h"
#include "zinnia/rollout.pb.h"

namespace zinnia::cli {
namespace {

using Output = proto::RolloutOutput;

constexpr Duration kMinPollInterval = 50ms;
constexpr Duration kMaxPollInterval = 1s;
// Outlasts the blockers that a failover or a burst of load causes.
constexpr Duration kDrainBlockerTimeout = 15s;

// A stage starts when the previous one has ended.
enum class Stage { kUnfinished, kControllers, kSwitches };

absl::Status add_machine_name(const std::string& name, const absl::Status& status) {
  return {status.code(), fmt::format("machine {}: {}", name, std::string(status.message()))};
}

absl::Status check_active_level(const proto::ClusterStatus& cluster) {
  // A controller of release 0.2 reports no level.
  const FeatureLevel level = std::max(cluster.feature_level(), kFirstFeatureLevel);
  return level < kMinFeatureLevel && !cluster.is_loading_store()
             ? absl::FailedPreconditionError(describe_unsupported_level(level))
             : absl::OkStatus();
}

class Rollout {
 public:
  Rollout(const RolloutOptions& options, ApiClient& client, Console& console)
      : context_{options, client, console} {}

  absl::Status prepare_plan() {
    const absl::StatusOr<proto::ClusterStatus> cluster = context_.client.get_status();
    absl::Status status = cluster.ok() ? check_active_level(*cluster) : cluster.status();
    status = status.ok() ? read_cluster() : status;
    if (!status.ok()) {
      return status;
    }
    absl::StatusOr<Inventory> inventory = Inventory::build_inventory(
        options_, *cluster, context_.switches, context_.monitor.get_silent_endpoints().size());
    if (!inventory.ok()) {
      return inventory.status();
    }
    context_.inventory = *std::move(inventory);
    for (const auto& [name, machine] : context_.inventory.get_machines()) {
      journal_.add_machine_name(name);
    }
    status = journal_.read_records();
    status = status.ok() ? select_machines() : status;
    return status.ok() ? check_endpoints() : status;
  }

  absl::Status print_plan() {
    absl::Status first_error;
    std::vector<Row> rows{{"MACHINE", "SITE", "PROCESSES", "STATE", "MOVES", "DETAIL"}};
    for (Output::Machine& entry : *output_.mutable_machines()) {
      if (journal_.is_done(entry.name())) {
        entry.set_state(Output::STATE_SKIPPED);
      } else if (const absl::Status status =
                     check_start(context_.inventory.get_machine(entry.name()));
                 !status.ok()) {
        entry.set_detail(std::string(status.message()));
        first_error.Update(
            add_machine_name(entry.name(), absl::FailedPreconditionError(status.message())));
      }
      rows.push_back({entry.name(), join_names(entry.sites()), join_names(entry.processes()),
                      format_enum(entry.state()), std::to_string(entry.move_count()),
                      entry.detail()});
    }
    if (!console_.print_if_structured(output_)) {
      console_.print_table(rows);
      console_.print_line("dry run: nothing was changed");
    }
    return first_error;
  }

  absl::Status execute_plan(const std::function<bool()>& is_interrupted) {
    failure_ = options_.is_from_start ? write_reset() : absl::OkStatus();
    while (!jobs_.empty() || (failure_.ok() && !pending_machines_.empty())) {
      const Time start_time = read_clock();
      const absl::Status read_status = read_cluster();
      if (failure_.ok() && is_interrupted()) {
        console_.print_note(
            "interrupted: finishing the machines in progress; repeat the signal to exit now");
        failure_ = absl::CancelledError("interrupted");
      }
      run_step(read_status);
      std::this_thread::sleep_for(
          std::clamp(read_clock() - start_time, kMinPollInterval, kMaxPollInterval));
    }
    failure_ = failure_.ok() ? write_reset() : failure_;
    if (!console_.print_if_structured(output_)) {
      console_.print_line(fmt::format("rollout {}: {} of {} machines done",
                                      failure_.ok() ? "finished" : "stopped", done_count_,
                                      output_.machines_size()));
    }
    return {failure_.code(), std::string(failure_.message()) + "; repeat the command to resume"};
  }

 private:
  absl::Status read_cluster() {
    context_.monitor.poll_endpoints();
    absl::StatusOr<proto::SwitchList> switches = context_.client.list_switches();
    const absl::StatusOr<proto::SliceList> slices =
        switches.ok() ? context_.client.list_slices() : switches.status();
    if (slices.ok()) {
      context_.switches = *std::move(switches);
      context_.placements = list_endpoint_placements(*slices);
      read_time_ = read_clock();
    }
    return slices.status();
  }

  absl::Status write_reset() {
    return poll_until(
        [&]() -> absl::StatusOr<bool> {
          const absl::Status status = journal_.write_record(RolloutJournal::kReset);
          return status.ok() ? absl::StatusOr<bool>(true) : status;
        },
        options_.timeout, console_);
  }

  bool has_stopped_process(const Machine& machine) const {
    return !std::ranges::includes(context_.monitor.get_serving_controllers(),
                                  machine.controllers) ||
           std::ranges::any_of(context_.switches.switches(), [&](const proto::SwitchView& view) {
             return !view.connected() && machine.has_switch(view.name());
           });
  }

  absl::Status select_machines() {
    const Inventory& inventory = context_.inventory;
    absl::StatusOr<std::vector<Machine>> machines = inventory.select_machines(options_);
    if (!machines.ok()) {
      return machines.status();
    }
    pending_machines_ = *std::move(machines);
    for (const std::string& name : options_.excluded_machines) {
      if (!inventory.has_machine(name) && !journal_.has_claim(name) &&
          std::ranges::count(options_.machines, name) == 0) {
        return absl::NotFoundError(fmt::format("--exclude: unknown machine \"{}\"", name));
      }
      std::erase_if(pending_machines_,
                    [&](const Machine& machine) { return machine.name == name; });
    }
    for (const Machine& machine : pending_machines_) {
      if (inventory.is_needed_for_quorum(machine) && !options_.allows_quorum_loss) {
        return absl::FailedPreconditionError(fmt::format(
            "the controllers have no majority without machine {0}; pass --exclude {0} or "
            "--allow-quorum-loss",
            machine.name));
      }
      const bool is_abandoned =
          std::ranges::any_of(journal_.get_claims(), [&](const RolloutJournal::Claim& claim) {
            return claim.machine == machine.name && claim.is_abandoned;
          });
      const Stage stage = machine.controllers.empty() ? Stage::kSwitches : Stage::kControllers;
      stages_[machine.name] = is_abandoned ? Stage::kUnfinished : stage;
    }
    // The others may have to wait for a stopped process, which the command may start.
    sort_by_key(pending_machines_, [&](const Machine& machine) {
      return std::tuple(stages_[machine.name], !has_stopped_process(machine), machine.name);
    });
    for (const Machine& machine : pending_machines_) {
      Output::Machine& entry = *output_.add_machines();
      entry.set_name(machine.name);
      entry.set_state(Output::STATE_PENDING);
      entry.mutable_sites()->Add(machine.sites.begin(), machine.sites.end());
      for (const NameSet* names : {&machine.controllers, &machine.switches, &machine.gateways}) {
        entry.mutable_processes()->Add(names->begin(), names->end());
      }
    }
    if (!inventory.get_unlocated_controllers().empty()) {
      console_.print_note(
          fmt::format("note: one machine at a time, because any may run controller {}; see "
                      "--controller-machines",
                      fmt::join(inventory.get_unlocated_controllers(), ", ")));
    }
    return absl::OkStatus();
  }

  // The wait outlasts the lease of a controller that has just stopped.
  absl::Status check_endpoints() {
    if (std::ranges::none_of(pending_machines_, &Machine::may_run_controller)) {
      return absl::OkStatus();
    }
    std::string missing_name;
    const auto has_all_controllers = [&]() -> absl::StatusOr<bool> {
      const absl::StatusOr<proto::ClusterStatus> cluster = context_.client.get_status();
      if (!cluster.ok()) {
        return cluster.status();
      }
      context_.monitor.poll_endpoints();
      missing_name.clear();
      for (const proto::ClusterStatus::Controller& controller : cluster->controllers()) {
        if (controller.reachable() &&
            !context_.monitor.get_serving_controllers().contains(controller.name())) {
          missing_name = controller.name();
        }
      }
      return missing_name.empty();
    };
    const absl::Status status = poll_until(has_all_controllers, 10s, console_);
    return missing_name.empty() ? status
                                : absl::FailedPreconditionError(
                                      fmt::format("no endpoint reaches controller {}; a rollout "
                                                  "needs every controller in --endpoints",
                                                  missing_name));
  }

  Output::Machine& get_entry(const std::string& name) {
    return *std::ranges::find(*output_.mutable_machines(), name, &Output::Machine::name);
  }

  // An abandoned machine may be about to stop, so it excludes others until a rollout finishes it.
  absl::Status check_claims(const Machine& machine) const {
    std::vector<Machine> busy_machines;
    for (const RolloutJournal::Claim& claim : journal_.get_claims()) {
      const Machine other = context_.inventory.get_machine(claim.machine);
      if (claim.is_abandoned && claim.command_process_id != 0 && other.name == machine.name) {
        return absl::UnavailableError(
            fmt::format("the command of rollout {} is still running as process {}", claim.run_id,
                        claim.command_process_id));
      }
      const auto stage = stages_.find(other.name);
      if (claim.is_abandoned
              ? (stage != stages_.end() && stage->second == Stage::kUnfinished) ||
                    std::ranges::count(options_.excluded_machines, other.name) != 0
              : other.name == machine.name && claim.run_id == journal_.get_run_id()) {
        continue;
      }
      if (!are_exclusive(machine, other)) {
        busy_machines.push_back(other);
      } else if (claim.is_abandoned) {
        return absl::AbortedError(
            fmt::format("another rollout has left machine {0} unfinished; resume that rollout, "
                        "select {0}, or pass --exclude {0}",
                        other.name));
      } else {
        return absl::UnavailableError(
            fmt::format("rollout {} is working on machine {} (if it has exited, pass --take-over)",
                        claim.run_id, other.name));
      }
    }
    return check_redundancy(context_.placements, machine, busy_machines);
  }

  // Returns FAILED_PRECONDITION for a drain's blocker, and UNAVAILABLE for any other wait.
  absl::Status check_start(const Machine& machine) {
    absl::Status status = check_claims(machine);
    status.Update(context_.inventory.check_store_majority(
        machine, context_.monitor.get_serving_controllers()));
    std::optional<proto::OperationRequest> request = context_.make_drain_request(machine);
    if (!status.ok() || !request.has_value()) {
      return status;
    }
    const absl::StatusOr<proto::ReservationList> list =
        machine.gateways.empty() ? proto::ReservationList() : context_.client.list_reservations();
    if (!list.ok()) {
      return list.status();
    }
    if (std::ranges::count(list->reservations(), "_unknown", &proto::ReservationView::slice) != 0) {
      return absl::FailedPreconditionError(
          "the store was restored, so its gateways may be refused after their restart; once no "
          "former tenant can send to an address that it has given up since the backup, run `zinnia "
          "release _unknown`");
    }
    request->set_dry_run(true);
    const absl::StatusOr<proto::OperationView> plan = context_.client.start_operation(*request);
    if (!plan.ok()) {
      return plan.status();
    }
    get_entry(machine.name).set_move_count(plan->moves_size());
    return plan->blockers().empty()
               ? absl::OkStatus()
               : absl::FailedPreconditionError("its drain would fail: " + plan->blockers(0));
  }

  // The cordons of a claimed machine include a rollout's, so the journal has the earlier ones.
  absl::Status record_cordons(const Machine& machine, const proto::SwitchList& switches,
                              EarlierCordons& cordons) {
    const auto is_earlier = [&](bool is_present, const char* type, const std::string& subject) {
      return journal_.has_claim(machine.name)
                 ? journal_.has_cordon_record(machine.name, type, subject)
                 : is_present;
    };
    absl::Status status;
    bool lacks_machine_cordon = false;
    for (const proto::SwitchView& view : switches.switches()) {
      if (machine.has_switch(view.name()) && view.cordoned() &&
          is_earlier(true, RolloutJournal::kCordoned, view.name())) {
        cordons.switches.insert(view.name());
        status.Update(journal_.write_record(RolloutJournal::kCordoned, view.name()));
        lacks_machine_cordon = !view.is_machine_cordoned();
      }
    }
    if (!cordons.switches.empty() &&
        cordons.switches.size() == machine.switches.size() + machine.gateways.size()) {
      cordons.includes_machine =
          !is_earlier(lacks_machine_cordon, RolloutJournal::kUncordoned, machine.name);
      if (!cordons.includes_machine) {
        status.Update(journal_.write_record(RolloutJournal::kUncordoned, machine.name));
      }
    }
    return status;
  }

  absl::Status start_job(const Machine& machine) {
    // A cordon is the operator's if the journal has no claim both before and after it is read.
    const absl::StatusOr<proto::SwitchList> switches = context_.client.list_switches();
    if (!switches.ok()) {
      return switches.status();
    }
    absl::Status status = journal_.read_records();
    EarlierCordons cordons;
    status = status.ok() ? record_cordons(machine, *switches, cordons) : status;
    if (!status.ok() || journal_.is_done(machine.name)) {
      return status.ok() ? absl::UnavailableError("another run has just finished it") : status;
    }
    status = journal_.write_record(RolloutJournal::kClaimed, machine.name);
    status = status.ok() ? journal_.read_records() : status;
    status = status.ok() ? check_claims(machine) : status;
    if (status.ok() &&
        std::ranges::none_of(journal_.get_claims(), [&](const RolloutJournal::Claim& claim) {
          return claim.machine == machine.name && claim.run_id == journal_.get_run_id();
        })) {
      status = absl::UnavailableError("another rollout has just finished it");
    }
    if (!status.ok()) {
      journal_.write_record(RolloutJournal::kWithdrawn, machine.name).IgnoreError();
      // Both runs may have withdrawn.
      std::this_thread::sleep_for(absl::Uniform(absl::BitGen(), 0.0, 1.0) * kMaxPollInterval);
      return status;
    }
    jobs_.emplace_back(context_, machine, std::move(cordons));
    return absl::OkStatus();
  }

  void record_failure(const std::string& name, const absl::Status& status) {
    get_entry(name).set_state(Output::STATE_FAILED);
    get_entry(name).set_detail(std::string(status.message()));
    console_.print_note(fmt::format("{}: failed: {}", name, std::string(status.message())));
    failure_.Update(add_machine_name(name, status));
  }

  bool has_timed_out(Time start_time) const {
    return options_.timeout != 0s && read_clock() - start_time >= options_.timeout;
  }

  // No timeout runs while this or another rollout makes progress.
  void handle_blocked_start(const std::string& name, const absl::Status& status) {
    if (absl::IsUnavailable(status) && has_timed_out(progress_time_)) {
      record_failure(name, absl::DeadlineExceededError("timed out before its drain: " +
                                                       std::string(status.message())));
    } else if (absl::IsUnavailable(status) ||
               (absl::IsFailedPrecondition(status) && !has_timed_out(progress_time_) &&
                read_clock() - progress_time_ < kDrainBlockerTimeout)) {
      waits_.push_back(fmt::format("{} waits: {}", name, std::string(status.message())));
    } else {
      record_failure(name, status);
    }
  }

  // The next machine of each site and of the controllers.
  std::vector<Machine> list_candidates() const {
    std::vector<Machine> candidates;
    for (const Machine& machine : pending_machines_) {
      const Machine& earliest =
          jobs_.empty() ? pending_machines_.front() : jobs_.front().get_machine();
      const auto is_exclusive = [&](const Machine& other) { return are_exclusive(machine, other); };
      if (jobs_.size() < options_.max_parallel_count &&
          stages_.at(machine.name) == stages_.at(earliest.name) &&
          std::ranges::none_of(jobs_, is_exclusive, &MachineJob::get_machine) &&
          std::ranges::none_of(candidates, is_exclusive)) {
        candidates.push_back(machine);
      }
    }
    return candidates;
  }

  void start_jobs() {
    const std::vector<Machine> candidates = list_candidates();
    const uint64_t former_sequence = journal_.get_last_sequence();
    const absl::Status read_status =
        candidates.empty() ? absl::OkStatus() : journal_.read_records();
    if (journal_.get_last_sequence() != former_sequence) {
      progress_time_ = read_clock();
    }
    for (const Machine& machine : candidates) {
      if (!failure_.ok() || jobs_.size() == options_.max_parallel_count) {
        return;
      }
      absl::Status status = read_status;
      if (status.ok() && journal_.is_done(machine.name)) {
        ++done_count_;
        get_entry(machine.name).set_state(Output::STATE_SKIPPED);
        console_.print_note(
            machine.name + ": skipped: another run of this rollout has done it (see --from-start)");
      } else {
        status = status.ok() ? check_start(machine) : status;
        status = status.ok() ? start_job(machine) : status;
      }
      if (status.ok()) {
        pending_machines_.erase(std::ranges::find(pending_machines_, machine.name, &Machine::name));
      } else {
        handle_blocked_start(machine.name, status);
      }
    }
  }

  // Returns whether the job has ended with `status`.
  bool handle_job_status(const MachineJob& job, const absl::Status& status) {
    const std::string& name = job.get_machine().name;
    progress_time_ = read_clock();
    if (absl::IsUnavailable(status)) {
      waits_.push_back(fmt::format("{}: {}", name, std::string(status.message())));
      return false;
    }
    get_entry(name).set_move_count(job.get_move_count());
    if (status.ok()) {
      get_entry(name).set_state(Output::STATE_DONE);
      console_.print_note(fmt::format("{}: done in {} with {} moves ({} of {} machines)", name,
                                      format_seconds((read_clock() - job.get_start_time()) / 1.0s),
                                      job.get_move_count(), ++done_count_,
                                      output_.machines_size()));
    } else {
      record_failure(name, status);
      // Without the record, the claim is abandoned when this process exits.
      journal_.write_record(RolloutJournal::kFailed, name).IgnoreError();
    }
    return true;
  }

  void run_step(const absl::Status& read_status) {
    waits_.clear();
    if (absl::IsUnavailable(read_status) && !has_timed_out(read_time_)) {
      waits_.emplace_back(read_status.message());
    } else {
      failure_.Update(read_status);
      jobs_.remove_if([&](MachineJob& job) {
        return handle_job_status(job, read_status.ok() ? job.run_step() : read_status);
      });
    }
    if (read_status.ok() && failure_.ok()) {
      start_jobs();
    }
    if (!waits_.empty()) {
      console_.show_progress(
          "rollout",
          fmt::format("[{}/{}] {}", done_count_, output_.machines_size(), fmt::join(waits_, "; ")));
    }
    // A controller that is cut off from a switch never observes its return.
    if (read_clock() - rotation_time_ >= kEndpointRotationInterval) {
      rotation_time_ = read_clock();
      context_.client.select_next_endpoint();
    }
  }

  RolloutContext context_;
  const RolloutOptions& options_ = context_.options;
  Console& console_ = context_.console;
  RolloutJournal& journal_ = context_.journal;
  // Of every selected machine.
  std::map<std::string, Stage> stages_;
  std::vector<Machine> pending_machines_;
  std::list<MachineJob> jobs_;
  Output output_;
  int done_count_ = 0;
  // What each machine waits for in the present step.
  std::vector<std::string> waits_;
  absl::Status failure_;
  // Of the last successful read_cluster().
  Time read_time_{};
  Time progress_time_ = read_clock();
  Time rotation_time_ = read_clock();
};

}  // namespace

absl::Status run_rollout(const RolloutOptions& options, ApiClient& client, Console& console,
                         const std::function<bool()>& is_interrupted) {
  Rollout rollout(options, client, console);
  if (absl::Status status = rollout.prepare_plan(); !status.ok()) {
    return status;
  }
  return options.dry_run ? rollout.print_plan() : rollout.execute_plan(is_interrupted);
}

}  // namespace zinnia::cli
