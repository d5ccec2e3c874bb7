#pragma once

#include <functional>

#include "lab/scenario.h"
#include "zinnia/report.pb.h"

namespace zinnia::lab {

// Checks the `search` of `scenario`, if it has one, against its expanded tenants.
absl::Status validate_rate_search(const Scenario& scenario);

// Returns the report of the highest lossless trial. Overload may lose or delay packets and nothing
// else, so a trial with another violation ends the search, and its report is returned instead.
proto::Report search_rate(const Scenario& scenario,
                          const std::function<proto::Report(const Scenario&)>& run_trial);

}  // namespace zinnia::lab
