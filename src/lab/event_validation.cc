#include "lab/event_validation.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

#include "lab/field_error.h"
#include "lab/status_macros.h"

namespace zinnia::lab {
namespace {

constexpr double kMaxSeconds = 86'400;
constexpr uint32_t kMaxConcurrency = 256;

using EventsByName = std::map<std::string, const proto::Event*>;

absl::Status validate_vswitch_name(const Scenario& scenario, const std::string& text,
                                   const std::string& path) {
  if (text.empty()) {
    return make_field_error(path, "a slice name is required");
  }
  const VSwitchName name = parse_vswitch_name(text);
  for (const proto::Tenant& tenant : scenario.tenants) {
    if (!list_matching_vswitches(name, tenant.slice()).empty()) {
      return absl::OkStatus();
    }
  }
  return make_field_error(path, absl::StrCat("no tenant matches '", text, "'"));
}

absl::Status validate_target(const Scenario& scenario, const proto::Target& target,
                             const std::string& path) {
  if (std::ranges::none_of(scenario.nodes, [&](const NodeSpec& node) {
        return matches_pattern(target.name(), node.name) &&
               matches_pattern(target.site(), node.site);
      })) {
    return make_field_error(path, "no process matches its name and site");
  }
  switch (target.role()) {
    case proto::Target::ROLE_UNSPECIFIED:
    case proto::Target::ROLE_CONTROLLER:
    case proto::Target::ROLE_CONTROLLER_MAJORITY:
    case proto::Target::ROLE_STORE_LEADER:
      return absl::OkStatus();
    default:
      return validate_vswitch_name(scenario, target.of(), path + ".of");
  }
}

absl::Status validate_fault(const Scenario& scenario, const proto::Event& event,
                            const std::string& event_path) {
  const proto::Event::Fault& fault = *find_fault(event);
  const std::string path =
      event_path + "." + event.GetDescriptor()->FindFieldByNumber(event.action_case())->name();
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".duration_s", fault.duration_s()));
  ZINNIA_RETURN_IF_ERROR(validate_target(scenario, fault.target(), path + ".target"));
  ZINNIA_RETURN_IF_ERROR(validate_target(scenario, fault.peers(), path + ".peers"));
  ZINNIA_RETURN_IF_ERROR(validate_impairment(path + ".impairment", fault.impairment()));
  if (fault.has_impairment() != event.has_impair()) {
    return make_field_error(path, "impair requires an impairment, and other faults take none");
  }
  if (!event.has_impair() && !event.has_partition() &&
      (fault.has_peers() || fault.direction() != 0 || !fault.channels().empty())) {
    return make_field_error(path, "only partition and impair take peers, direction and channels");
  }
  if (fault.empty_disk() && fault.old_disk()) {
    return make_field_error(path, "empty_disk and old_disk exclude each other");
  }
  return fault.expect_refusal_of().empty()
             ? absl::OkStatus()
             : validate_vswitch_name(scenario, fault.expect_refusal_of(),
                                     path + ".expect_refusal_of");
}

bool starts_operation(const proto::Event& event) {
  return event.has_move() || event.has_split() || event.has_merge() || event.has_operation();
}

absl::Status validate_move_reference(const EventsByName& earlier_events, const std::string& name,
                                     const std::string& path) {
  const auto event = earlier_events.find(name);
  return event != earlier_events.end() &&
                 (starts_operation(*event->second) ||
                  std::ranges::any_of(event->second->cycle(), starts_operation))
             ? absl::OkStatus()
             : make_field_error(path, absl::StrCat("no earlier move is named '", name, "'"));
}

absl::Status validate_trigger(const EventsByName& earlier_events, const proto::Event& event,
                              const std::string& path) {
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".at_s", event.at_s()));
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".delay_s", event.delay_s()));
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".interval_s", event.interval_s()));
  if (!(event.probability() >= 0 && event.probability() <= 1)) {
    return make_field_error(path + ".probability", "expected 0 to 1");
  }
  if (event.concurrency() > kMaxConcurrency) {
    return make_field_error(path + ".concurrency", absl::StrCat("the limit is ", kMaxConcurrency));
  }
  if (event.phase() != proto::Event::PHASE_UNSPECIFIED) {
    return validate_move_reference(earlier_events, event.after(), path + ".after");
  }
  if (!event.after().empty() && !earlier_events.contains(event.after())) {
    return make_field_error(path + ".after",
                            absl::StrCat("no earlier event is named '", event.after(), "'"));
  }
  return absl::OkStatus();
}

