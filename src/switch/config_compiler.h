#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/protocol.h"
#include "function/compiled_config.h"
#include "jit/program_compiler.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Builds and frees the configurations of vswitches on the control thread.
class ConfigCompiler {
 public:
  // Removes the configuration from each of `message.vswitches` and returns it compiled, or null if
  // it is absent or invalid. Each controller sends the same one, which is compiled once.
  std::vector<ConfigPointer> take_configs(proto::ControllerMessage& message);

  // Frees the configurations that no other thread refers to. Returns their number.
  size_t free_unused_configs();

 private:
  ConfigPointer find_or_compile(EndpointId id, proto::VSwitchConfig spec);

  // By CompiledConfig::serialized_spec.
  absl::flat_hash_map<std::string_view, ConfigPointer> configs_;
  FunctionCache functions_;
  bpf::ProgramCompiler programs_;
};

}  // namespace zinnia
