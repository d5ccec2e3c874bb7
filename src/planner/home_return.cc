#include "planner/home_return.h"

#include <algorithm>
#include <tuple>

#include "planner/delay.h"
#include "planner/slice_filter.h"

namespace zinnia::planner {
namespace {

// The site to which the primary returns.
Index get_home_site(const Fleet& fleet, const VSwitch& vswitch) {
  if (!vswitch.home.empty() && vswitch.home.front() != kNoIndex) {
    return fleet.switches[vswitch.home.front()].site;
  }
  if (vswitch.is_displaced_from_site) {
    return vswitch.required_site;
  }
  const Index site = fleet.switches[vswitch.replicas.front()].site;
  // A shard that a split has created beside displaced siblings returns with them.
  for (const Index index : vswitch.siblings) {
    const VSwitch& sibling = fleet.vswitches[index];
    if (!sibling.home.empty() && sibling.home.front() != kNoIndex &&
        fleet.switches[sibling.replicas.front()].site == site) {
      return fleet.switches[sibling.home.front()].site;
    }
  }
  return site;
}

// The return of one vswitch.
class HomeReturn {
 public:
  HomeReturn(const Fleet& fleet, Assignment& assignment, Index index)
      : fleet_(fleet),
        assignment_(assignment),
        index_(index),
        vswitch_(fleet.vswitches[index]),
        replicas_(assignment.get_replicas(index)) {}

  // Returns whether any replica or the primary role moves.
  bool move_replicas() {
    for (size_t home_index = 0; home_index < vswitch_.home.size(); ++home_index) {
      const Index home = vswitch_.home[home_index];
      if (home != kNoIndex && std::ranges::count(replicas_, home) == 0) {
        replace_substitute(home, home_index == 0);
      }
    }
    if (!(restore_primary() || move_to_home_site()) || !restore_diversity() || raises_rack_risk()) {
      assignment_.set_replicas(index_, vswitch_.replicas);
    }
    return replicas_ != vswitch_.replicas;
  }

 private:
  Index get_site(Index host) const { return host == kNoIndex ? host : fleet_.switches[host].site; }

  bool can_take_load(Index host, const Load& load) const {
    return fleet_.switches[host].is_in_service() &&
           std::ranges::count(vswitch_.avoided_switches, host) == 0 &&
           assignment_.classify_fit(host, load) == Fit::kWithHeadroom;
  }

  // A switch that lacks headroom in a resource which the replica does not use is no target either.
  Index find_target(size_t replica_index, Index site, std::vector<Index> excluded_hosts) const {
    std::ranges::copy_if(
        assignment_.get_hosts(site), std::back_inserter(excluded_hosts), [&](Index host) {
          return assignment_.classify_fit(host, vswitch_.get_load(replica_index)) > Fit::kOnStandby;
        });
    return assignment_.find_target(index_, replica_index, site, fleet_.max_utilization,
                                   excluded_hosts);
  }

  // Nearer replicas are worth a shared rack, as in a first placement.
  bool raises_rack_risk() const {
    const auto get_host_site = [&](Index host) { return get_site(host); };
    return assignment_.compute_rack_risk(replicas_) >
               assignment_.compute_rack_risk(vswitch_.replicas) &&
           std::ranges::is_permutation(replicas_, vswitch_.replicas, {}, get_host_site,
                                       get_host_site);
  }

  // For a primary without a usable home switch. Returns whether its site has room for it.
  bool move_to_home_site() {
    const Index site = get_home_site(fleet_, vswitch_);
    for (size_t index = 0; index < (vswitch_.site_diversity ? 1 : replicas_.size()); ++index) {
      const Index target = get_site(replicas_[index]) != site
                               ? find_target(index, site, vswitch_.avoided_switches)
                               : kNoIndex;
      if (target != kNoIndex) {
        assignment_.set_replica(index_, index, target);
      }
    }
    return get_site(replicas_.front()) == site;
  }

  // How many more replicas `site` has than it had at home.
  ptrdiff_t count_excess_replicas(Index site) const {
    const auto is_in_site = [&](Index host) { return get_site(host) == site; };
    return std::ranges::count_if(replicas_, is_in_site) -
           std::ranges::count_if(vswitch_.home, is_in_site);
  }

