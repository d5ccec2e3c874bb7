#pragma once

// Mounts can change while a gateway runs, and device numbers at a reboot. The record of a gateway's
// former process shows neither, so the socket files of a new process are also compared under the
// present mounts alone.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Refuses `successor`, a new process of a gateway, if one of its sockets is the file that another
// slice holds or has reserved under another path, at that gateway or another one of its
// machine.
absl::Status check_socket_files(const ClusterState& state, const proto::Hello& successor);

}  // namespace zinnia::reconciler
