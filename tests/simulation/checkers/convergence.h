#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// Returns the first reason why the cluster has not converged, or an empty string. Converged means
// that every move and operation has ended, every controller reports every slice as protected, each
// vswitch has its backups and its configuration, and nothing else is left of it on any switch.
std::string find_unconverged_state(const Cluster& cluster);

// Returns a description of a sender that retains packets, or of a backup that is behind its
// primary, or an empty string. The cluster has converged.
std::string find_backlog(const Cluster& cluster);

}  // namespace zinnia::simulation
