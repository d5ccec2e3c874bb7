// `wait`.
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <functional>
#include <set>
#include <utility>

#include "base/clock.h"
#include "cli/operation_runner.h"
#include "cli/rollout/process_monitor.h"
#include "cli/slice_health.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli {
namespace {

constexpr std::ptrdiff_t kMaxPrintedConditionCount = 10;
// Exceeds the life of a stopped controller's lease in the store, which a new leader renews.
constexpr Duration kLeaseExpiryTime = 4s;

struct ConditionOptions {
  std::vector<std::string> names;
  std::string machine;
  std::string site;
  bool needs_all_controllers = false;
  uint64_t operation_id = 0;
  Duration timeout = kDefaultWaitTimeout;
};

// One description per unmet condition.
using Conditions = std::vector<std::string>;
using ConditionLister =
    std::function<absl::StatusOr<Conditions>(const ConditionOptions&, ApiClient&, Console&)>;

// Returns all slices if `names` is empty. A tenant may read its slice only by name.
absl::StatusOr<proto::SliceList> fetch_slices(const std::vector<std::string>& names,
                                              ApiClient& client) {
  if (names.empty()) {
    return client.list_slices();
  }
  proto::SliceList list;
  for (const std::string& name : names) {
    absl::StatusOr<proto::SliceView> slice = client.get_slice(name);
    if (!slice.ok()) {
      return slice.status();
    }
    *list.add_slices() = *std::move(slice);
  }
  return list;
}

absl::StatusOr<Conditions> list_pending_slices(const ConditionOptions& options, ApiClient& client,
                                               Console& console) {
  const absl::StatusOr<proto::SliceList> list = fetch_slices(options.names, client);
  if (!list.ok()) {
    return list.status();
  }
  Conditions pending;
  for (const proto::SliceView& slice : list->slices()) {
    if (!is_slice_protected(slice)) {
      pending.push_back(describe_health(slice));
    }
  }
  if (pending.empty()) {
    for (const proto::SliceView& slice : list->slices()) {
      print_unconfirmed_standbys(slice, console);
    }
  }
  return pending;
}

absl::StatusOr<Conditions> list_pending_switches(const ConditionOptions& options, ApiClient& client,
                                                 Console& /*console*/) {
  const absl::StatusOr<proto::SwitchList> list = client.list_switches();
  if (!list.ok()) {
    return list.status();
  }
  std::set<std::string> selected_names(options.names.begin(), options.names.end());
  std::map<std::string, bool> is_connected;
  for (const proto::SwitchView& view : list->switches()) {
    is_connected[view.name()] = view.connected();
    if (options.names.empty() && (options.machine.empty() || view.machine() == options.machine) &&
        (options.site.empty() || view.site() == options.site)) {
      selected_names.insert(view.name());
    }
  }
  if (selected_names.empty()) {
    return Conditions{fmt::format("no switch{}{} is registered",
                                  options.machine.empty() ? "" : " of machine " + options.machine,
                                  options.site.empty() ? "" : " of site " + options.site)};
  }
  Conditions pending;
  for (const std::string& name : selected_names) {
    if (!is_connected.contains(name)) {
      pending.push_back(fmt::format("switch/{} is not registered", name));
    } else if (!is_connected.at(name)) {
      pending.push_back(fmt::format("switch/{} is not connected", name));
    }
  }
  return pending;
}

struct ControllerHistory {
  std::string store_leader;
  // Since this time, every status has had `store_leader` and has listed all controllers as
  // reachable.
  Time reachable_since = kNever;
};

absl::StatusOr<Conditions> list_pending_controllers(ControllerHistory& history,
                                                    const ConditionOptions& options,
                                                    ApiClient& client, Console& /*console*/) {
  const ControllerHistory former = std::exchange(history, {});
  const Time request_time = read_clock();
  const absl::StatusOr<proto::ClusterStatus> status = client.get_status();
  if (!status.ok()) {
    return status.status();
  }
  Conditions pending;
  if (!status->quorum() || status->is_loading_store()) {
    pending.push_back(fmt::format("controller/{} {}", status->controller(),
                                  status->quorum() ? "is loading the store" : "has no quorum"));
  }
  for (const proto::ClusterStatus::Controller& controller : status->controllers()) {
    if (!controller.reachable() && (options.needs_all_controllers || !status->quorum())) {
      pending.push_back(fmt::format("controller/{} is not reachable", controller.name()));
    }
    if (controller.store_leader()) {
      history.store_leader = controller.name();
    }
  }
  if (!pending.empty() || !options.needs_all_controllers) {
    return pending;
  }
  history.reachable_since = std::min(
      read_clock(), history.store_leader == former.store_leader ? former.reachable_since : kNever);
  // Until then, `reachable` may describe a former process.
  const bool is_confirmed = request_time - history.reachable_since >= kLeaseExpiryTime;
  if (is_confirmed && !status->has_external_store()) {
    return pending;
  }
  ProcessMonitor monitor(client.get_options());
  monitor.poll_endpoints();
  if (status->has_external_store()) {
    for (const std::string& address : monitor.get_silent_endpoints()) {
      pending.push_back(fmt::format("no controller with a quorum answers at {}", address));
    }
  }
  for (const proto::ClusterStatus::Controller& controller : status->controllers()) {
    if (!is_confirmed && controller.name() != status->controller() &&
        !monitor.get_serving_controllers().contains(controller.name())) {
      pending.push_back(
          fmt::format("controller/{} has not confirmed that it votes", controller.name()));
    }
  }
  return pending;
}

std::string format_conditions(const Conditions& pending) {
  const auto printed_count = std::min(std::ssize(pending), kMaxPrintedConditionCount);
  const auto omitted_count = std::ssize(pending) - printed_count;
  return absl::StrJoin(pending.begin(), pending.begin() + printed_count, "; ") +
         (omitted_count == 0 ? "" : fmt::format("; and {} more", omitted_count));
}

absl::Status wait_for_conditions(const ConditionLister& list_pending,
                                 const ConditionOptions& options, ApiClient& client,
                                 Console& console) {
  Conditions pending;
  const auto check_done = [&]() -> absl::StatusOr<bool> {
    absl::StatusOr<Conditions> result = list_pending(options, client, console);
    if (!result.ok()) {
      pending = {std::string(result.status().message())};
      return result.status();
    }
    pending = *std::move(result);
    if (!pending.empty()) {
      console.show_progress("waiting",
                            fmt::format("{} pending, first: {}", pending.size(), pending.front()));
    }
    return pending.empty();
  };
  absl::Status status = poll_controllers_until(check_done, options.timeout, client, console);
  if (absl::IsDeadlineExceeded(status)) {
    status = absl::DeadlineExceededError(
        fmt::format("{}: {}", std::string(status.message()), format_conditions(pending)));
  } else if (!status.ok()) {
    return status;
  }
  proto::WaitOutput output;
  output.mutable_pending()->Assign(pending.begin(), pending.end());
  console.print_if_structured(output);
  return status;
}

absl::Status wait_for_operation(const ConditionOptions& options, ApiClient& client,
                                Console& console) {
  // The first request is part of the polling, so that it also outlasts an outage of the
  // controllers.
  proto::OperationView operation;
  operation.set_id(options.operation_id);
  return wait_for_success(operation, {.timeout = options.timeout}, client, console);
}

}  // namespace

