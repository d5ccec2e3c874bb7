#pragma once

#include "planner/fleet.h"

namespace zinnia::planner {

// A site is left alone unless the primaries of one of its switches process this many packets/s.
inline constexpr double kMinBusyPacketsPerS = 40'000;

// Exchanges the roles of primaries and backups within each busy site, which copies nothing. It
// joins the chains that a failover has divided, and evens out the packet load if that relieves a
// switch far above the mean. `site` is kNoIndex for all. See journal/primary-balance.md.
Plan plan_primary_balance(const Fleet& fleet, Index site = kNoIndex);

}  // namespace zinnia::planner
