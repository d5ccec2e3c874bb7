#include "lab/event_runner.h"

#include <algorithm>
#include <filesystem>
#include <thread>

#include "lab/console.h"
#include "lab/status_macros.h"
#include "lab/wait.h"

namespace zinnia::lab {
namespace {

absl::Status wait_for_file(Lab& lab, const std::string& path) {
  print_progress("waiting for the file {}", path);
  return lab.wait_until([&] {
    std::error_code error;
    return std::filesystem::exists(path, error) ? absl::OkStatus()
                                                : absl::UnavailableError(path + " does not exist");
  });
}

}  // namespace

EventRunner::EventRunner(Lab& lab, Workload& workload, ConfigMonitor& config_monitor,
                         SliceMonitor& slice_monitor, uint64_t seed)
    : lab_(lab),
      workload_(workload),
      config_monitor_(config_monitor),
      slice_monitor_(slice_monitor),
      seed_(seed) {
  for (const proto::Event& event : lab.get_scenario().file.events()) {
    events_.push_back({event, std::max(event.concurrency(), 1U)});
  }
  for (const proto::Tenant& tenant : lab.get_scenario().tenants) {
    (tenant.deferred() ? absent_slices_ : present_slices_).insert(tenant.slice().name());
    specs_by_slice_[tenant.slice().name()] = tenant.slice();
  }
}

absl::StatusOr<EventResults> EventRunner::run_events() {
  start_time_ = workload_.get_time();
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < events_.size(); ++index) {
    for (uint32_t count = std::max(events_[index].event.concurrency(), 1U); count > 0; --count) {
      threads.emplace_back([this, index] {
        if (const absl::Status status = run_repetitions(index); !status.ok()) {
          lab_.set_failure(absl::Status(
              status.code(), fmt::format("events[{}]: {}", index, std::string(status.message()))));
        }
        const std::scoped_lock lock(mutex_);
        --events_[index].running_thread_count;
        state_changed_.notify_all();
      });
    }
  }
  threads.clear();
  ZINNIA_RETURN_IF_ERROR(lab_.get_failure());
  for (const EventState& state : events_) {
    for (const Operation& operation : state.operations) {
      results_.operations.push_back(operation.record);
    }
  }
  return results_;
}

absl::Status EventRunner::run_repetitions(size_t event_index) {
  EventState& state = events_[event_index];
  const proto::Event& event = state.event;
  const bool follows_phase = event.phase() != proto::Event::PHASE_UNSPECIFIED;
  ZINNIA_RETURN_IF_ERROR(
      lab_.sleep_for(start_time_ + from_seconds(event.at_s()) - workload_.get_time()));
  if (!follows_phase && !event.after().empty()) {
    const EventState& predecessor = find_event(event.after());
    ZINNIA_RETURN_IF_ERROR(wait_for_state([&] { return predecessor.running_thread_count == 0; }));
  }
  for (bool is_first = true;; is_first = false) {
    uint32_t index = 0;
    {
      const std::scoped_lock lock(mutex_);
      index = state.started_count++;
    }
    if (index >= std::max(event.repeat(), 1U) && !(follows_phase && event.repeat() == 0)) {
      return absl::OkStatus();
    }
    // Each repetition has its own sequence, so that thread timing does not change its choices.
    std::seed_seq seeds{seed_, seed_ >> 32, uint64_t{event_index}, uint64_t{index}};
    Action action{state, Random(seeds)};
    if (follows_phase) {
      ZINNIA_ASSIGN_OR_RETURN(action.trigger, wait_for_phase(event, index));
      if (action.trigger == nullptr) {
        return absl::OkStatus();
      }
    }
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(
        from_seconds(is_first || follows_phase ? event.delay_s() : event.interval_s())));
    if (event.when_protected()) {
      ZINNIA_RETURN_IF_ERROR(wait_until_protected(state));
    }
    action.event = event.cycle().empty() ? &event : &event.cycle(index % event.cycle_size());
    if (!event.has_probability() ||
        std::bernoulli_distribution(event.probability())(action.random)) {
      ZINNIA_RETURN_IF_ERROR(run_action(action));
    }
    const std::scoped_lock lock(mutex_);
    claimed_vswitches_.erase(action.claim);
    ++state.finished_count;
  }
}

absl::Status EventRunner::wait_until_protected(const EventState& state) {
  ZINNIA_RETURN_IF_ERROR(lab_.wait_until([&] {
    const std::scoped_lock lock(mutex_);
    // A fault that the previous operation triggers may not have begun yet.
    const bool has_pending_trigger = std::ranges::any_of(events_, [&](const EventState& other) {
      return other.event.phase() != proto::Event::PHASE_UNSPECIFIED &&
             other.event.after() == state.event.name() && other.running_thread_count > 0 &&
             other.finished_count < state.operations.size();
    });
    return has_pending_trigger || active_fault_count_ > 0
               ? absl::UnavailableError("a fault awaits its repair")
               : absl::OkStatus();
  }));
  return lab_.wait_until_recovered();
}

// Returns null if the predecessor has finished with no operation number `index`.
absl::StatusOr<const EventRunner::Operation*> EventRunner::wait_for_phase(const proto::Event& event,
                                                                          uint32_t index) {
  const EventState& predecessor = find_event(event.after());
  const Operation* operation = nullptr;
  ZINNIA_RETURN_IF_ERROR(wait_for_state([&] {
    return predecessor.running_thread_count == 0 ||
           (index < predecessor.operations.size() &&
            predecessor.operations[index].phase >= event.phase());
  }));
  const std::scoped_lock lock(mutex_);
  if (index < predecessor.operations.size()) {
    operation = &predecessor.operations[index];
  }
  return operation;
}