void add_wait_commands(CommandTable& commands) {
  const auto options = std::make_shared<ConditionOptions>();
  CLI::App& group =
      commands.add_group("wait", "Wait for slices, switches, controllers or an operation");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const CommandHandler& handler) -> CLI::App& {
    CLI::App& command = commands.add_command(name, description, {handler}, &group);
    add_duration_option(command, "--timeout", options->timeout, "Time to wait; 0 means no limit");
    return command;
  };
  const auto make_handler = [&options](const ConditionLister& list_pending) -> CommandHandler {
    return [options, list_pending](ApiClient& client, Console& console) {
      return wait_for_conditions(list_pending, *options, client, console);
    };
  };

  CLI::App& slices =
      add_command("slices", "Wait until slices are protected", make_handler(list_pending_slices));
  slices.alias("slice")
      ->add_option("names", options->names, "Slice names (default: every slice)")
      ->check(make_name_validator());

  CLI::App& switches = add_command("switches", "Wait until switches are connected",
                                   make_handler(list_pending_switches));
  CLI::Option* names =
      switches.alias("switch")
          ->add_option("names", options->names, "Switch names (default: every switch)")
          ->check(make_name_validator());
  switches.add_option("--machine", options->machine, "Every switch of a machine")
      ->type_name("MACHINE")
      ->excludes(names);
  switches.add_option("--site", options->site, "Every switch of a site")
      ->type_name("SITE")
      ->excludes(names);

  add_command("controllers", "Wait until the controllers have a quorum",
              make_handler(std::bind_front(list_pending_controllers, ControllerHistory())))
      .add_flag("--all", options->needs_all_controllers,
                "Also wait until every controller is reachable and votes in the store");

  CLI::App& operation = add_command("operation", "Wait until an operation has ended",
                                    bind_options(wait_for_operation, options));
  add_integer_option(operation, "id", options->operation_id, 1, UINT64_MAX, "The operation's ID")
      ->required();
}

}  // namespace zinnia::cli
