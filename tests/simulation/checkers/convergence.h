#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// Returns the first reason why the cluster has not converged, or an empty string. Converged means
// that every move and operation has ended, and that all controllers report every slice as protected
// on the same switches. Queries must confirm that: only the primary answers as one, and no switch
// outside the set holds flows. Every process is running.
std::string find_unconverged_state(const Cluster& cluster);

// Describes a backup whose statistics show another entry count than its primary's, or returns an
// empty string. The cluster has converged and the traffic has stopped.
std::string find_diverged_backup(const Cluster& cluster);

}  // namespace zinnia::simulation
