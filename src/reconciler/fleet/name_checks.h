#pragma once

// Each returns NotFound, with the nearest known name, unless a registered switch has the name.

#include <absl/status/status.h>

#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

absl::Status check_switch_name(const StoreCache& store, const std::string& name);
absl::Status check_machine_name(const StoreCache& store, const std::string& name);
absl::Status check_site_name(const StoreCache& store, const std::string& name);
// Also refuses a site that has only gateways.
absl::Status check_host_site_name(const StoreCache& store, const std::string& name);

}  // namespace zinnia::reconciler
