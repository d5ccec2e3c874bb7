#include "replication/skip_wait.h"

namespace zinnia {
namespace {

// A lost primary has already been silent for the failure timeout.
constexpr Duration kLostPrimaryWait = 1500us;

}  // namespace

Duration choose_skip_wait(const proto::Placement& placement, const proto::ReplicaSet& replica_set,
                          const DeposedPrimary& deposed, bool has_local_outputs,
                          Duration failure_timeout) {
  const auto is_presumed_live = [&](const proto::Member& former) {
    const ReplicaId id = former.replica_id();
    if (std::ranges::count(replica_set.members(), id, &proto::Member::replica_id) > 0) {
      return id != replica_set.members(0).replica_id();
    }
    return id == deposed.get_id() ? deposed.is_responsive()
                                  : std::ranges::count(placement.lost_replica_ids(), id) == 0;
  };
  const proto::ReplicaSet& recorded = placement.current();
  // A placement that does not even announce the epoch may lack its source as well.
  const bool is_outdated = std::max({recorded.epoch(), placement.pending().epoch(),
                                     placement.seal_epoch()}) < replica_set.epoch();
  const bool has_live_primary =
      has_local_outputs || is_outdated ||
      std::ranges::any_of(placement.retiring(), is_presumed_live) ||
      (recorded.epoch() < replica_set.epoch() && is_presumed_live(recorded.members(0)));
  return has_live_primary ? std::max(kLivePrimaryWait, 3 * failure_timeout) : kLostPrimaryWait;
}

}  // namespace zinnia
