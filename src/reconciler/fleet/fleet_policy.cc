#include "reconciler/fleet/fleet_policy.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/name_checks.h"
#include "spec/slice_validation.h"

namespace zinnia::reconciler {
namespace {

using NameList = google::protobuf::RepeatedPtrField<std::string>;

constexpr uint32_t kMaxConcurrentMoves = 1024;
constexpr int kMaxSiteRttCount = 20'000;
// CPU load is noisy and not additive, so its limit is this far below max_utilization.
constexpr double kCpuMargin = 0.1;

proto::FleetRecord& edit_fleet(Step& step) { return *step.edit_record(kFleetKey).mutable_fleet(); }

bool contains_name(const NameList& names, const std::string& name) {
  return std::binary_search(names.begin(), names.end(), name);
}

void update_name(NameList& names, const std::string& name, bool present) {
  const auto position = std::lower_bound(names.begin(), names.end(), name) - names.begin();
  if (present && !contains_name(names, name)) {
    *names.Add() = name;
    std::rotate(names.pointer_begin() + position, names.pointer_end() - 1, names.pointer_end());
  } else if (!present && contains_name(names, name)) {
    names.DeleteSubrange(static_cast<int>(position), 1);
  }
}

absl::Status check_range(std::string_view field, double value, double minimum, double maximum) {
  return value >= minimum && value <= maximum
             ? absl::OkStatus()
             : absl::InvalidArgumentError(
                   fmt::format("{} must be from {} to {}, not {}", field, minimum, maximum, value));
}

absl::Status validate_settings(const proto::PlannerSettings& settings) {
  absl::Status status;
  status.Update(
      check_range("max_concurrent_moves", settings.max_concurrent_moves(), 1, kMaxConcurrentMoves));
  status.Update(
      check_range("max_moves_per_switch", settings.max_moves_per_switch(), 1, kMaxConcurrentMoves));
  status.Update(check_range("switch_copy_bytes_per_s",
                            static_cast<double>(settings.switch_copy_bytes_per_s()), 1e6, 1e12));
  status.Update(check_range("max_utilization", settings.max_utilization(), 0.2, 0.99));
  status.Update(check_range("hot_utilization", settings.hot_utilization(), 0.2, 1));
  status.Update(check_range("peak_window_s", settings.peak_window_s(), 1, 31 * 86'400));
  status.Update(check_range("rebalance_interval_s", settings.rebalance_interval_s(), 0, 86'400));
  status.Update(
      check_range("the number of site_rtts", settings.site_rtts_size(), 0, kMaxSiteRttCount));
  if (settings.hot_utilization() <= settings.max_utilization()) {
    status.Update(absl::InvalidArgumentError(
        fmt::format("hot_utilization ({}) must exceed max_utilization ({}), or moves oscillate",
                    settings.hot_utilization(), settings.max_utilization())));
  }
  for (const auto& [field, value] : {std::pair("consolidate_at", settings.consolidate_at()),
                                     std::pair("spread_at", settings.spread_at())}) {
    if (!value.empty() && !parse_time_of_day(value)) {
      status.Update(
          absl::InvalidArgumentError(fmt::format("{} must be HH:MM in UTC, or off", field)));
    }
  }
  if (!settings.spread_at().empty() && settings.spread_at() == settings.consolidate_at()) {
    status.Update(absl::InvalidArgumentError("spread_at must differ from consolidate_at"));
  }
  return status;
}

proto::PlannerSettings apply_default_settings(const proto::PlannerSettings& overrides) {
  proto::PlannerSettings settings;
  settings.set_max_concurrent_moves(64);
  settings.set_max_moves_per_switch(8);
  settings.set_switch_copy_bytes_per_s(1'000'000'000);
  settings.set_max_utilization(0.8);
  settings.set_hot_utilization(0.85);
  settings.set_peak_window_s(86'400);
  settings.set_consolidate_at("");
  settings.set_spread_at("");
  settings.set_auto_return(true);
  settings.set_rebalance_interval_s(0);
  settings.MergeFrom(overrides);
  return settings;
}

}  // namespace

proto::PlannerSettings get_settings(const StoreCache& store) {
  return apply_default_settings(store.get_fleet().settings());
}

planner::Load get_utilization_limits(const proto::PlannerSettings& settings) {
  const double limit = settings.max_utilization();
  return {{limit, limit, limit, limit - kCpuMargin}};
}

absl::Status update_settings(Step& step, const proto::PlannerSettings& changes) {
  proto::PlannerSettings& settings = *edit_fleet(step).mutable_settings();
  settings.MergeFrom(changes);
  if (changes.spread_at() == "off") {
    settings.set_spread_at("");
  }
  std::map<std::pair<std::string, std::string>, double> rtts_ms;
  for (const proto::PlannerSettings::SiteRtt& entry : settings.site_rtts()) {
    if (!validate_name(entry.from()).ok() || !validate_name(entry.to()).ok() ||
        entry.from() == entry.to()) {
      return absl::InvalidArgumentError("site_rtts: from and to must be two different site names");
    }
    if (absl::Status status = check_range("rtt_ms", entry.rtt_ms(), 0, 60'000); !status.ok()) {
      return status;
    }
    rtts_ms[std::minmax(entry.from(), entry.to())] = entry.rtt_ms();
  }
  for (const proto::PlannerSettings::SiteRtt& entry : changes.site_rtts()) {
    for (const std::string& site : {entry.from(), entry.to()}) {
      // An entry of a former site may be removed.
      if (const absl::Status status =
              entry.rtt_ms() != 0 ? check_site_name(step.store, site) : absl::OkStatus();
          !status.ok()) {
        return absl::InvalidArgumentError("site_rtts: " + std::string(status.message()));
      }
    }
  }
  settings.clear_site_rtts();
  for (const auto& [sites, rtt_ms] : rtts_ms) {
    if (rtt_ms != 0) {
      proto::PlannerSettings::SiteRtt& entry = *settings.add_site_rtts();
      entry.set_from(sites.first);
      entry.set_to(sites.second);
      entry.set_rtt_ms(rtt_ms);
    }
  }
  return validate_settings(apply_default_settings(settings));
}

std::optional<int> parse_time_of_day(const std::string& text) {
  if (text.size() != 5 || text[2] != ':' || std::ranges::count_if(text, absl::ascii_isdigit) != 4) {
    return std::nullopt;
  }
  const int hours = std::stoi(text.substr(0, 2));
  const int minutes = std::stoi(text.substr(3));
  return hours < 24 && minutes < 60 ? std::optional(hours * 3600 + minutes * 60) : std::nullopt;
}

bool is_cordoned(const StoreCache& store, const proto::Hello& identity) {
  const proto::FleetRecord& fleet = store.get_fleet();
  return identity.is_stopping() || contains_name(fleet.cordoned_switches(), identity.name()) ||
         is_cordoned_by_consolidation(store, identity.name()) ||
         contains_name(fleet.cordoned_machines(), identity.machine()) ||
         contains_name(fleet.cordoned_sites(), identity.site());
}

bool is_cordoned_by_consolidation(const StoreCache& store, const std::string& name) {
  return contains_name(store.get_fleet().cordoned_standby_switches(), name);
}

bool is_on_standby(const StoreCache& store, const proto::Hello& identity) {
  const auto& standby = store.get_fleet().standby();
  const auto entry = std::ranges::lower_bound(standby, identity.name(), {},
                                              &proto::FleetRecord::Standby::switch_name);
  return entry != standby.end() && !entry->incarnation().empty() &&
         entry->incarnation() == identity.incarnation();
}

bool was_vacated(const StoreCache& store, const std::string& name) {
  return std::ranges::binary_search(store.get_fleet().standby(), name, {},
                                    &proto::FleetRecord::Standby::switch_name);
}

bool is_in_service(const StoreCache& store, const proto::Hello& identity) {
  return !is_cordoned(store, identity) && !is_on_standby(store, identity);
}

absl::StatusOr<std::vector<std::string>> select_switches(const StoreCache& store,
                                                         const proto::SwitchSelector& selector) {
  if (std::ranges::count(std::array{!selector.name().empty(), !selector.machine().empty(),
                                    !selector.site().empty(), selector.standby()},
                         true) != 1) {
    return absl::InvalidArgumentError("exactly one of name, machine, site and standby must be set");
  }
  std::vector<std::string> names;
  for (const proto::StoreRecord* record : store.list_records(kSwitchPrefix)) {
    const proto::Hello& identity = record->switch_record().identity();
    if (identity.name() == selector.name() ||
        (!selector.machine().empty() && identity.machine() == selector.machine()) ||
        (!selector.site().empty() && identity.site() == selector.site()) ||
        (selector.standby() && (is_on_standby(store, identity) ||
                                is_cordoned_by_consolidation(store, identity.name())))) {
      names.push_back(identity.name());
    }
  }
  if (names.empty() && !selector.standby()) {
    if (!selector.name().empty()) {
      return check_switch_name(store, selector.name());
    }
    return selector.site().empty() ? check_machine_name(store, selector.machine())
                                   : check_site_name(store, selector.site());
  }
  return names;
}

absl::StatusOr<std::vector<std::string>> cordon_switches(Step& step,
                                                         const proto::SwitchSelector& selector) {
  if (selector.standby()) {
    return absl::InvalidArgumentError("standby selects switches for uncordon only");
  }
  auto names = select_switches(step.store, selector);
  if (names.ok()) {
    proto::FleetRecord& fleet = edit_fleet(step);
    update_name(*fleet.mutable_cordoned_switches(), selector.name(), !selector.name().empty());
    update_name(*fleet.mutable_cordoned_machines(), selector.machine(),
                !selector.machine().empty());
    update_name(*fleet.mutable_cordoned_sites(), selector.site(), !selector.site().empty());
  }
  return names;
}

absl::StatusOr<std::vector<std::string>> uncordon_switches(Step& step,
                                                           const proto::SwitchSelector& selector) {
  auto names = select_switches(step.store, selector);
  if (!names.ok()) {
    return names;
  }
  for (const uint64_t id : step.store.get_indexes().running_planned_operation_ids) {
    for (const std::string& name : *names) {
      if (contains_name(step.store.find_operation(id)->vacated_switches(), name)) {
        return absl::FailedPreconditionError(
            fmt::format("operation {} is emptying switch {}; cancel it first", id, name));
      }
    }
  }
  proto::FleetRecord& fleet = edit_fleet(step);
  // As after a restart, the entry stays and marks its site as consolidated until the next spread.
  for (proto::FleetRecord::Standby& entry : *fleet.mutable_standby()) {
    if (std::ranges::count(*names, entry.switch_name()) != 0) {
      entry.clear_incarnation();
    }
  }
  for (const std::string& name : *names) {
    update_name(*fleet.mutable_cordoned_standby_switches(), name, false);
  }
  update_name(*fleet.mutable_cordoned_sites(), selector.site(), false);
  for (const std::string& name : selector.standby() ? std::vector<std::string>() : *names) {
    const proto::Hello& identity = step.state.get_identity(name);
    update_name(*fleet.mutable_cordoned_switches(), name, false);
    if (selector.name().empty()) {
      update_name(*fleet.mutable_cordoned_machines(), identity.machine(), false);
    }
    const bool is_site_cordoned = contains_name(fleet.cordoned_sites(), identity.site());
    if (is_site_cordoned || contains_name(fleet.cordoned_machines(), identity.machine())) {
      return absl::FailedPreconditionError(
          fmt::format("switch {} is cordoned with its {} {}; uncordon that instead", name,
                      is_site_cordoned ? "site" : "machine",
                      is_site_cordoned ? identity.site() : identity.machine()));
    }
  }
  return names;
}

void cordon_standby_switches(Step& step, std::span<const std::string> names) {
  for (const std::string& name : names) {
    update_name(*edit_fleet(step).mutable_cordoned_standby_switches(), name, true);
  }
}

void update_standby(Step& step, std::span<const std::string> removed,
                    std::span<const std::string> added) {
  proto::FleetRecord& fleet = edit_fleet(step);
  std::map<std::string, IncarnationId> standby;
  for (const proto::FleetRecord::Standby& entry : fleet.standby()) {
    standby[entry.switch_name()] = entry.incarnation();
  }
  for (const std::string& name : removed) {
    standby.erase(name);
  }
  for (const std::string& name : added) {
    standby[name] = step.state.get_identity(name).incarnation();
  }
  fleet.clear_standby();
  for (const auto& [name, incarnation] : standby) {
    proto::FleetRecord::Standby& entry = *fleet.add_standby();
    entry.set_switch_name(name);
    entry.set_incarnation(incarnation);
  }
}

void claim_switches(Step& step, std::span<const std::string> names) {
  step.require_unchanged(kFleetKey);
  for (const std::string& name : names) {
    if (is_on_standby(step.store, step.state.get_identity(name))) {
      update_standby(step, {&name, 1}, {});
      step.events.push_back(fmt::format("switch {} leaves standby for a replica", name));
    }
  }
}

void erase_switch_policy(Step& step, const std::string& name) {
  update_standby(step, {&name, 1}, {});
  update_name(*edit_fleet(step).mutable_cordoned_switches(), name, false);
  update_name(*edit_fleet(step).mutable_cordoned_standby_switches(), name, false);
}

}  // namespace zinnia::reconciler
