#pragma once

#include <absl/status/statusor.h>

#include <any>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// A valid configuration with every structure that is derived from it. It never changes, so one
// thread can build it and another use it. See journal/rule-updates.md.
struct CompiledConfig {
  proto::VSwitchConfig spec;
  // The encoding of `spec`, as the log holds it.
  std::string serialized_spec;
  // For Function::use_compiled(), one for each of `spec.functions`.
  std::vector<std::shared_ptr<const std::any>> functions;
  // An estimate for all of the above.
  uint64_t memory_bytes = 0;
  // How long a state loss restricts the ports of any NAT or load balancer. The minimum lasts until
  // a recovered vswitch has installed a NAT that its copy lacked.
  Duration recovery_period = 60s;
};

using ConfigPointer = std::shared_ptr<const CompiledConfig>;

// Elements of CompiledConfig::functions, by the encoding of their FunctionSpec. It lets the shards
// and versions of a vswitch share them.
using FunctionCache = std::map<std::string, std::weak_ptr<const std::any>>;

// Ports are named "inside" and "outside", or are those of a router, whose routes compile_routes()
// has replaced. Function IDs are distinct. A large `spec` takes tens of milliseconds.
absl::StatusOr<ConfigPointer> compile_config(proto::VSwitchConfig spec,
                                             FunctionCache* cache = nullptr);

}  // namespace zinnia
