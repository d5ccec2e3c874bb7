#pragma once

#include "lab/report.h"
#include "traffic/delay_analysis.h"

namespace zinnia::lab {

// The baseline of excess delay, which no event can raise: the traffic before the first event, plus
// the propagation delay that the topology's links add to each requested placement.
traffic::Baseline make_baseline(const Observations& observations);

}  // namespace zinnia::lab
