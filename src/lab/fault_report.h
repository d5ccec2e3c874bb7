#pragma once

#include <cstdint>
#include <vector>

#include "lab/report.h"

namespace zinnia::lab {

// The windows of the faults that affect `tenant_id`, each widened by the tenant's steady-state
// maximum delay. A loss is exempted only within one of them.
std::vector<traffic::Window> make_fault_windows(const Observations& observations,
                                                uint32_t tenant_id);

// Fills in the group `faults`.
void add_faults(const Observations& observations, proto::Report& report);

}  // namespace zinnia::lab
