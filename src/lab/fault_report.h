#pragma once

#include <cstdint>
#include <vector>

#include "lab/report.h"

namespace zinnia::lab {

// The losses in the `verdict` of `tenant_id` that are outside its fault windows, in the order of
// their send times. Only the end of a gateway's process or a takeover from a faulty gateway opens a
// window, or the loss of a second machine before protection has returned.
std::vector<traffic::LostRange> list_unexempted_losses(const Observations& observations,
                                                       uint32_t tenant_id,
                                                       traffic::Verdict verdict);

// Whether every vswitch that lost a replica, and has a machine for a new one, was protected again.
bool has_protection_returned(const Observations& observations);

// Fills in the group `faults`.
void add_faults(const Observations& observations, const traffic::ExcessAnalysis& analysis,
                const Windows& windows, proto::Report& report);

}  // namespace zinnia::lab
