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
    for (const proto::VSwitchSpec& vswitch : tenant.slice().vswitches()) {
      if (matches_pattern(name.slice, tenant.slice().name()) &&
          matches_pattern(name.vswitch, vswitch.name())) {
        return absl::OkStatus();
      }
    }
  }
  return make_field_error(path, absl::StrCat("no tenant matches '", text, "'"));
}

absl::Status validate_fault(const Scenario& scenario, const proto::Event::Fault& fault,
                            const std::string& path) {
  const proto::Target& target = fault.target();
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".duration_s", fault.duration_s()));
  if (std::ranges::none_of(scenario.nodes, [&](const NodeSpec& node) {
        return matches_pattern(target.name(), node.name) &&
               matches_pattern(target.site(), node.site);
      })) {
    return make_field_error(path + ".target", "no process matches its name and site");
  }
  switch (target.role()) {
    case proto::Target::ROLE_UNSPECIFIED:
    case proto::Target::ROLE_CONTROLLER:
    case proto::Target::ROLE_STORE_LEADER:
      return absl::OkStatus();
    default:
      return validate_vswitch_name(scenario, target.of(), path + ".target.of");
  }
}

absl::Status validate_move_reference(const EventsByName& earlier_events, const std::string& name,
                                     const std::string& path) {
  const auto event = earlier_events.find(name);
  return event != earlier_events.end() &&
                 (event->second->has_move() || event->second->has_operation())
             ? absl::OkStatus()
             : make_field_error(path, absl::StrCat("no earlier move is named '", name, "'"));
}

absl::Status validate_trigger(const EventsByName& earlier_events, const proto::Event& event,
                              const std::string& path) {
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".at_s", event.at_s()));
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".delay_s", event.delay_s()));
  ZINNIA_RETURN_IF_ERROR(validate_seconds(path + ".interval_s", event.interval_s()));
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
    case proto::Event::kOperation:
      return event.operation().kind_case() > proto::OperationRequest::kMove
                 ? absl::OkStatus()
                 : make_field_error(
                       path + ".operation",
                       "expected cordon, uncordon, drain, rebalance, consolidate or configure");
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
      return validate_fault(scenario, event.kill(), path + ".kill");
    case proto::Event::kPause:
      return validate_fault(scenario, event.pause(), path + ".pause");
    case proto::Event::kRestart:
      return validate_fault(scenario, event.restart(), path + ".restart");
    case proto::Event::ACTION_NOT_SET:
      break;
  }
  return make_field_error(path,
                          "expected move, cancel, create, update, delete, kill, pause or restart");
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
    ZINNIA_RETURN_IF_ERROR(validate_action(scenario, earlier_events, event, path));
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
