// What SliceLimits grants to programs.
#pragma once

#include <algorithm>

#include "zinnia/slice.pb.h"

namespace zinnia {

inline constexpr uint32_t kDefaultProgramInstructions = 2048;
// Batches shrink as the budget of a packet grows, so that no batch exceeds this many instructions.
inline constexpr uint32_t kProgramInstructionsPerBatch = 65536;
inline constexpr uint32_t kDefaultProgramBytes = 64 * 1024;
inline constexpr uint32_t kMaxProgramBytes = 1024 * 1024;

inline uint32_t get_packet_budget(const proto::SliceLimits& limits) {
  return limits.program_instructions() == 0
             ? kDefaultProgramInstructions
             : std::min(limits.program_instructions(), kProgramInstructionsPerBatch);
}

// Returns the program of a vswitch, which has at most one, or null.
inline const proto::FunctionSpec* find_program(
    const google::protobuf::RepeatedPtrField<proto::FunctionSpec>& functions) {
  const auto function = std::ranges::find_if(functions, &proto::FunctionSpec::has_program);
  return function == functions.end() ? nullptr : &*function;
}

}  // namespace zinnia
