#include "switch/config_compiler.h"

#include <spdlog/spdlog.h>

#include "function/program/program_config.h"

namespace zinnia {

std::vector<ConfigPointer> ConfigCompiler::take_configs(proto::ControllerMessage& message) {
  std::vector<ConfigPointer> configs;
  for (proto::VSwitchUpdate& update : *message.mutable_vswitches()) {
    configs.push_back(update.has_config() ? find_or_compile(update.placement().vswitch_id(),
                                                            std::move(*update.mutable_config()))
                                          : nullptr);
    update.clear_config();
  }
  return configs;
}

ConfigPointer ConfigCompiler::find_or_compile(EndpointId id, proto::VSwitchConfig spec) {
  if (const auto entry = configs_.find(spec.SerializeAsString()); entry != configs_.end()) {
    return entry->second;
  }
  const absl::StatusOr<ConfigPointer> config = compile_config(std::move(spec), &functions_);
  if (!config.ok()) {
    spdlog::error("ignoring an invalid configuration of vswitch {}: {:?}", id,
                  std::string(config.status().message()));
    return nullptr;
  }
  if (const LoadedProgram* program = find_loaded_program(**config)) {
    if (const auto code = programs_.compile_code(*program->code); code.ok()) {
      program->machine_code = *code;
    } else {
      spdlog::error("interpreting the program of vswitch {}: {}", id,
                    std::string(code.status().message()));
    }
  }
  configs_.emplace((*config)->serialized_spec, *config);
  return *config;
}

size_t ConfigCompiler::free_unused_configs() {
  const size_t former_count = configs_.size();
  absl::erase_if(configs_, [](const auto& entry) { return entry.second.use_count() == 1; });
  std::erase_if(functions_, [](const auto& entry) { return entry.second.expired(); });
  programs_.free_unused_code();
  return former_count - configs_.size();
}

}  // namespace zinnia
