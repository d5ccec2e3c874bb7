// How requests appear in the CLI, the API's views and events.
#pragma once

#include <string>

#include "zinnia/api.pb.h"

namespace zinnia {

// SLICE/VSWITCH, or SLICE if `vswitch` is empty.
std::string format_vswitch_path(const std::string& slice, const std::string& vswitch);

// Such as "machine host1".
std::string describe_selector(const proto::SwitchSelector& selector);

// Returns the arguments of the `zinnia` command that sends `request`.
std::string format_request(const proto::OperationRequest& request);
// The site of a rebalance, consolidation or spread. Empty selects every site.
const std::string& get_site_scope(const proto::OperationRequest& request);

}  // namespace zinnia
