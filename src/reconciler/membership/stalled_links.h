#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Describes each outgoing link that the primary or the gateway reports as stalled.
std::vector<std::string> list_stalled_paths(const ClusterState& state,
                                            const proto::VSwitchRecord& vswitch);
std::vector<std::string> list_stalled_paths(const ClusterState& state,
                                            const proto::AttachmentRecord& attachment);

// Stores that list when it changes, so that every controller replica derives the same events.
void record_stalled_paths(Step& step, const proto::VSwitchRecord& vswitch);
void record_stalled_paths(Step& step, const proto::AttachmentRecord& attachment);

}  // namespace zinnia::reconciler
