#pragma once

// Cordons, standby and the planner's settings, all of which the fleet record holds.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The usable share of each resource. That of the CPU is lower than max_utilization.
planner::Load get_utilization_limits(const proto::PlannerSettings& settings);
// Merges `changes` into the stored settings, unless the result is invalid.
absl::Status update_settings(Step& step, const proto::PlannerSettings& changes);
// Seconds since midnight of HH:MM, or nullopt for any other text.
std::optional<int> parse_time_of_day(const std::string& text);
// The consolidation or spread time of `site`, if it has its own.
std::optional<std::string> find_site_time(const proto::PlannerSettings& settings,
                                          const std::string& site, bool is_spread);

// The sites that have a registered switch or gateway.
std::set<std::string> list_sites(const StoreCache& store);
// Returns SITE/RACK, or an empty string without a rack.
std::string get_rack_path(const proto::Hello& identity);

// Checks `drain.to_sites`, and stores them until the drained site is uncordoned.
absl::Status record_evacuation(Step& step, const proto::DrainRequest& drain);
// Empty unless `site` is evacuated.
std::vector<std::string> list_evacuation_targets(const StoreCache& store, const std::string& site);

bool is_cordoned(const StoreCache& store, const proto::Hello& identity);
bool is_cordoned_by_consolidation(const StoreCache& store, const std::string& name);
bool is_on_standby(const StoreCache& store, const proto::Hello& identity);
// Whether the switch is on standby, or has left it by a restart since the last spread.
bool was_vacated(const StoreCache& store, const std::string& name);
// Whether the switch is neither cordoned nor on standby.
bool is_in_service(const StoreCache& store, const proto::Hello& identity);

// The sorted names of the registered switches that `selector` selects, gateways included.
absl::StatusOr<std::vector<std::string>> select_switches(const StoreCache& store,
                                                         const proto::SwitchSelector& selector);
// Each returns the selected switches.
absl::StatusOr<std::vector<std::string>> cordon_switches(Step& step,
                                                         const proto::SwitchSelector& selector);
// Also ends their standby.
absl::StatusOr<std::vector<std::string>> uncordon_switches(Step& step,
                                                           const proto::SwitchSelector& selector);
// Adds a cordon that `uncordon --standby` removes, unlike an operator's own.
void cordon_standby_switches(Step& step, std::span<const std::string> names);
// Without those of a consolidation. Absent if there is none.
std::optional<proto::Cordons> list_operator_cordons(const StoreCache& store);
// Adds the cordons of lost writes, and sets FleetRecord.adopted_cordons_generation.
void adopt_operator_cordons(Step& step, const proto::Cordons& cordons);
// Takes the switches `removed` off standby, then puts `added` on standby.
void update_standby(Step& step, std::span<const std::string> removed,
                    std::span<const std::string> added);
// Sets Standby.has_missed_spread of the switches that `is_selected`.
void set_missed_spread(Step& step, bool has_missed_spread,
                       const std::function<bool(const std::string&)>& is_selected);
// Part of every transaction that places replicas on `names`. It ends their standby, and conflicts
// with a cordon or a deletion that commits first.
void claim_switches(Step& step, std::span<const std::string> names);
// Removes the cordon and the standby that name the switch itself.
void erase_switch_policy(Step& step, const std::string& name);

// Whether `machine` has a cordon of its own, whatever its switches, rack and site have.
bool is_machine_cordoned(const StoreCache& store, const std::string& machine);
// Lifts only that cordon of selector.machine(), and returns the switches that then have none.
absl::StatusOr<std::vector<std::string>> lift_machine_cordon(Step& step,
                                                             const proto::SwitchSelector& selector);

}  // namespace zinnia::reconciler
