#include "function/program/program_config.h"

#include <set>

#include "function/program/program_limits.h"
#include "function/reassembler.h"

namespace zinnia {

const LoadedProgram* find_loaded_program(const CompiledConfig& config) {
  for (const auto& function : config.functions) {
    if (const auto* program = std::any_cast<LoadedProgram>(function.get())) {
      return program;
    }
  }
  return nullptr;
}

absl::Status validate_program_config(const CompiledConfig& config) {
  const auto& functions = config.spec.functions();
  const proto::FunctionSpec* function = find_program(functions);
  if (function == nullptr) {
    return absl::OkStatus();
  }
  if (!(config.spec.limits().program_cpu() > 0) ||
      std::ranges::count_if(functions, &proto::FunctionSpec::has_program) > 1) {
    return absl::InvalidArgumentError("expected at most one program, and limits.program_cpu");
  }
  const proto::ProgramSpec& spec = function->program();
  std::set<uint64_t> ids(spec.table_ids().begin(), spec.table_ids().end());
  ids.erase(Reassembler::kTableOwnerId);
  for (const proto::FunctionSpec& other : functions) {
    ids.erase(other.id());
  }
  return std::cmp_equal(ids.size(), spec.table_ids_size()) &&
                 ids.size() == find_loaded_program(config)->tables.size() && spec.secret_size() == 2
             ? absl::OkStatus()
             : absl::InvalidArgumentError("the program lacks a secret, or an own ID for each map");
}

void share_machine_code(const CompiledConfig& source, const CompiledConfig& target) {
  const LoadedProgram* compiled = find_loaded_program(source);
  const LoadedProgram* program = find_loaded_program(target);
  if (compiled != nullptr && program != nullptr && program->machine_code == nullptr &&
      program->module.instructions() == compiled->module.instructions()) {
    program->machine_code = compiled->machine_code;
  }
}

}  // namespace zinnia
