#pragma once

#include <string>

#include "lab/report.h"

namespace zinnia::lab {

// Returns a self-contained page with the verdict and a plot of delay through the moves and faults.
// `observations` is null if the run did not finish.
std::string format_html_report(const proto::Report& report, const Observations* observations);

}  // namespace zinnia::lab
