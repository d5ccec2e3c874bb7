#include "bpf/valid_code.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

namespace zinnia::bpf {
namespace {

// A 64-bit division takes up to 90 cycles.
constexpr uint32_t kDivisionCost = 16;
// A local call saves and restores four registers.
constexpr uint32_t kLocalCallCost = 8;

bool is_valid_alu(const Instruction& instruction) {
  const int32_t width = instruction.immediate;
  if (instruction.get_operation() == kEnd &&
      (instruction.get_class() != kAlu32 || (width != 16 && width != 32 && width != 64))) {
    return false;
  }
  return instruction.get_operation() <= kEnd && instruction.offset == 0 &&
         instruction.destination != kFrameRegister;
}

bool is_valid_atomic(const Instruction& instruction) {
  const int32_t operation = instruction.immediate & ~kFetchFlag;
  return instruction.get_class() == kStx && instruction.get_access_size() >= 4 &&
         instruction.source != kFrameRegister &&
         (operation == kAdd || operation == kOr || operation == kAnd || operation == kXor ||
          instruction.immediate == kExchange || instruction.immediate == kCompareExchange);
}

bool is_valid_encoding(const Instruction& instruction) {
  if (instruction.destination > kFrameRegister || instruction.source > kFrameRegister) {
    return false;
  }
  if (instruction.is_alu()) {
    return is_valid_alu(instruction);
  }
  if (const uint8_t operation = instruction.get_operation(); instruction.is_jump()) {
    return operation == kCall || operation == kExit || operation == kJa
               ? instruction.opcode == (operation | kJmp64) &&
                     (instruction.source == 0 || instruction.is_local_call())
               : operation <= kJsle;
  }
  if (instruction.get_class() == kLd) {
    return instruction.opcode == kLoadImmediate64 && instruction.source == 0 &&
           instruction.destination != kFrameRegister;
  }
  if (instruction.get_mode() == kModeAtomic) {
    return is_valid_atomic(instruction);
  }
  return instruction.get_mode() == kModeMemory &&
         (instruction.get_class() != kLdx || instruction.destination != kFrameRegister);
}

// The machine code has no check for an access relative to the frame register.
bool exceeds_frame(const Instruction& instruction) {
  const uint8_t base =
      instruction.get_class() == kLdx ? instruction.source : instruction.destination;
  return base == kFrameRegister &&
         (instruction.offset < -kFrameSize ||
          instruction.offset + static_cast<int>(instruction.get_access_size()) > 0);
}

uint32_t get_instruction_cost(const Instruction& instruction) {
  const uint8_t operation = instruction.get_operation();
  if (instruction.is_alu() && (operation == kDiv || operation == kMod)) {
    return kDivisionCost;
  }
  return instruction.is_local_call() ? kLocalCallCost : 1;
}

}  // namespace

class CodeValidator {
 public:
  explicit CodeValidator(std::vector<Instruction> instructions) {
    code_.instructions_ = std::move(instructions);
  }

  std::variant<ValidCode, CodeError> validate_code() {
    if (instructions_.empty() || instructions_.size() > kMaxInstructionCount) {
      return CodeError{0, fmt::format("the program has {} instructions; expected 1 to {}",
                                      instructions_.size(), kMaxInstructionCount)};
    }
    if (std::optional<CodeError> error = check_encodings()) {
      return *std::move(error);
    }
    starts_block_ = starts_function_;
    code_.frame_indexes_.resize(instructions_.size());
    for (size_t begin = 0, end = 1; begin < instructions_.size(); begin = end++) {
      while (!starts_function_[end]) {
        ++end;
      }
      if (std::optional<CodeError> error = check_function(begin, end)) {
        return *std::move(error);
      }
    }
    code_.block_costs_.resize(instructions_.size());
    for (size_t index = 0, block = 0; index < instructions_.size(); ++index) {
      block = starts_block_[index] ? index : block;
      code_.block_costs_[block] += get_instruction_cost(instructions_[index]);
    }
    return std::move(code_);
  }

 private:
  // Only the second slot of a 64-bit load has opcode 0.
  bool is_instruction_in(size_t index, size_t begin, size_t end) const {
    return begin <= index && index < end && instructions_[index].opcode != 0;
  }

  // Also fills in `starts_function_`.
  std::optional<CodeError> check_encodings() {
    const size_t count = instructions_.size();
    starts_function_.resize(count + 1);
    starts_function_.front() = starts_function_.back() = true;
    for (size_t index = 0; index < count; ++index) {
      const Instruction& instruction = instructions_[index];
      if (!is_valid_encoding(instruction)) {
        return CodeError{index, fmt::format("the instruction with opcode {:#04x} is invalid, or "
                                            "not in the instruction set of -mcpu=v3",
                                            instruction.opcode)};
      }
      if (instruction.is_local_call()) {
        if (!is_instruction_in(instruction.get_target(index), index + 1, count)) {
          return CodeError{index, "the call is recursive, or its target is not an instruction"};
        }
        starts_function_[instruction.get_target(index)] = true;
      } else if (instruction.opcode == kCallOpcode) {
        if (find_helper_index(instruction.immediate) == kHelperIds.size()) {
          return CodeError{index, fmt::format("helper {} is unsupported", instruction.immediate)};
        }
      } else if (instruction.opcode == kLoadImmediate64) {
        ++index;
        if (index == count || instructions_[index].opcode != 0) {
          return CodeError{index - 1, "the 64-bit load lacks its second half"};
        }
      } else if (!instruction.is_alu() && !instruction.is_jump() && exceeds_frame(instruction)) {
        return CodeError{index, fmt::format("offset {} is outside the stack frame of {} bytes",
                                            instruction.offset, kFrameSize)};
      }
    }
    return std::nullopt;
  }

  // Its callers have been checked, and have set the frame index at `begin`.
  std::optional<CodeError> check_function(size_t begin, size_t end) {
    if (const uint8_t opcode = instructions_[end - 1].opcode;
        opcode != kExitOpcode && opcode != kJumpOpcode) {
      return CodeError{end - 1, "the function ends with neither an exit nor a jump"};
    }
    const uint8_t frame_index = code_.frame_indexes_[begin];
    code_.frame_count_ = std::max<uint32_t>(code_.frame_count_, frame_index + 1);
    for (size_t index = begin; index < end; ++index) {
      const Instruction& instruction = instructions_[index];
      code_.frame_indexes_[index] = frame_index;
      if (instruction.is_local_call()) {
        if (frame_index + 1 == kMaxFrameCount) {
          return CodeError{index, fmt::format("calls nest more than {} frames", kMaxFrameCount)};
        }
        uint8_t& callee_index = code_.frame_indexes_[instruction.get_target(index)];
        callee_index = std::max<uint8_t>(callee_index, frame_index + 1);
      } else if (instruction.is_jump() && instruction.opcode != kCallOpcode) {
        starts_block_[index + 1] = true;
        if (instruction.opcode == kExitOpcode) {
          continue;
        }
        if (!is_instruction_in(instruction.get_target(index), begin, end)) {
          return CodeError{index, "the jump's target is not an instruction of its function"};
        }
        starts_block_[instruction.get_target(index)] = true;
      }
    }
    return std::nullopt;
  }

  ValidCode code_;
  const std::vector<Instruction>& instructions_ = code_.instructions_;
  // Both have one more element than `instructions_`.
  std::vector<bool> starts_function_;
  std::vector<bool> starts_block_;
};

std::variant<ValidCode, CodeError> ValidCode::validate_instructions(
    std::vector<Instruction> instructions) {
  return CodeValidator(std::move(instructions)).validate_code();
}

}  // namespace zinnia::bpf
