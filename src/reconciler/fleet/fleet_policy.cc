#include "reconciler/fleet/fleet_policy.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/suggestion.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/fleet/uncordon_requests.h"
#include "reconciler/state/settings.h"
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

bool has_cordon(const proto::FleetRecord& fleet, const proto::Hello& identity) {
  return contains_name(fleet.cordoned_switches(), identity.name()) ||
         contains_name(fleet.cordoned_standby_switches(), identity.name()) ||
         contains_name(fleet.cordoned_machines(), identity.machine()) ||
         contains_name(fleet.cordoned_racks(), get_rack_path(identity)) ||
         contains_name(fleet.cordoned_sites(), identity.site());
}

void erase_evacuation(proto::FleetRecord& fleet, const std::string& site) {
  auto& entries = *fleet.mutable_evacuations();
  const auto removed = std::ranges::remove(entries, site, &proto::FleetRecord::Evacuation::site);
  entries.erase(removed.begin(), removed.end());
}

absl::Status check_range(std::string_view field, double value, double minimum, double maximum) {
  return value >= minimum && value <= maximum
             ? absl::OkStatus()
             : absl::InvalidArgumentError(
                   fmt::format("{} must be from {} to {}, not {}", field, minimum, maximum, value));
}

absl::Status check_times(const std::string& consolidate_at, const std::string& spread_at,
                         const std::string& error_prefix) {
  for (const auto& [field, value] :
       {std::pair("consolidate_at", consolidate_at), std::pair("spread_at", spread_at)}) {
    if (!value.empty() && value != "off" && !parse_time_of_day(value)) {
      return absl::InvalidArgumentError(
          fmt::format("{}{} must be HH:MM in UTC, or off", error_prefix, field));
    }
  }
  return parse_time_of_day(spread_at) && spread_at == consolidate_at
             ? absl::InvalidArgumentError(error_prefix +
                                          "spread_at must differ from consolidate_at")
             : absl::OkStatus();
}

absl::Status validate_settings(const proto::PlannerSettings& settings) {
  absl::Status status;
  status.Update(
      check_range("max_concurrent_moves", settings.max_concurrent_moves(), 1, kMaxConcurrentMoves));
  status.Update(
      check_range("max_moves_per_switch", settings.max_moves_per_switch(), 1, kMaxConcurrentMoves));
  for (const auto& [field, value] :
       {std::pair("switch_copy_bytes_per_s", settings.switch_copy_bytes_per_s()),
        std::pair("machine_copy_bytes_per_s", settings.machine_copy_bytes_per_s()),
        std::pair("link_copy_bytes_per_s", settings.link_copy_bytes_per_s())}) {
    status.Update(check_range(field, static_cast<double>(value), 1e6, 1e12));
  }
  status.Update(check_range("committable_packets_per_s",
                            static_cast<double>(settings.committable_packets_per_s()), 1000, 1e9));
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
  status.Update(check_times(settings.consolidate_at(), settings.spread_at(), ""));
  for (const proto::PlannerSettings::SiteSchedule& entry : settings.site_schedules()) {
    status.Update(check_times(
        find_site_time(settings, entry.site(), false).value_or(settings.consolidate_at()),
        find_site_time(settings, entry.site(), true).value_or(settings.spread_at()),
        fmt::format("site_schedules: site {}: ", entry.site())));
  }
  return status;
}

// Keeps the last entry of each site, unless that has no time.
absl::Status merge_site_schedules(const ClusterState& state, const proto::PlannerSettings& changes,
                                  proto::PlannerSettings& settings) {
  const auto has_time = [](const proto::PlannerSettings::SiteSchedule& entry) {
    return entry.has_consolidate_at() || entry.has_spread_at();
  };
  for (const proto::PlannerSettings::SiteSchedule& entry : changes.site_schedules()) {
    // An entry of a former site may be removed.
    if (const absl::Status status = check_host_site_name(state.store, entry.site());
        has_time(entry) && !status.ok()) {
      return absl::InvalidArgumentError("site_schedules: " + std::string(status.message()));
    }
  }
  std::map<std::string, proto::PlannerSettings::SiteSchedule> schedules;
  for (const proto::PlannerSettings::SiteSchedule& entry : settings.site_schedules()) {
    schedules[entry.site()] = entry;
  }
  settings.clear_site_schedules();
  for (const auto& [site, entry] : schedules) {
    if (has_time(entry)) {
      *settings.add_site_schedules() = entry;
    }
  }
  return absl::OkStatus();
}