  void replace_substitute(Index home, bool is_primary) {
    size_t substitute = replicas_.size();
    const auto get_rank = [&](size_t index) {
      return std::tuple(
          vswitch_.site_diversity && is_primary && get_site(replicas_[index]) == get_site(home),
          count_excess_replicas(get_site(replicas_[index])), (index == 0) == is_primary);
    };
    for (size_t index = 0; index < replicas_.size(); ++index) {
      if (std::ranges::count(vswitch_.home, replicas_[index]) == 0 &&
          assignment_.is_machine_free(index_, index, home) &&
          (substitute == replicas_.size() || get_rank(index) > get_rank(substitute))) {
        substitute = index;
      }
    }
    if (substitute == replicas_.size()) {
      return;
    }
    Index target = can_take_load(home, vswitch_.get_load(substitute)) ? home : kNoIndex;
    if (target == kNoIndex && count_excess_replicas(get_site(home)) < 0 &&
        get_site(replicas_[substitute]) != get_site(home)) {
      target = find_target(substitute, get_site(home), vswitch_.home);
    }
    if (target != kNoIndex) {
      assignment_.set_replica(index_, substitute, target);
    }
  }

  // Returns whether the primary is in its home site afterwards.
  bool restore_primary() {
    const Index home = vswitch_.home.empty() ? kNoIndex : vswitch_.home.front();
    const Index site = get_home_site(fleet_, vswitch_);
    for (size_t index = 1; index < replicas_.size(); ++index) {
      const Index host = replicas_[index];
      if ((host == home || (get_site(host) == site && get_site(replicas_.front()) != site)) &&
          can_take_load(host, vswitch_.primary_load - vswitch_.backup_load)) {
        assignment_.promote_backup(index_, index);
      }
    }
    return get_site(replicas_.front()) == site;
  }

  // Moves backups from the site to which the primary returns to the site that it leaves. Returns
  // whether site_diversity is satisfied afterwards.
  bool restore_diversity() {
    const Index site = get_site(replicas_.front());
    const Index former_site = get_site(vswitch_.replicas.front());
    for (size_t index = 1; vswitch_.site_diversity && index < replicas_.size(); ++index) {
      if (get_site(replicas_[index]) != site) {
        continue;
      }
      const Index target = find_target(index, former_site, vswitch_.avoided_switches);
      if (former_site == site || target == kNoIndex) {
        return false;
      }
      assignment_.set_replica(index_, index, target);
    }
    return true;
  }

