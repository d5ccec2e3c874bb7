#include "planner/fleet.h"

#include <algorithm>

namespace zinnia::planner {

void complete_site_rtts(std::vector<std::vector<double>>& site_rtts_ms) {
  for (size_t via = 0; via < site_rtts_ms.size(); ++via) {
    site_rtts_ms[via][via] = 0;
    for (std::vector<double>& row : site_rtts_ms) {
      for (size_t to = 0; row[via] != kInfinity && to < row.size(); ++to) {
        row[to] = std::min(row[to], row[via] + site_rtts_ms[via][to]);
      }
    }
  }
}

}  // namespace zinnia::planner
