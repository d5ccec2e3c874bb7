#pragma once

#include <absl/status/status.h>

#include <cstddef>

#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

// Returns the first error, which starts with the name of the field.
absl::Status validate_profile(const proto::TrafficProfile& profile);

void apply_profile_defaults(proto::TrafficProfile& profile);

// Returns `profile` with its rates and flow counts multiplied by `factor`. A non-zero flow count
// stays at least 1.
proto::TrafficProfile scale_profile(proto::TrafficProfile profile, double factor);

// The share of item `index` among `count` items under a Zipf distribution. Pass it to
// scale_profile() to skew a total load over tenants.
double compute_zipf_share(size_t index, size_t count, double exponent);

}  // namespace zinnia::traffic
