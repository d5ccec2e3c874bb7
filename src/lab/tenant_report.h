#pragma once

#include "lab/report.h"

namespace zinnia::lab {

// Compares the missing packets and probes of `tenant` with its drop counters. Adds its row of
// `tenants`, its violations, and its share of the losses in `packets` and `flows`.
void add_tenant(const Observations& observations, const TenantResult& tenant,
                proto::Report& report);

}  // namespace zinnia::lab
