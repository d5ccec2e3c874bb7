#pragma once

// A switch knows only the traffic of its own paths, but all paths between two sites may share one
// link. The controller therefore adds them up for the capacity proof of each move that changes a
// site. See journal/bugs/MOV-62-other-paths-share-a-narrow-link.md.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

using SiteTrafficList = google::protobuf::RepeatedPtrField<proto::SiteTraffic>;

// Both return an entry for each path between sites to which the endpoint's move adds traffic.
SiteTrafficList list_site_traffic(const ClusterState& state, const proto::VSwitchRecord& vswitch);
SiteTrafficList list_site_traffic(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment);

}  // namespace zinnia::reconciler
