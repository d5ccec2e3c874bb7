#pragma once

#include <asmjit/core.h>

#include "bpf/valid_code.h"

namespace zinnia::bpf {

// Emits a MachineCode::entry_point for `code` into `holder`, whose error handler gets any error.
void generate_code(const ValidCode& code, asmjit::CodeHolder& holder);

}  // namespace zinnia::bpf
