// The instruction encoding of RFC 9669.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace zinnia::bpf {

enum InstructionClass : uint8_t { kLd, kLdx, kSt, kStx, kAlu32, kJmp64, kJmp32, kAlu64 };

inline constexpr uint8_t kAdd = 0x00, kSub = 0x10, kMul = 0x20, kDiv = 0x30, kOr = 0x40,
                         kAnd = 0x50, kLsh = 0x60, kRsh = 0x70, kNeg = 0x80, kMod = 0x90,
                         kXor = 0xa0, kMov = 0xb0, kArsh = 0xc0, kEnd = 0xd0;
inline constexpr uint8_t kJa = 0x00, kJeq = 0x10, kJgt = 0x20, kJge = 0x30, kJset = 0x40,
                         kJne = 0x50, kJsgt = 0x60, kJsge = 0x70, kCall = 0x80, kExit = 0x90,
                         kJlt = 0xa0, kJle = 0xb0, kJslt = 0xc0, kJsle = 0xd0;
inline constexpr uint8_t kRegisterSourceFlag = 0x08;
inline constexpr uint8_t kModeMemory = 0x60, kModeAtomic = 0xc0;
// The immediate of an atomic instruction is one of the latter two, or an ALU operation with or
// without the flag.
inline constexpr int32_t kFetchFlag = 0x01, kExchange = 0xe1, kCompareExchange = 0xf1;

// The opcodes that have one form. The first takes two slots.
inline constexpr uint8_t kLoadImmediate64 = 0x18;
inline constexpr uint8_t kCallOpcode = kCall | kJmp64, kExitOpcode = kExit | kJmp64,
                         kJumpOpcode = kJa | kJmp64;
// The `source` of a call to another function of the program.
inline constexpr uint8_t kLocalCallSource = 1;

inline constexpr uint8_t kFrameRegister = 10;
inline constexpr size_t kMaxInstructionCount = 16384;

struct Instruction {
  uint8_t get_class() const { return opcode & 0x07; }
  uint8_t get_operation() const { return opcode & 0xf0; }
  uint8_t get_mode() const { return opcode & 0xe0; }
  bool has_register_source() const { return (opcode & kRegisterSourceFlag) != 0; }
  uint32_t get_access_size() const { return std::array{4, 2, 1, 8}[(opcode >> 3) & 3]; }
  bool is_alu() const { return get_class() == kAlu32 || get_class() == kAlu64; }
  // Includes calls and exits.
  bool is_jump() const { return get_class() == kJmp32 || get_class() == kJmp64; }
  bool is_local_call() const { return opcode == kCallOpcode && source == kLocalCallSource; }
  // For a branch or a local call at `index`.
  size_t get_target(size_t index) const {
    return index + 1 + static_cast<size_t>(opcode == kCallOpcode ? immediate : offset);
  }
  bool operator==(const Instruction&) const = default;

  uint8_t opcode = 0;
  uint8_t destination : 4 = 0;
  uint8_t source : 4 = 0;
  int16_t offset = 0;
  int32_t immediate = 0;
};
static_assert(sizeof(Instruction) == 8);

}  // namespace zinnia::bpf
