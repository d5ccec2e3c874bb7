#pragma once

#include <string>
#include <vector>

#include "zinnia/api.pb.h"

namespace zinnia::reconciler {

struct ClusterState;

// What the reachable switches report, sorted by sites.
std::vector<proto::DetourView> list_detours(const ClusterState& state);
std::string describe_detour(const proto::DetourView& detour);
// Adds each detour to `status`, also as a problem.
void add_detours(const ClusterState& state, proto::ClusterStatus& status);

}  // namespace zinnia::reconciler
