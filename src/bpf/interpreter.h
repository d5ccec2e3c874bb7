#pragma once

#include "bpf/sandbox.h"
#include "bpf/valid_code.h"

namespace zinnia::bpf {

// Runs `code` with a zeroed stack and the context's address as its argument. The result is
// meaningful only if `sandbox.trap` is still kNone. It defines what the machine code must do.
uint64_t interpret_code(const ValidCode& code, Sandbox& sandbox);

}  // namespace zinnia::bpf
