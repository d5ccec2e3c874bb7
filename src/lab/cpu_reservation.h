#pragma once

#include <vector>

#include "lab/scenario.h"

namespace zinnia::lab {

// Gives `--packet-cpu` to each switch that has several CPUs, the first of which nothing else in the
// topology names, and likewise `--send-cpu` for the second of three or more. If there is such a
// switch, sets `shared_cpus` to the `allowed_cpus` that no packet thread, generator or proxy has,
// and confines the nodes without a CPU set to them.
void reserve_packet_cpus(Scenario& scenario, const std::vector<int>& allowed_cpus);

}  // namespace zinnia::lab
