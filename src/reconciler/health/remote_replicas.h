#pragma once

// The non-voting replica in another site that a slice with `remote_replica` has for each vswitch.
// See docs/site-loss.md.

#include <optional>
#include <string>

#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

// Refuses an update under which a NAT could reuse the port of a lost mapping. `previous` is empty
// for a new slice.
absl::Status check_nat_updates(const Step& step, const proto::SliceSpec& spec,
                               const proto::SliceRecord& previous);

// Adds, replaces or removes one. A complete replica stays until its successor is complete.
void maintain_remote_replica(const VSwitchStep& vswitch);

// Why the vswitch lacks a requested remote replica that is up to date, if it does.
std::optional<std::string> diagnose_remote_replica(const ClusterState& state,
                                                   const proto::VSwitchRecord& vswitch);
// Requires a remote replica in `placement`.
proto::RemoteReplicaView build_remote_replica_view(const ClusterState& state,
                                                   const proto::Placement& placement);

// The complete remote replica that has answered the fence with a later log than `survivor`, which
// may be null. Without one, returns `survivor`.
const proto::Member* find_latest_copy(const ClusterState& state, const proto::Placement& placement,
                                      const proto::Member* survivor);

}  // namespace zinnia::reconciler
