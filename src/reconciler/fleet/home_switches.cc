#include "reconciler/fleet/home_switches.h"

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

}  // namespace

void update_home_switches(const StoreCache& store, const proto::MoveRecord& move,
                          const proto::Placement& placement, proto::VSwitchRecord& record) {
  const std::vector<std::string> before = list_switch_names(
      record.superseded_set().members().empty() ? placement.current() : record.superseded_set());
  const std::vector<std::string> after = list_switch_names(placement.pending());
  auto& home = *record.mutable_home_switches();
  const auto is_at_home = [&](const std::vector<std::string>& names, const std::string& name) {
    return &name == &home[0] ? names.front() == name : std::ranges::count(names, name) != 0;
  };
  const auto clear_reached_home = [&](const std::vector<std::string>& names) {
    if (std::ranges::all_of(home, [&](const std::string& name) {
          return name.empty() || store.find_switch(name) == nullptr || is_at_home(names, name);
        })) {
      home.Clear();
    }
  };
  // The switches that were missing from the home may have been deleted since the last move.
  clear_reached_home(before);
  const proto::OperationRecord* operation = store.find_operation(move.view().operation_id());
  if (operation == nullptr || operation->view().request().has_drain()) {
    if (home.empty()) {
      home.Assign(before.begin(), before.end());
    }
  } else {
    for (std::string& name : home) {
      if (!is_planned(*operation) || (is_at_home(before, name) && !is_at_home(after, name))) {
        name.clear();
      }
    }
  }
  clear_reached_home(after);
}

}  // namespace zinnia::reconciler
