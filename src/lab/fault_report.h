#pragma once

#include <cstdint>
#include <vector>

#include "lab/report.h"

namespace zinnia::lab {

// The send times in which `tenant_id` may lose packets. Only the end of a gateway's process opens a
// window, or the loss of a second machine before protection has returned. No window depends on a
// measured delay.
std::vector<traffic::Window> make_fault_windows(const Observations& observations,
                                                uint32_t tenant_id);

// Whether every vswitch that lost a replica, and has a machine for a new one, was protected again.
bool has_protection_returned(const Observations& observations);

// Fills in the group `faults`.
void add_faults(const Observations& observations, const traffic::ExcessAnalysis& analysis,
                const Windows& windows, proto::Report& report);

}  // namespace zinnia::lab
