// Programs as parts of a CompiledConfig.
#pragma once

#include "function/compiled_config.h"
#include "function/program/loaded_program.h"

namespace zinnia {

// Returns the program of `config`, or null.
const LoadedProgram* find_loaded_program(const CompiledConfig& config);

// Checks that `config` has a grant for its program, and that program its IDs and its secret.
absl::Status validate_program_config(const CompiledConfig& config);

// A packet thread that gets a configuration from the log before it gets it from a controller must
// interpret its program. This gives such a `target` the machine code of `source`, if it is the
// same.
void share_machine_code(const CompiledConfig& source, const CompiledConfig& target);

}  // namespace zinnia
