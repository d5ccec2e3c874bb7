#include "reconciler/moves/snapshot_sources.h"

#include <algorithm>
#include <tuple>

namespace zinnia::reconciler {
namespace {

auto rank_snapshot_source(const ClusterState& state, const proto::Placement& placement,
                          const proto::Member& source, const proto::Member& learner) {
  const proto::Hello& host = state.get_identity(source.switch_name());
  const proto::Hello& learner_host = state.get_identity(learner.switch_name());
  return std::tuple(host.site() != learner_host.site(),
                    &source == &get_primary(placement.current()),
                    host.machine() != learner_host.machine());
}

MemberList list_snapshot_sources(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                                 const proto::Member& learner) {
  const proto::Placement& placement = vswitch.placement();
  MemberList sources = list_backups(placement.current());
  // Each failed attempt has allocated an epoch, and the next one starts with the other backup.
  if ((vswitch.last_epoch() - placement.current().epoch()) % 2 != 0) {
    std::ranges::reverse(sources);
  }
  std::erase_if(sources, [&](const proto::Member* backup) {
    // A fenced backup does not have the survivor's log.
    return is_recovering(placement) || !state.is_backup_healthy(placement, *backup) ||
           state.is_path_broken(*backup, learner);
  });
  sources.push_back(&get_primary(placement.current()));
  return sources;
}

}  // namespace

Learners plan_learners(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                       const google::protobuf::RepeatedPtrField<proto::Member>& members) {
  const proto::Placement& placement = vswitch.placement();
  Learners learners;
  for (const proto::Member& member : members) {
    if (find_member(placement.current(), member.incarnation()) != nullptr) {
      continue;
    }
    // Equally good sources take turns.
    const proto::Member* source = std::ranges::min(
        list_snapshot_sources(state, vswitch, member), {}, [&](const proto::Member* candidate) {
          return std::pair(rank_snapshot_source(state, placement, *candidate, member),
                           std::ranges::count_if(learners, [&](const proto::Learner& earlier) {
                             return earlier.snapshot_source().replica_id() ==
                                    candidate->replica_id();
                           }));
        });
    const auto local = std::ranges::find_if(learners, [&](const proto::Learner& earlier) {
      return is_in_site_of(state, member.switch_name(), earlier.member());
    });
    if (!is_in_site_of(state, member.switch_name(), *source) && local != learners.end()) {
      source = &local->member();
    }
    proto::Learner learner;
    *learner.mutable_member() = member;
    *learner.mutable_snapshot_source() = *source;
    learners.Add(std::move(learner));
  }
  return learners;
}

}  // namespace zinnia::reconciler
