#include "simulation/checkers/protection_tracker.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kRepairTimeout = 5s;

}  // namespace

bool is_registered(const Reconciler& api, const SimulatedSwitch& host) {
  const absl::StatusOr<proto::SwitchView> view = api.get_switch(host.name);
  return host.is_alive() && view.ok() &&
         view->capacity().memory_bytes() == host.get_memory_capacity();
}

ProtectionTracker::ProtectionTracker(Cluster& cluster, const Slice& slice)
    : cluster_(cluster),
      slice_(slice),
      lost_machines_(slice.list_shard_names().size()),
      recent_members_(lost_machines_.size()) {
  cluster.add_observer(*this);
}

bool ProtectionTracker::may_hold_replica(const SimulatedSwitch& host, int vswitch_index) const {
  if (!slice_.is_created() || !cluster_.views.is_current()) {
    return true;
  }
  const proto::VSwitchView& vswitch = slice_.view.vswitches(vswitch_index);
  const Switches participants = cluster_.views.list_participants(vswitch);
  // Until a move commits, the last records may be on only one member of the new set.
  return participants.empty() || std::ranges::count(participants, &host) > 0 ||
         std::ranges::count(cluster_.views.list_former_members(vswitch), &host) > 0 ||
         std::ranges::count(recent_members_[vswitch_index], &host) > 0;
}

void ProtectionTracker::handle_crash(const SimulatedSwitch& crashing) {
  for (int index = 0; index < std::ssize(lost_machines_); ++index) {
    if (!crashing.is_gateway() && may_hold_replica(crashing, index)) {
      lost_machines_[index].insert(crashing.machine);
      repairable_since_ = cluster_.environment.get_time();
    }
  }
  if (count_lost_machines() > 1 && !std::exchange(has_double_fault_, true)) {
    cluster_.environment.write_trace("checker: {} has a double fault", slice_.spec.name());
  }
}

// The API's health alone is not enough, because a controller learns of a silent crash late.
bool ProtectionTracker::is_protected(const Reconciler& api, int vswitch_index) const {
  const proto::VSwitchView& vswitch = slice_.view.vswitches(vswitch_index);
  return vswitch.health() == proto::HEALTH_PROTECTED &&
         std::ranges::all_of(
             cluster_.views.list_members(vswitch),
             [&](const SimulatedSwitch* host) { return is_registered(api, *host); }) &&
         std::ranges::none_of(cluster_.views.list_pending_members(vswitch),
                              [&](const SimulatedSwitch* host) {
                                return lost_machines_[vswitch_index].contains(host->machine);
                              });
}

void ProtectionTracker::follow_vswitches(const Reconciler& api) {
  const auto& vswitches = slice_.view.vswitches();
  if (std::ranges::equal(vswitches, vswitch_ids_, {}, &proto::VSwitchView::id)) {
    return;
  }
  const std::vector<EndpointId> former_ids = std::exchange(vswitch_ids_, {});
  std::ranges::transform(vswitches, std::back_inserter(vswitch_ids_), &proto::VSwitchView::id);
  const auto former_machines = lost_machines_;
  const auto former_members = recent_members_;
  lost_machines_.resize(vswitches.size());
  recent_members_.resize(vswitches.size());
  for (int index = 0; !former_ids.empty() && index < vswitches.size(); ++index) {
    const size_t former = std::ranges::find(former_ids, vswitch_ids_[index]) - former_ids.begin();
    const bool is_new = former == former_ids.size();
    lost_machines_[index] = is_new ? std::set<size_t>() : former_machines[former];
    recent_members_[index] = is_new ? Switches() : former_members[former];
    // A controller may place a new shard on a switch whose crash it has not noticed.
    for (const SimulatedSwitch* host : cluster_.views.list_members(vswitches[index])) {
      if (is_new && !is_registered(api, *host)) {
        lost_machines_[index].insert(host->machine);
        repairable_since_ = cluster_.environment.get_time();
      }
    }
  }
  has_double_fault_ = count_lost_machines() > (has_double_fault_ ? 0 : 1);
}

void ProtectionTracker::handle_views(const Reconciler& api) {
  follow_vswitches(api);
  for (int index = 0; index < slice_.view.vswitches_size(); ++index) {
    if (slice_.view.vswitches(index).health() != proto::HEALTH_UNAVAILABLE) {
      recent_members_[index] = cluster_.views.list_members(slice_.view.vswitches(index));
    }
    if (!lost_machines_[index].empty() && cluster_.views.is_current() && is_protected(api, index)) {
      cluster_.environment.write_trace("checker: vswitch {} is protected again",
                                       slice_.view.vswitches(index).id());
      lost_machines_[index].clear();
      has_double_fault_ &= count_lost_machines() > 0;
    }
  }
}

void ProtectionTracker::handle_tick() {
  const Time now = cluster_.environment.get_time();
  if (has_double_fault_ || cluster_.repair_delaying_fault_count > 0 || count_lost_machines() == 0 ||
      !has_spare_capacity()) {
    repairable_since_ = now;
  } else if (now - repairable_since_ > kRepairTimeout) {
    cluster_.environment.write_trace(
        "checker: the repair of {} is overdue, so the next loss is a single fault",
        slice_.spec.name());
    std::ranges::fill(lost_machines_, std::set<size_t>());
  }
}

bool ProtectionTracker::has_spare_capacity() const {
  std::set<size_t> machines;
  for (const auto& host : cluster_.switches) {
    if (host->is_alive() && !host->is_gateway()) {
      machines.insert(host->machine);
    }
  }
  return machines.size() > slice_.spec.backups();
}

size_t ProtectionTracker::count_lost_machines() const {
  std::set<size_t> machines;
  for (const std::set<size_t>& lost : lost_machines_) {
    machines.insert(lost.begin(), lost.end());
  }
  return machines.size();
}

}  // namespace zinnia::simulation
