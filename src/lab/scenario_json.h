#pragma once

#include <string>

#include "lab/scenario.h"

namespace zinnia::lab {

// Returns the expanded `switches` and initial `tenants`, for a tool that starts them elsewhere.
std::string format_scenario_json(const Scenario& scenario);

}  // namespace zinnia::lab
