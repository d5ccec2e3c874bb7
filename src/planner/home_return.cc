#include "planner/home_return.h"

#include <algorithm>
#include <tuple>

namespace zinnia::planner {
namespace {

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
    if (!restore_primary() || !restore_diversity()) {
      assignment_.set_replicas(index_, vswitch_.replicas);
    }
    return replicas_ != vswitch_.replicas;
  }

 private:
  Index get_site(Index host) const { return host == kNoIndex ? host : fleet_.switches[host].site; }

  bool can_take_load(Index host, const Load& load) const {
    return fleet_.switches[host].is_in_service() &&
           std::ranges::count(vswitch_.avoided_switches, host) == 0 &&
           assignment_.has_capacity(host, load, fleet_.max_utilization);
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
      target = assignment_.find_target(index_, substitute, get_site(home), fleet_.max_utilization,
                                       vswitch_.home);
    }
    if (target != kNoIndex) {
      assignment_.set_replica(index_, substitute, target);
    }
  }

  // Returns whether the primary is in its home site afterwards.
  bool restore_primary() {
    const Index home = vswitch_.home.front();
    const Index site = get_site(home != kNoIndex ? home : vswitch_.replicas.front());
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
      const Index target = assignment_.find_target(
          index_, index, former_site, fleet_.max_utilization, vswitch_.avoided_switches);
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

}  // namespace

std::vector<Index> return_replicas(const Fleet& fleet, Index site, Assignment& assignment) {
  std::vector<Index> returned;
  for (Index index = 0; index < fleet.vswitches.size(); ++index) {
    const bool is_selected = std::ranges::any_of(fleet.vswitches[index].home, [&](Index home) {
      return home != kNoIndex && (site == kNoIndex || fleet.switches[home].site == site);
    });
    if (is_selected && fleet.can_move(index) &&
        HomeReturn(fleet, assignment, index).move_replicas()) {
      returned.push_back(index);
    }
  }
  return returned;
}

}  // namespace zinnia::planner
