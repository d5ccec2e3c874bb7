#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Describes each outgoing link that the primary or the gateway reports as stalled.
std::vector<std::string> list_stalled_paths(const ClusterState& state,
                                            const proto::VSwitchRecord& vswitch);
std::vector<std::string> list_stalled_paths(const ClusterState& state,
                                            const proto::AttachmentRecord& attachment);

// Stores that list when it changes, so that every controller replica derives the same events.
// `changed_at` is when this replica saw the last change of the stored paths.
void record_stalled_paths(Step& step, const proto::VSwitchRecord& vswitch, Time changed_at);
void record_stalled_paths(Step& step, const proto::AttachmentRecord& attachment, Time changed_at);

}  // namespace zinnia::reconciler
