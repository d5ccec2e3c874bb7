#pragma once

#include <string>

#include "lab/report.h"

namespace zinnia::lab {

// Returns an SVG plot of the delay through the moves and faults.
std::string format_delay_plot(const Observations& observations);

// Returns a self-contained page with the verdict and `delay_plot`, which may be empty.
std::string format_html_report(const proto::Report& report, const std::string& delay_plot);

}  // namespace zinnia::lab
