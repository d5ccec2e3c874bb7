#include "reconciler/fleet/home_switches.h"

#include "reconciler/state/operation_records.h"

namespace zinnia::reconciler {
namespace {

// The planned primary comes first, because a failover does not change the home.
std::vector<std::string> list_switch_names(const proto::ReplicaSet& set) {
  std::vector<std::string> names;
  for (const proto::Member& member : set.members()) {
    names.insert(member.replica_id() == set.planned_primary_id() ? names.begin() : names.end(),
                 member.switch_name());
  }
  return names;
}

// Returns an empty string if `spec` sets no `site` for the vswitch.
std::string get_required_site(const StoreCache& store, const proto::VSwitchRecord& record,
                              const proto::SliceSpec& spec) {
  const auto vswitch = std::ranges::find(spec.vswitches(), store.get_config(record).name(),
                                         &proto::VSwitchSpec::name);
  return vswitch != spec.vswitches().end() ? vswitch->site() : "";
}

std::string get_required_site(const StoreCache& store, const proto::VSwitchRecord& record) {
  return get_required_site(store, record, store.get_slice_of(record).spec());
}

bool is_outside_site(const StoreCache& store, const std::string& name, const std::string& site) {
  const proto::SwitchRecord* host = store.find_switch(name);
  return !site.empty() && host != nullptr && host->identity().site() != site;
}

void discard_home_after_site_change(const StoreCache& store, const proto::MoveRecord& rollback,
                                    proto::VSwitchRecord& record) {
  const std::string site = get_required_site(store, record);
  if (rollback.has_original_site() && rollback.original_site() != site &&
      !record.home_switches().empty() && is_outside_site(store, record.home_switches(0), site)) {
    record.clear_home_switches();
  }
}

std::vector<std::string> list_former_switches(const proto::Placement& placement,
                                              const proto::VSwitchRecord& record) {
  return list_switch_names(record.superseded_set().members().empty() ? placement.current()
                                                                     : record.superseded_set());
}

}  // namespace

void record_displacement(const StoreCache& store, const proto::Placement& placement,
                         const std::string& next_primary, proto::VSwitchRecord& record) {
  const std::vector<std::string> names = list_former_switches(placement, record);
  const std::string site = get_required_site(store, record);
  const bool was_outside = is_outside_site(store, names.front(), site);
  if (record.home_switches().empty()) {
    record.mutable_home_switches()->Assign(names.begin(), names.end());
    if (was_outside) {
      record.mutable_home_switches(0)->clear();
    }
  }
  if (!was_outside && is_outside_site(store, next_primary, site)) {
    record.set_displaced_from_site(site);
  }
}

bool is_displaced_from_site(const StoreCache& store, const proto::VSwitchRecord& record) {
  const std::string& site = record.displaced_from_site();
  // A requested move may have given it a home outside the site since.
  return !site.empty() && site == get_required_site(store, record) &&
         is_outside_site(store, get_primary(record.placement().current()).switch_name(), site) &&
         (record.home_switches().empty() || !is_outside_site(store, record.home_switches(0), site));
}

void update_home_switches(const StoreCache& store, const proto::MoveRecord& move,
                          const proto::Placement& placement, const proto::ReplicaSet& next_set,
                          proto::VSwitchRecord& record) {
  const std::vector<std::string> before = list_former_switches(placement, record);
  const std::vector<std::string> after = list_switch_names(next_set);
  auto& home = *record.mutable_home_switches();
  const auto is_at_home = [&](const std::vector<std::string>& names, const std::string& name) {
    return &name == &home[0] ? names.front() == name : std::ranges::count(names, name) != 0;
  };
  const std::string site = get_required_site(store, record);
  const auto reset_reached_home = [&](const std::vector<std::string>& names) {
    if (!home.empty() && std::ranges::all_of(home, [&](const std::string& name) {
          return name.empty() || store.find_switch(name) == nullptr || is_at_home(names, name);
        })) {
      if (is_outside_site(store, home[0], site)) {
        home.Assign(names.begin(), names.end());
      } else {
        home.Clear();
      }
    }
  };
  // The switches that were missing from the home may have been deleted since the last move.
  reset_reached_home(before);
  const bool was_outside = is_outside_site(store, before.front(), site);
  const bool is_outside = is_outside_site(store, after.front(), site);
  const proto::OperationRecord* operation = store.find_operation(move.view().operation_id());
  if (operation != nullptr && operation->view().request().has_move()) {
    record.set_has_requested_primary(true);
  }
  // The rollback of a return displaces the vswitch again.
  if (operation == nullptr || operation->view().request().has_drain() ||
      move.view().reason() == kReturnRollbackReason) {
    record_displacement(store, placement, after.front(), record);
    if (home[0].empty() && was_outside && !is_outside) {
      home.Clear();
    }
  } else if (move.rollback()) {
    home = move.original_home_switches();
    discard_home_after_site_change(store, move, record);
  } else if (is_outside && !is_planned(*operation)) {
    home.Assign(after.begin(), after.end());
  } else {
    for (std::string& name : home) {
      // Without a primary's home, the entries outside `site` date from the displacement.
      const bool is_outdated =
          was_outside && !is_outside && home[0].empty() && is_outside_site(store, name, site);
      if (!is_planned(*operation) || is_outdated ||
          (is_at_home(before, name) && !is_at_home(after, name))) {
        name.clear();
      }
    }
  }
  reset_reached_home(after);
  if (!is_outside) {
    record.clear_displaced_from_site();
  }
}

void confirm_home_switches(Step& step, const proto::VSwitchRecord& record,
                           const google::protobuf::RepeatedPtrField<std::string>& backups) {
  if (!record.has_requested_primary()) {
    // The placement keeps its version.
    step.edit_record(make_key(kVSwitchPrefix, record.placement().vswitch_id()))
        .mutable_vswitch()
        ->set_has_requested_primary(true);
  }
  const std::vector<std::string> names = list_switch_names(record.placement().current());
  const auto& home = record.home_switches();
  if (!home.empty() && home[0] == names.front() &&
      std::ranges::all_of(
          backups, [&](const std::string& name) { return std::ranges::count(home, name) != 0; })) {
    return;
  }
  const EndpointId id = record.placement().vswitch_id();
  if (is_outside_site(step.store, names.front(), get_required_site(step.store, record))) {
    step.edit_vswitch(id).mutable_home_switches()->Assign(names.begin(), names.end());
  } else if (!home.empty()) {
    step.edit_vswitch(id).clear_home_switches();
  }
}

void record_original_home(const StoreCache& store, const proto::VSwitchRecord& record,
                          proto::MoveRecord& move) {
  *move.mutable_original_home_switches() = record.home_switches();
  move.set_original_site(get_required_site(store, record));
}

void restore_home_switches(const StoreCache& store, const proto::MoveRecord& rollback,
                           proto::VSwitchRecord& record) {
  *record.mutable_home_switches() = rollback.original_home_switches();
  if (record.home_switches().empty() || record.home_switches(0).empty()) {
    record.clear_home_switches();
    record.add_home_switches(rollback.view().target());
    record.mutable_home_switches()->MergeFrom(rollback.backups());
  }
  discard_home_after_site_change(store, rollback, record);
}

void discard_outdated_home(Step& step, const proto::VSwitchRecord& record,
                           const proto::SliceSpec& new_spec) {
  if (record.home_switches().empty()) {
    return;
  }
  const std::string site = get_required_site(step.store, record, new_spec);
  if (site != get_required_site(step.store, record) &&
      is_outside_site(step.store, record.home_switches(0), site)) {
    step.edit_vswitch(record.placement().vswitch_id()).clear_home_switches();
  }
}

}  // namespace zinnia::reconciler
