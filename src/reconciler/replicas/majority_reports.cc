#include "reconciler/replicas/majority_reports.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

// A majority stores each handoff, so one of two members would report it. They can miss a recovery.
bool is_set_unchanged(const ClusterState& state, const proto::Placement& placement,
                      const proto::ReplicaSet& set) {
  return 2 <= std::ranges::count_if(set.members(), [&](const proto::Member& member) {
           return state.is_reachable(member) &&
                  state.get_replica_status(placement, member).replica_id() != 0;
         });
}

}  // namespace

Epoch get_latest_epoch(const proto::Placement& placement) {
  return std::max({placement.current().epoch(), placement.pending().epoch(),
                   placement.fence_epoch(), placement.resumption_set().epoch()});
}

bool has_unknown_epoch(const ClusterState& state, const proto::Placement& placement) {
  const Epoch latest_epoch = get_latest_epoch(placement);
  return std::ranges::any_of(list_replicas(placement), [&](const proto::Member* member) {
    const proto::ReplicaStatus& status = state.get_replica_status(placement, *member);
    return std::max(status.log_epoch(), status.undecided_epoch()) > latest_epoch;
  });
}

bool is_reported_by_majority(const ClusterState& state, const proto::Placement& placement) {
  return !has_unknown_epoch(state, placement) &&
         is_set_unchanged(state, placement, placement.current()) &&
         (!is_handoff_possible(placement) ||
          is_set_unchanged(state, placement, placement.pending()));
}

}  // namespace zinnia::reconciler