absl::Status validate_action(const Scenario& scenario, const EventsByName& earlier_events,
                             const proto::Event& event, const std::string& path) {
  switch (event.action_case()) {
    case proto::Event::kMove:
      return validate_vswitch_name(scenario, event.move().of(), path + ".move.of");
    case proto::Event::kSplit:
      return validate_vswitch_name(scenario, event.split().of(), path + ".split.of");
    case proto::Event::kMerge:
      return validate_vswitch_name(scenario, event.merge().of(), path + ".merge.of");
    case proto::Event::kOperation:
      return event.operation().kind_case() > proto::OperationRequest::kMove
                 ? absl::OkStatus()
                 : make_field_error(path + ".operation",
                                    "expected cordon, uncordon, drain, rebalance, consolidate, "
                                    "spread, delete_switch or configure");
    case proto::Event::kCancel:
      return validate_move_reference(
          earlier_events, event.cancel().event().empty() ? event.after() : event.cancel().event(),
          path + ".cancel");
    case proto::Event::kCreate:
      return validate_vswitch_name(scenario, event.create().slice(), path + ".create.slice");
    case proto::Event::kUpdate:
      return validate_vswitch_name(scenario, event.update().name(), path + ".update.name");
    case proto::Event::kDelete:
      return validate_vswitch_name(scenario, event.delete_().slice(), path + ".delete.slice");
    case proto::Event::kKill:
    case proto::Event::kPause:
    case proto::Event::kRestart:
    case proto::Event::kCrash:
    case proto::Event::kPartition:
    case proto::Event::kImpair:
      return validate_fault(scenario, event, path);
    case proto::Event::kWaitForFile:
      return event.wait_for_file().empty()
                 ? make_field_error(path + ".wait_for_file", "expected a path")
                 : absl::OkStatus();
    case proto::Event::ACTION_NOT_SET:
      break;
  }
  return make_field_error(path, "expected an action, such as move, cancel or kill");
}

absl::Status validate_cycle(const Scenario& scenario, const proto::Event& event,
                            const std::string& path) {
  if (event.action_case() != proto::Event::ACTION_NOT_SET) {
    return make_field_error(path + ".cycle", "an event has either an action or a cycle");
  }
  for (int index = 0; index < event.cycle_size(); ++index) {
    const std::string item_path = absl::StrCat(path, ".cycle[", index, "]");
    proto::Event item = event.cycle(index);
    if (find_fault(item) == nullptr && !starts_operation(item)) {
      return make_field_error(item_path, "expected a move, an operation or a fault");
    }
    ZINNIA_RETURN_IF_ERROR(validate_action(scenario, {}, item, item_path));
    item.clear_action();
    if (item.ByteSizeLong() > 0) {
      return make_field_error(item_path, "an item of a cycle has an action and nothing else");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status validate_seconds(const std::string& path, double seconds) {
  return seconds >= 0 && seconds <= kMaxSeconds
             ? absl::OkStatus()
             : make_field_error(path, absl::StrCat("expected 0 to ", kMaxSeconds, " seconds"));
}

absl::Status validate_events(const Scenario& scenario) {
  EventsByName earlier_events;
  for (int index = 0; index < scenario.file.events_size(); ++index) {
    const proto::Event& event = scenario.file.events(index);
    const std::string path = absl::StrCat("events[", index, "]");
    ZINNIA_RETURN_IF_ERROR(validate_trigger(earlier_events, event, path));
    ZINNIA_RETURN_IF_ERROR(event.cycle().empty()
                               ? validate_action(scenario, earlier_events, event, path)
                               : validate_cycle(scenario, event, path));
    if (!event.controller().empty() &&
        std::ranges::none_of(scenario.nodes, [&](const NodeSpec& node) {
          return node.kind == NodeSpec::Kind::kController && node.name == event.controller();
        })) {
      return make_field_error(path + ".controller", "no controller is named " + event.controller());
    }
    if (!event.name().empty() && !earlier_events.emplace(event.name(), &event).second) {
      return make_field_error(path + ".name", "the name " + event.name() + " is used twice");
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::lab
