#include "bpf/interpreter.h"

#include <algorithm>
#include <type_traits>

#include "base/bytes.h"

namespace zinnia::bpf {
namespace {

using Registers = std::array<uint64_t, kFrameRegister + 1>;

template <typename Word>
Word compute_result(uint8_t operation, Word left, Word right) {
  const int shift = right & (8 * sizeof(Word) - 1);
  switch (operation) {
    case kAdd:
      return left + right;
    case kSub:
      return left - right;
    case kMul:
      return left * right;
    case kDiv:
      return right == 0 ? 0 : left / right;
    case kMod:
      return right == 0 ? left : left % right;
    case kOr:
      return left | right;
    case kAnd:
      return left & right;
    case kXor:
      return left ^ right;
    case kLsh:
      return left << shift;
    case kRsh:
      return left >> shift;
    case kArsh:
      return static_cast<std::make_signed_t<Word>>(left) >> shift;
    case kNeg:
      return -left;
    default:
      return right;
  }
}

template <typename Word>
bool is_jump_taken(uint8_t operation, Word left, Word right) {
  const auto signed_left = static_cast<std::make_signed_t<Word>>(left);
  const auto signed_right = static_cast<std::make_signed_t<Word>>(right);
  switch (operation) {
    case kJeq:
      return left == right;
    case kJne:
      return left != right;
    case kJgt:
      return left > right;
    case kJge:
      return left >= right;
    case kJlt:
      return left < right;
    case kJle:
      return left <= right;
    case kJset:
      return (left & right) != 0;
    case kJsgt:
      return signed_left > signed_right;
    case kJsge:
      return signed_left >= signed_right;
    case kJslt:
      return signed_left < signed_right;
    case kJsle:
      return signed_left <= signed_right;
    default:
      return true;
  }
}

uint64_t load_word(const uint8_t* data, uint32_t size) {
  switch (size) {
    case 1:
      return *data;
    case 2:
      return load<uint16_t>(data);
    case 4:
      return load<uint32_t>(data);
    default:
      return load<uint64_t>(data);
  }
}

void store_word(uint8_t* data, uint32_t size, uint64_t value) {
  switch (size) {
    case 1:
      return store<uint8_t>(data, value);
    case 2:
      return store<uint16_t>(data, value);
    case 4:
      return store<uint32_t>(data, value);
    default:
      return store(data, value);
  }
}

// One thread runs a vswitch, so this needs no lock.
void run_atomic(const Instruction& instruction, uint8_t* data, Registers& registers) {
  const uint32_t size = instruction.get_access_size();
  const uint64_t former = load_word(data, size);
  uint64_t& source = registers[instruction.source];
  if (instruction.immediate == kCompareExchange) {
    const bool is_equal = former == load_word(view_object(registers[0]).data(), size);
    store_word(data, size, is_equal ? source : former);
    registers[0] = former;
    return;
  }
  store_word(data, size,
             instruction.immediate == kExchange
                 ? source
                 : compute_result(instruction.immediate & ~kFetchFlag, former, source));
  if ((instruction.immediate & kFetchFlag) != 0) {
    source = former;
  }
}

void run_access(const Instruction& instruction, Registers& registers, Sandbox& sandbox) {
  const bool is_load = instruction.get_class() == kLdx;
  const uint32_t size = instruction.get_access_size();
  uint8_t* data = sandbox.translate_address(
      registers[is_load ? instruction.source : instruction.destination] + instruction.offset, size,
      !is_load);
  if (data == nullptr) {
    return;
  }
  if (is_load) {
    registers[instruction.destination] = load_word(data, size);
  } else if (instruction.get_mode() == kModeAtomic) {
    run_atomic(instruction, data, registers);
  } else {
    store_word(data, size,
               instruction.get_class() == kSt ? int64_t{instruction.immediate}
                                              : registers[instruction.source]);
  }
}

uint64_t compute_alu_result(const Instruction& instruction, uint64_t left, uint64_t right) {
  if (instruction.get_operation() == kEnd) {
    const int shift = 64 - instruction.immediate;
    return (instruction.has_register_source() ? __builtin_bswap64(left) : left << shift) >> shift;
  }
  return instruction.get_class() == kAlu32
             ? compute_result<uint32_t>(instruction.get_operation(), left, right)
             : compute_result<uint64_t>(instruction.get_operation(), left, right);
}

// Returns at the function's exit, or after a trap.
void run_function(const ValidCode& code, size_t index, Registers& registers, Sandbox& sandbox) {
  const std::span<const Instruction> instructions = code.get_instructions();
  registers[kFrameRegister] = code.get_frame_address(index);
  for (; sandbox.trap == Trap::kNone; ++index) {
    sandbox.trap_index = index;
    const Instruction instruction = instructions[index];
    if (!sandbox.charge_budget(code.get_block_cost(index)) || instruction.opcode == kExitOpcode) {
      return;
    }
    uint64_t& left = registers[instruction.destination];
    const uint64_t right = instruction.has_register_source() ? registers[instruction.source]
                                                             : int64_t{instruction.immediate};
    if (instruction.is_alu()) {
      left = compute_alu_result(instruction, left, right);
    } else if (instruction.opcode == kLoadImmediate64) {
      left = static_cast<uint32_t>(instruction.immediate) |
             static_cast<uint64_t>(instructions[++index].immediate) << 32;
    } else if (!instruction.is_jump()) {
      run_access(instruction, registers, sandbox);
    } else if (instruction.is_local_call()) {
      const Registers saved = registers;
      run_function(code, instruction.get_target(index), registers, sandbox);
      std::copy(saved.begin() + 6, saved.end(), registers.begin() + 6);
    } else if (instruction.opcode == kCallOpcode) {
      registers[0] = sandbox.helpers[find_helper_index(instruction.immediate)](
          registers[1], registers[2], registers[3], registers[4], registers[5], &sandbox);
      std::fill_n(&registers[1], 5, 0);
    } else if (instruction.get_class() == kJmp32
                   ? is_jump_taken<uint32_t>(instruction.get_operation(), left, right)
                   : is_jump_taken<uint64_t>(instruction.get_operation(), left, right)) {
      index = instruction.get_target(index) - 1;
    }
  }
}

}  // namespace

uint64_t interpret_code(const ValidCode& code, Sandbox& sandbox) {
  std::fill_n(sandbox.stack.begin(), code.get_frame_count() * kFrameSize, 0);
  Registers registers{0, get_region_address(kContextRegion)};
  run_function(code, 0, registers, sandbox);
  return registers[0];
}

}  // namespace zinnia::bpf