// Returns the SITE/RACK of SwitchSelector.rack.
absl::StatusOr<std::string> resolve_rack(const StoreCache& store, const std::string& name) {
  std::set<std::string> paths;
  std::set<std::string> matches;
  for (const proto::StoreRecord* record : store.list_records(kSwitchPrefix)) {
    const proto::Hello& identity = record->switch_record().identity();
    if (const std::string path = get_rack_path(identity); !path.empty()) {
      (path == name || identity.rack() == name ? matches : paths).insert(path);
    }
  }
  if (matches.empty()) {
    return absl::NotFoundError(fmt::format("unknown rack \"{}\"; {}", name,
                                           paths.empty()
                                               ? "no switch runs with --rack"
                                               : suggest_name(name, {paths.begin(), paths.end()})));
  }
  if (matches.size() > 1) {
    return absl::InvalidArgumentError(fmt::format("several sites have a rack {}; name one of {}",
                                                  name, fmt::join(matches, ", ")));
  }
  return *matches.begin();
}

absl::Status check_not_vacating(const StoreCache& store, std::span<const std::string> names) {
  for (const uint64_t id : store.get_indexes().running_planned_operation_ids) {
    for (const std::string& name : names) {
      if (contains_name(store.find_operation(id)->vacated_switches(), name)) {
        return absl::FailedPreconditionError(
            fmt::format("operation {} is emptying switch {}; cancel it first", id, name));
      }
    }
  }
  return absl::OkStatus();
}

// Erases the cordons that `uncordon` of `selector` ends. It selects the switches `names`.
// `CordonLists` is proto::FleetRecord or proto::Cordons.
template <typename CordonLists>
void erase_cordons(const ClusterState& state, const proto::SwitchSelector& selector,
                   const std::vector<std::string>& names, CordonLists& lists) {
  update_name(*lists.mutable_cordoned_machines(), selector.machine(), false);
  update_name(*lists.mutable_cordoned_racks(), selector.rack(), false);
  update_name(*lists.mutable_cordoned_sites(), selector.site(), false);
  for (const std::string& name : names) {
    const proto::Hello& identity = state.get_identity(name);
    update_name(*lists.mutable_cordoned_switches(), name, false);
    if (selector.name().empty()) {
      update_name(*lists.mutable_cordoned_machines(), identity.machine(), false);
    }
    if (selector.name().empty() && selector.machine().empty()) {
      update_name(*lists.mutable_cordoned_racks(), get_rack_path(identity), false);
    }
  }
}

