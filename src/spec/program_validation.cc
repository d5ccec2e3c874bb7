#include "spec/program_validation.h"

#include <fmt/core.h>

#include "function/program/program_limits.h"

namespace zinnia {
namespace {

// A smaller share would refill its budget for one batch too rarely.
constexpr double kMinProgramCpu = 0.01;

absl::Status validate_program_grant(const proto::SliceLimits& limits) {
  if (const double cpu = limits.program_cpu(); cpu != 0 && !(cpu >= kMinProgramCpu && cpu <= 1)) {
    return absl::InvalidArgumentError(
        fmt::format("limits.program_cpu: {} is not from {} to 1", cpu, kMinProgramCpu));
  }
  if (limits.program_instructions() > kProgramInstructionsPerBatch) {
    return absl::InvalidArgumentError(
        fmt::format("limits.program_instructions: {} is above the maximum of {}",
                    limits.program_instructions(), kProgramInstructionsPerBatch));
  }
  if (limits.program_bytes() > kMaxProgramBytes) {
    return absl::InvalidArgumentError(
        fmt::format("limits.program_bytes: {} is above the maximum of {}", limits.program_bytes(),
                    kMaxProgramBytes));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status validate_program_limits(const proto::SliceSpec& slice) {
  const proto::SliceLimits& limits = slice.limits();
  if (absl::Status status = validate_program_grant(limits); !status.ok()) {
    return status;
  }
  const size_t max_bytes =
      limits.program_bytes() != 0 ? limits.program_bytes() : kDefaultProgramBytes;
  size_t byte_count = 0;
  for (int vswitch_index = 0; vswitch_index < slice.vswitches_size(); ++vswitch_index) {
    const auto& functions = slice.vswitches(vswitch_index).functions();
    for (int index = 0; index < functions.size(); ++index) {
      if (!functions[index].has_program()) {
        continue;
      }
      const proto::ProgramSpec& program = functions[index].program();
      byte_count += program.ByteSizeLong();
      std::string cause;
      if (limits.program_cpu() == 0) {
        cause = "a program needs limits.program_cpu, which only an operator may grant";
      } else if (find_program(functions) != &functions[index]) {
        cause = "a vswitch has at most one program; put this one in a second vswitch";
      } else if (!program.table_ids().empty() || !program.secret().empty()) {
        cause = "the controller assigns `table_ids` and `secret`";
      } else if (byte_count > max_bytes) {
        cause = fmt::format("the slice's programs have {} bytes, but limits.program_bytes is {}",
                            byte_count, max_bytes);
      }
      if (!cause.empty()) {
        return absl::InvalidArgumentError(
            fmt::format("vswitches[{}].functions[{}].program: {}", vswitch_index, index, cause));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia
