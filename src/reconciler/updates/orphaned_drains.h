#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Ends the link drains whose update was lost with the store. A drain fence cannot do that, because
// the endpoints of a slice that is outdated or unknown get no update until an operator applies it.
class OrphanedDrains {
 public:
  explicit OrphanedDrains(const ClusterState& state) : state_(state) {}

  void handle_report(ConnectionId connection, const proto::SwitchMessage& message);
  // Resumes each such endpoint once its neighbors show that the update has reached none of them.
  void add_resumptions(std::vector<OutgoingMessage>& messages);

 private:
  const ClusterState& state_;
  // The endpoints that wait for a drain fence, with a version of an earlier store generation.
  std::set<std::pair<ConnectionId, EndpointId>> waiting_endpoints_;
};

}  // namespace zinnia::reconciler