proto::Cordons subtract_ended_cordons(const ClusterState& state, proto::Cordons cordons) {
  for (const proto::OperationRequest& request : list_uncordons_since_loss(state.store)) {
    const auto names = select_switches(state.store, request.uncordon());
    erase_cordons(
        state, request.uncordon(),
        names.ok() && !request.keeps_switch_cordons() ? *names : std::vector<std::string>(),
        cordons);
  }
  return cordons;
}

}  // namespace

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
  if (absl::Status status = merge_site_schedules(step.state, changes, settings); !status.ok()) {
    return status;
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

std::optional<std::string> find_site_time(const proto::PlannerSettings& settings,
                                          const std::string& site, bool is_spread) {
  const auto entry = std::ranges::find(settings.site_schedules(), site,
                                       &proto::PlannerSettings::SiteSchedule::site);
  if (entry == settings.site_schedules().end() ||
      !(is_spread ? entry->has_spread_at() : entry->has_consolidate_at())) {
    return std::nullopt;
  }
  const std::string& time = is_spread ? entry->spread_at() : entry->consolidate_at();
  return time == "off" ? "" : time;
}

std::set<std::string> list_sites(const StoreCache& store) {
  std::set<std::string> sites;
  for (const auto* index :
       {&store.get_indexes().switches_by_site, &store.get_indexes().gateways_by_site}) {
    for (const auto& [site, names] : index->get_entries()) {
      sites.insert(site);
    }
  }
  return sites;
}

std::string get_rack_path(const proto::Hello& identity) {
  return identity.rack().empty() ? "" : identity.site() + "/" + identity.rack();
}

absl::Status record_evacuation(Step& step, const proto::DrainRequest& drain) {
  const std::set<std::string> sites(drain.to_sites().begin(), drain.to_sites().end());
  if (sites.empty()) {
    return absl::OkStatus();
  }
  if (drain.of().site().empty() || sites.contains(drain.of().site())) {
    return absl::InvalidArgumentError("to_sites needs the drain of a site that is not among them");
  }
  absl::Status status;
  for (const std::string& site : sites) {
    status.Update(check_site_name(step.store, site));
  }
  if (status.ok()) {
    erase_evacuation(edit_fleet(step), drain.of().site());
    proto::FleetRecord::Evacuation& entry = *edit_fleet(step).add_evacuations();
    entry.set_site(drain.of().site());
    entry.mutable_to_sites()->Assign(sites.begin(), sites.end());
  }
  return status;
}

std::vector<std::string> list_evacuation_targets(const StoreCache& store, const std::string& site) {
  const auto& entries = store.get_fleet().evacuations();
  const auto entry = std::ranges::find(entries, site, &proto::FleetRecord::Evacuation::site);
  return entry != entries.end() ? std::vector(entry->to_sites().begin(), entry->to_sites().end())
                                : std::vector<std::string>();
}

bool is_cordoned(const StoreCache& store, const proto::Hello& identity) {
  return identity.is_stopping() || has_cordon(store.get_fleet(), identity);
}

bool is_machine_cordoned(const StoreCache& store, const std::string& machine) {
  return contains_name(store.get_fleet().cordoned_machines(), machine);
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
  if (std::ranges::count(
          std::array{!selector.name().empty(), !selector.machine().empty(),
                     !selector.rack().empty(), !selector.site().empty(), selector.standby()},
          true) != 1) {
    return absl::InvalidArgumentError(
        "exactly one of name, machine, rack, site and standby must be set");
  }
  const absl::StatusOr<std::string> rack =
      selector.rack().empty() ? std::string() : resolve_rack(store, selector.rack());
  if (!rack.ok()) {
    return rack.status();
  }
  std::vector<std::string> names;
  for (const proto::StoreRecord* record : store.list_records(kSwitchPrefix)) {
    const proto::Hello& identity = record->switch_record().identity();
    if (identity.name() == selector.name() ||
        (!selector.machine().empty() && identity.machine() == selector.machine()) ||
        (!rack->empty() && get_rack_path(identity) == *rack) ||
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
    if (!selector.rack().empty()) {
      update_name(*fleet.mutable_cordoned_racks(),
                  get_rack_path(step.state.get_identity(names->front())), true);
    }
  }
  return names;
}

absl::StatusOr<std::vector<std::string>> lift_machine_cordon(
    Step& step, const proto::SwitchSelector& selector) {
  auto names = select_switches(step.store, selector);
  if (absl::Status status = names.ok() ? check_not_vacating(step.store, *names) : names.status();
      !status.ok()) {
    return status;
  }
  proto::FleetRecord& fleet = edit_fleet(step);
  update_name(*fleet.mutable_cordoned_machines(), selector.machine(), false);
  std::erase_if(*names, [&](const std::string& name) {
    return has_cordon(fleet, step.state.get_identity(name));
  });
  return names;
}

absl::StatusOr<std::vector<std::string>> uncordon_switches(Step& step,
                                                           const proto::SwitchSelector& selector) {
  auto names = select_switches(step.store, selector);
  // A cordon outlasts the deletion of the last switch of its machine, rack or site.
  const proto::FleetRecord& stored = step.store.get_fleet();
  if (absl::IsNotFound(names.status()) &&
      (contains_name(stored.cordoned_machines(), selector.machine()) ||
       contains_name(stored.cordoned_racks(), selector.rack()) ||
       contains_name(stored.cordoned_sites(), selector.site()))) {
    names = std::vector<std::string>();
  }
  if (!names.ok()) {
    return names;
  }
  if (absl::Status status = check_not_vacating(step.store, *names); !status.ok()) {
    return status;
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
  if (!selector.standby()) {
    erase_cordons(step.state, selector, *names, fleet);
  }
  erase_evacuation(fleet, selector.site());
  for (const std::string& name : selector.standby() ? std::vector<std::string>() : *names) {
    const proto::Hello& identity = step.state.get_identity(name);
    for (const auto& [noun, cordoned, domain] :
         {std::tuple("site", &fleet.cordoned_sites(), identity.site()),
          std::tuple("rack", &fleet.cordoned_racks(), get_rack_path(identity)),
          std::tuple("machine", &fleet.cordoned_machines(), identity.machine())}) {
      if (contains_name(*cordoned, domain)) {
        return absl::FailedPreconditionError(fmt::format(
            "switch {} is cordoned with its {} {}; uncordon that instead", name, noun, domain));
      }
    }
  }
  return names;
}

void cordon_standby_switches(Step& step, std::span<const std::string> names) {
  for (const std::string& name : names) {
    update_name(*edit_fleet(step).mutable_cordoned_standby_switches(), name, true);
  }
}

std::optional<proto::Cordons> list_operator_cordons(const StoreCache& store) {
  const proto::FleetRecord& fleet = store.get_fleet();
  proto::Cordons cordons;
  *cordons.mutable_cordoned_switches() = fleet.cordoned_switches();
  *cordons.mutable_cordoned_machines() = fleet.cordoned_machines();
  *cordons.mutable_cordoned_racks() = fleet.cordoned_racks();
  *cordons.mutable_cordoned_sites() = fleet.cordoned_sites();
  return cordons.ByteSizeLong() != 0 ? std::optional(std::move(cordons)) : std::nullopt;
}

void adopt_operator_cordons(Step& step, const proto::Cordons& cordons) {
  proto::FleetRecord& fleet = edit_fleet(step);
  fleet.set_adopted_cordons_generation(step.store.get_generation());
  const proto::Cordons lost = subtract_ended_cordons(step.state, cordons);
  for (const auto& [noun, names, stored_names] :
       {std::tuple("switch", &lost.cordoned_switches(), fleet.mutable_cordoned_switches()),
        std::tuple("machine", &lost.cordoned_machines(), fleet.mutable_cordoned_machines()),
        std::tuple("rack", &lost.cordoned_racks(), fleet.mutable_cordoned_racks()),
        std::tuple("site", &lost.cordoned_sites(), fleet.mutable_cordoned_sites())}) {
    for (const std::string& name : *names) {
      if (!contains_name(*stored_names, name)) {
        update_name(*stored_names, name, true);
        step.events.push_back(
            fmt::format("{} {} was cordoned after the backup, and stays so", noun, name));
      }
    }
  }
}

void update_standby(Step& step, std::span<const std::string> removed,
                    std::span<const std::string> added) {
  proto::FleetRecord& fleet = edit_fleet(step);
  std::map<std::string, proto::FleetRecord::Standby> standby;
  for (const proto::FleetRecord::Standby& entry : fleet.standby()) {
    standby[entry.switch_name()] = entry;
  }
  for (const std::string& name : removed) {
    standby.erase(name);
  }
  for (const std::string& name : added) {
    standby[name].set_switch_name(name);
    standby[name].set_incarnation(step.state.get_identity(name).incarnation());
  }
  fleet.clear_standby();
  for (const auto& [name, entry] : standby) {
    *fleet.add_standby() = entry;
  }
}

void set_missed_spread(Step& step, bool has_missed_spread,
                       const std::function<bool(const std::string&)>& is_selected) {
  for (proto::FleetRecord::Standby& entry : *edit_fleet(step).mutable_standby()) {
    if (is_selected(entry.switch_name())) {
      entry.set_has_missed_spread(has_missed_spread);
    }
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
