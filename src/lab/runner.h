#pragma once

#include <cstdint>

#include "lab/cluster.h"
#include "lab/scenario.h"
#include "zinnia/report.pb.h"

namespace zinnia::lab {

// Runs `scenario` on a new cluster and prints its progress. If the run cannot finish, the report is
// not valid and says why. `delay_plot` receives format_delay_plot(), unless it is null.
proto::Report run_scenario(const Scenario& scenario, const ClusterOptions& options, uint64_t seed,
                           std::string* delay_plot = nullptr);

}  // namespace zinnia::lab
