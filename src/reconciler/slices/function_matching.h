#pragma once

#include <map>

#include "function/settings_memory.h"
#include "zinnia/store.pb.h"

namespace zinnia::reconciler {

// The functions that keep their ID and state when an update of a vswitch replaces
// `former_functions` with `functions`: by the index in `functions`, the element of
// `former_functions`. No element occurs twice.
std::map<int, const proto::FunctionSpec*> match_functions(const FunctionSpecs& former_functions,
                                                          const FunctionSpecs& functions);

// The function of `spec` that keeps the ID and state of `former`, an element of
// `config.functions()`, or null.
const proto::FunctionSpec* find_updated_function(const proto::VSwitchConfig& config,
                                                 const proto::FunctionSpec& former,
                                                 const proto::SliceSpec& spec);

// Sets an omitted `separate_vlans` of each NAT of `spec` to true if `uses_default`, or if it is
// true in `previous`. A NAT that `previous` has without the key stays without it, unless `spec` has
// true.
void resolve_vlan_separation(proto::SliceSpec& spec, const proto::SliceRecord& previous,
                             bool uses_default);

}  // namespace zinnia::reconciler