// Every event finishes once the lab has failed, so this needs no timeout.
absl::Status EventRunner::wait_for_state(const std::function<bool()>& condition) {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, condition);
  return lab_.get_failure();
}

EventRunner::EventState& EventRunner::find_event(const std::string& name) {
  return *std::ranges::find(events_, name,
                            [](const EventState& state) { return state.event.name(); });
}

absl::Status EventRunner::run_action(Action& action) {
  {
    const std::scoped_lock lock(mutex_);
    results_.first_event_time = std::min(results_.first_event_time, workload_.get_time());
  }
  switch (action.event->action_case()) {
    case proto::Event::kMove:
    case proto::Event::kSplit:
    case proto::Event::kMerge:
      return run_move(action);
    case proto::Event::kOperation:
      return run_fleet_operation(action);
    case proto::Event::kCancel:
      return cancel_move(action);
    case proto::Event::kCreate:
      return create_tenant(action);
    case proto::Event::kUpdate:
      return update_slice(action);
    case proto::Event::kDelete:
      return delete_tenant(action);
    case proto::Event::kWaitForFile:
      return wait_for_file(lab_, action.event->wait_for_file());
    default:
      return inject_fault(action);
  }
}

// Waits until `slices` has a match of `pattern`, and removes one.
absl::StatusOr<std::string> EventRunner::claim_slice(const std::string& pattern,
                                                     std::set<std::string>& slices,
                                                     Random& random) {
  std::vector<std::string> matches;
  ZINNIA_RETURN_IF_ERROR(lab_.wait_until([&] {
    const std::scoped_lock lock(mutex_);
    std::ranges::copy_if(slices, std::back_inserter(matches),
                         [&](const std::string& name) { return matches_pattern(pattern, name); });
    if (matches.empty()) {
      return absl::NotFoundError(fmt::format(
          "no {} slice matches '{}'", &slices == &absent_slices_ ? "absent" : "existing", pattern));
    }
    std::ranges::shuffle(matches, random);
    slices.erase(matches.front());
    return absl::OkStatus();
  }));
  return matches.front();
}

absl::Status EventRunner::create_tenant(Action& action) {
  const proto::Event& event = action.state.event;
  ZINNIA_ASSIGN_OR_RETURN(const std::string name,
                          claim_slice(event.create().slice(), absent_slices_, action.random));
  const proto::SliceSpec& spec =
      std::ranges::find(lab_.get_scenario().tenants, name, [](const proto::Tenant& tenant) {
        return tenant.slice().name();
      })->slice();
  // After a `delete` event, the addresses are reserved for this tenant's former slice.
  proto::ReleaseRequest release;
  release.set_slice(name);
  ZINNIA_RETURN_IF_ERROR(lab_.wait_until(
      [&] { return lab_.get_api(event.controller()).release_addresses(release).status(); }));
  ZINNIA_RETURN_IF_ERROR(lab_.apply_slice(spec, event.controller()).status());
  ZINNIA_RETURN_IF_ERROR(lab_.wait_until_protected(name));
  ZINNIA_RETURN_IF_ERROR(observe_slice(name));
  ZINNIA_RETURN_IF_ERROR(workload_.add_tenant(name));
  print_progress("created slice {}", name);
  const std::scoped_lock lock(mutex_);
  specs_by_slice_[name] = spec;
  present_slices_.insert(name);
  return absl::OkStatus();
}

absl::Status EventRunner::update_slice(const Action& action) {
  const proto::Event& event = action.state.event;
  const std::string& name = event.update().name();
  ZINNIA_RETURN_IF_ERROR(observe_slice(name));
  const Time request_time = workload_.get_time();
  ZINNIA_ASSIGN_OR_RETURN(const proto::ApplyReply reply,
                          lab_.apply_slice(event.update(), event.controller()));
  print_progress("updated slice {} to generation {}", name, reply.slice().generation());
  const std::scoped_lock lock(mutex_);
  if (const std::optional<uint32_t> id = workload_.find_tenant_id(name)) {
    results_.updates.push_back({request_time, workload_.get_time(), {*id}});
  }
  config_monitor_.record_update(std::exchange(specs_by_slice_[name], event.update()),
                                event.update(), reply.slice().generation());
  return absl::OkStatus();
}

absl::Status EventRunner::delete_tenant(Action& action) {
  const proto::Event& event = action.state.event;
  ZINNIA_ASSIGN_OR_RETURN(const std::string name,
                          claim_slice(event.delete_().slice(), present_slices_, action.random));
  ZINNIA_RETURN_IF_ERROR(workload_.remove_tenant(name));
  ZINNIA_RETURN_IF_ERROR(observe_slice(name));
  ZINNIA_RETURN_IF_ERROR(lab_.wait_until([&] {
    const absl::Status status = lab_.get_api(event.controller()).delete_slice(name);
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }));
  print_progress("deleted slice {}", name);
  const std::scoped_lock lock(mutex_);
  absent_slices_.insert(name);
  return absl::OkStatus();
}

absl::Status EventRunner::observe_slice(const std::string& name) {
  ZINNIA_ASSIGN_OR_RETURN(const proto::SliceView slice,
                          lab_.fetch_value([&](ApiClient& api) { return api.get_slice(name); }));
  config_monitor_.observe_slice(slice);
  return absl::OkStatus();
}

}  // namespace zinnia::lab
