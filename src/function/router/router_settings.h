#pragma once

#include <optional>

#include "function/common/settings.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// The largest MTU of a router port or an attachment.
inline constexpr uint32_t kMaxMtu = 9216;

inline constexpr int kMaxRouterPortCount = 128;
inline constexpr int kMaxPortAddressCount = 16;
// Route prefixes of one router, and of all routers of one slice.
inline constexpr int kMaxRoutePrefixCount = 120'000;

std::optional<FunctionError> validate_router(const proto::RouterSpec& spec);
int count_route_prefixes(const proto::RouterSpec& spec);

// Returns the router of a VSwitchSpec or a VSwitchConfig, which is its last function, or null.
template <typename VSwitch>
const proto::RouterSpec* find_router(const VSwitch& vswitch) {
  const auto& functions = vswitch.functions();
  return !functions.empty() && functions.rbegin()->has_router() ? &functions.rbegin()->router()
                                                                : nullptr;
}

// If `config` has a router, which must be valid, replaces its routes by `config.route_table`.
// compile_config() requires this form.
void compile_routes(proto::VSwitchConfig& config);

}  // namespace zinnia
