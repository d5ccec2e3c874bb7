#pragma once

// Whether the switches of a site can absorb the loss of one machine or rack.

#include "planner/assignment.h"

namespace zinnia::planner {

size_t count_machines(const Fleet& fleet, std::span<const Index> hosts);
// A machine without a rack counts as none.
size_t count_racks(const Fleet& fleet, std::span<const Index> hosts);

// Whether `total` is within `max_utilization` of the summed capacity of `hosts` without any one of
// their machines.
bool has_machine_reserve(const Fleet& fleet, std::span<const Index> hosts, const Load& total,
                         const Load& max_utilization);
// The same without any one of their racks.
bool has_rack_reserve(const Fleet& fleet, std::span<const Index> hosts, const Load& total,
                      const Load& max_utilization);

// Returns a machine of `hosts` whose replicas and primary roles do not fit on the others within
// kFullUtilization, or kNoIndex. A replica for which no distinct machine remains is left out.
// The machine may also be one of another site, whose primaries with site_diversity fail over to
// `hosts`.
Index find_critical_machine(const Fleet& fleet, const Assignment& assignment,
                            std::span<const Index> hosts);

}  // namespace zinnia::planner
