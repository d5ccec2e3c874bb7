#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Appends what stopping switch `name` now is known to harm: each replica, unacknowledged output,
// relay and attachment.
void add_known_blockers(const ClusterState& state, const std::string& name,
                        std::vector<std::string>& blockers);

// Appends a blocker if switch `name` is not connected, and a lost write may have given it an
// endpoint.
void add_unreported_blocker(const ClusterState& state, const std::string& name,
                            std::vector<std::string>& blockers);

// Both of the above, and the detours through the switch. A cordoned switch without blockers is safe
// to stop.
void add_blockers(const ClusterState& state, const std::string& name,
                  std::vector<std::string>& blockers);

// Appends what no drain of the connected switch `name` can move at present: an unconfirmed or
// unavailable vswitch, the attachments of the latter, and an endpoint that the store has lost.
void add_predicted_blockers(const ClusterState& state, const std::string& name,
                            bool allows_packet_loss, std::vector<std::string>& blockers);

// Replaces view.blockers with the first of `blockers` and the number of the others.
void set_blockers(proto::OperationView& view, std::span<const std::string> blockers);

// Lists `names` as the result of a drain or a consolidation. One that cordons also lists the empty
// switches in its scope that earlier ones have cordoned.
void set_emptied_switches(const ClusterState& state, std::set<std::string> names,
                          proto::OperationView& view);

// Replaces the stored verdict of a successful drain or consolidation by what is true now. That of a
// drain covers the switches that its machine or site has now.
void update_verdict(const ClusterState& state, proto::OperationView& view);

}  // namespace zinnia::reconciler
