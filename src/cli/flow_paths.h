#pragma once

#include "zinnia/slice.pb.h"

namespace zinnia::cli {

// Whether `function` filters or rewrites packets by their flow.
inline bool is_stateful_function(const proto::FunctionSpec& function) {
  return function.has_firewall() || function.has_nat() || function.has_load_balancer();
}

// Whether a port of a vswitch with a stateful function loses its path to another such port, or to
// an attachment, that both specifications have. A path may cross the other vswitches.
bool changes_flow_paths(const proto::SliceSpec& current, const proto::SliceSpec& planned);

}  // namespace zinnia::cli