  const Fleet& fleet_;
  Assignment& assignment_;
  Index index_;
  const VSwitch& vswitch_;
  // Follows the changes of `assignment_`.
  const std::vector<Index>& replicas_;
};

bool return_attachment(const Fleet& fleet, Index index, Assignment& assignment) {
  const Attachment& attachment = fleet.attachments[index];
  const Index home_site = fleet.switches[attachment.home].site;
  Index target = kNoIndex;
  if (std::ranges::count(attachment.targets, attachment.home) != 0 &&
      assignment.classify_fit(attachment.home, attachment.load) == Fit::kWithHeadroom) {
    target = attachment.home;
  } else if (fleet.switches[attachment.gateways.front()].site != home_site) {
    target = assignment.find_gateway(index, home_site);
  }
  if (target != kNoIndex) {
    assignment.set_gateways(index, {target});
  }
  return target != kNoIndex;
}

// If only a part of a slice can return, that may exceed its RTT bound. Undoes the returns of each
// such pair of a vswitch and an attachment, and returns whether there was one.
bool undo_partial_returns(const Fleet& fleet, const Slice& slice, Assignment& assignment,
                          Plan& plan) {
  const auto get_site = [&](Index host) { return fleet.switches[host].site; };
  bool has_changed = false;
  for (const Index vswitch : slice.vswitches) {
    for (const Index index : slice.attachments) {
      const Attachment& attachment = fleet.attachments[index];
      const Index site = get_site(assignment.get_replicas(vswitch).front());
      const auto is_valid = [&](Index gateway) {
        // A request may have chosen homes that exceed the bound.
        return keeps_rtt_bound(fleet, vswitch, site, index, gateway) ||
               (site == get_home_site(fleet, fleet.vswitches[vswitch]) &&
                (attachment.home == kNoIndex || get_site(attachment.home) == get_site(gateway)));
      };
      if (!std::ranges::all_of(assignment.get_gateways(index), is_valid)) {
        assignment.set_replicas(vswitch, fleet.vswitches[vswitch].replicas);
        assignment.set_gateways(index, attachment.gateways);
        std::erase(plan.returned_vswitches, vswitch);
        std::erase(plan.returned_attachments, index);
        has_changed = true;
      }
    }
  }
  return has_changed;
}

void undo_returns(const Fleet& fleet, const Slice& slice, Assignment& assignment, Plan& plan) {
  for (const Index index : slice.vswitches) {
    if (std::erase(plan.returned_vswitches, index) != 0) {
      assignment.set_replicas(index, fleet.vswitches[index].replicas);
    }
  }
  for (const Index index : slice.attachments) {
    if (std::erase(plan.returned_attachments, index) != 0) {
      assignment.set_gateways(index, fleet.attachments[index].gateways);
    }
  }
}

// Returns whether it has moved a backup.
bool separate_racks(const Fleet& fleet, Index index, Index site, Assignment& assignment) {
  const std::vector<Index>& replicas = assignment.get_replicas(index);
  const int former_risk = assignment.compute_rack_risk(replicas);
  int risk = former_risk;
  for (const Load& max_utilization : {fleet.max_utilization, kFullUtilization}) {
    for (size_t backup = 1; backup < replicas.size() && risk > 0; ++backup) {
      const Index backup_site = fleet.switches[replicas[backup]].site;
      const Index target = assignment.find_target(index, backup, backup_site, max_utilization,
                                                  fleet.vswitches[index].avoided_switches);
      if (target != kNoIndex && (site == kNoIndex || site == backup_site) &&
          assignment.predict_rack_risk(index, backup, target) < risk) {
        assignment.set_replica(index, backup, target);
        risk = assignment.compute_rack_risk(replicas);
      }
    }
  }
  return risk < former_risk;
}

}  // namespace

void return_endpoints(const Fleet& fleet, Index site, Assignment& assignment, Plan& plan) {
  const auto is_selected = [&](Index home) {
    return home != kNoIndex && (site == kNoIndex || fleet.switches[home].site == site);
  };
  for (Index index = 0; index < fleet.vswitches.size(); ++index) {
    const VSwitch& vswitch = fleet.vswitches[index];
    const Index home_site = get_home_site(fleet, vswitch);
    const bool is_outside_site = fleet.switches[vswitch.replicas.front()].site != home_site &&
                                 (site == kNoIndex || site == home_site);
    if ((is_outside_site || std::ranges::any_of(vswitch.home, is_selected)) &&
        fleet.can_move(index) && HomeReturn(fleet, assignment, index).move_replicas()) {
      plan.returned_vswitches.push_back(index);
    }
  }
  for (Index index = 0; index < fleet.attachments.size(); ++index) {
    if (is_selected(fleet.attachments[index].home) && return_attachment(fleet, index, assignment)) {
      plan.returned_attachments.push_back(index);
    }
  }
  SliceFilter filter = fleet.slice_filter;
  for (Index index = 0; index < fleet.slices.size(); ++index) {
    const Slice& slice = fleet.slices[index];
    while (slice.max_rtt_ms != kInfinity && undo_partial_returns(fleet, slice, assignment, plan)) {
    }
    if (!admit_slice(fleet, assignment, index, filter)) {
      undo_returns(fleet, slice, assignment, plan);
    }
  }
  for (Index index = 0; index < fleet.vswitches.size(); ++index) {
    if (fleet.can_move(index) && separate_racks(fleet, index, site, assignment)) {
      plan.separated_vswitches.push_back(index);
    }
  }
}

}  // namespace zinnia::planner
