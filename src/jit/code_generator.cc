// Translates each instruction to a fixed x86-64 sequence. Isolation depends on no analysis of the
// program: emit_address() checks every access whose address is not a constant.
#include "jit/code_generator.h"

#include <asmjit/x86.h>

#include <cstddef>
#include <ranges>

namespace zinnia::bpf {
namespace {

namespace x86 = asmjit::x86;
namespace Inst = x86::Inst;

// By eBPF register. The arguments of a helper are in place except for the fourth, and the host
// preserves the last four. The frame register is a constant.
constexpr std::array kRegisters = {x86::rax, x86::rdi, x86::rsi, x86::rdx, x86::r9,
                                   x86::r8,  x86::rbx, x86::r13, x86::r14, x86::r15};
constexpr std::array kHostRegisters = {x86::rbp, x86::rbx, x86::r12, x86::r13, x86::r14, x86::r15};
constexpr x86::Gpq kSandbox = x86::rbp;
constexpr x86::Gpq kBudget = x86::r12;
// The temporary registers are rcx, r10 and r11. Each sequence writes them before it reads them.

// Indexed by operation / 16. Zero marks an operation with its own sequence.
constexpr std::array<asmjit::InstId, 13> kAluIds = {
    Inst::kIdAdd, Inst::kIdSub, Inst::kIdImul, 0, Inst::kIdOr,
    Inst::kIdAnd, Inst::kIdShl, Inst::kIdShr,  0, 0,
    Inst::kIdXor, Inst::kIdMov, Inst::kIdSar};
constexpr std::array<asmjit::InstId, 14> kJumpIds = {
    Inst::kIdJmp, Inst::kIdJe, Inst::kIdJa, Inst::kIdJae, Inst::kIdJne, Inst::kIdJne, Inst::kIdJg,
    Inst::kIdJge, 0,           0,           Inst::kIdJb,  Inst::kIdJbe, Inst::kIdJl,  Inst::kIdJle};

x86::Gp resize_register(const x86::Gp& value, uint32_t size) {
  switch (size) {
    case 1:
      return value.r8();
    case 2:
      return value.r16();
    case 4:
      return value.r32();
    default:
      return value.r64();
  }
}

x86::Mem get_member(size_t offset, uint32_t size = 8) {
  return x86::ptr(kSandbox, static_cast<int32_t>(offset), size);
}

class CodeGenerator {
 public:
  CodeGenerator(const ValidCode& code, asmjit::CodeHolder& holder)
      : code_(code), assembler_(&holder), labels_(code.get_instructions().size()) {}

  void emit_program() {
    const std::span<const Instruction> instructions = code_.get_instructions();
    for (size_t index = 0; index < instructions.size(); ++index) {
      if (code_.get_block_cost(index) != 0) {
        labels_[index] = assembler_.newLabel();
      }
    }
    emit_entry();
    for (; index_ < instructions.size(); ++index_) {
      if (const uint32_t cost = code_.get_block_cost(index_); cost != 0) {
        assembler_.bind(labels_[index_]);
        assembler_.sub(kBudget, cost);
        assembler_.js(add_trap_site(budget_trap_));
      }
      const Instruction& instruction = instructions[index_];
      if (instruction.opcode == kLoadImmediate64) {
        const uint64_t high_half = instructions[++index_].immediate;
        assembler_.mov(kRegisters[instruction.destination],
                       high_half << 32 | static_cast<uint32_t>(instruction.immediate));
      } else if (instruction.is_jump()) {
        emit_jump(instruction);
      } else if (instruction.is_alu()) {
        emit_alu(instruction);
      } else {
        emit_access(instruction);
      }
    }
    emit_traps();
  }

 private:
  struct TrapSite {
    asmjit::Label label;
    asmjit::Label handler;
    size_t index;
  };

  // Within each function, the host's stack is aligned for a call.
  void emit_entry() {
    for (const x86::Gpq& saved : kHostRegisters) {
      assembler_.push(saved);
    }
    assembler_.mov(kSandbox, x86::rdi);
    assembler_.mov(get_member(offsetof(Sandbox, host_stack_pointer)), x86::rsp);
    assembler_.mov(kBudget, get_member(offsetof(Sandbox, budget)));
    assembler_.xorps(x86::xmm0, x86::xmm0);
    for (uint32_t offset = 0; offset < code_.get_frame_count() * kFrameSize; offset += 16) {
      assembler_.movaps(get_member(offsetof(Sandbox, stack) + offset, 16), x86::xmm0);
    }
    clear_registers(0, 9);
    assembler_.mov(kRegisters[1].r32(), get_region_address(kContextRegion));
    assembler_.call(labels_[0]);
    assembler_.bind(exit_);
    assembler_.mov(get_member(offsetof(Sandbox, budget)), kBudget);
    for (const x86::Gpq& saved : std::views::reverse(kHostRegisters)) {
      assembler_.pop(saved);
    }
    assembler_.ret();
  }

  // Returns a label that records the current instruction, and continues at `handler`.
  asmjit::Label add_trap_site(const asmjit::Label& handler) {
    return trap_sites_.emplace_back(TrapSite{assembler_.newLabel(), handler, index_}).label;
  }

  void emit_traps() {
    for (const TrapSite& site : trap_sites_) {
      assembler_.bind(site.label);
      assembler_.mov(x86::ecx, site.index);
      assembler_.jmp(site.handler);
    }
    for (const auto& [label, trap] :
         {std::pair(memory_trap_, Trap::kMemory), {budget_trap_, Trap::kBudget}}) {
      assembler_.bind(label);
      assembler_.mov(get_member(offsetof(Sandbox, trap), 4), static_cast<uint32_t>(trap));
      assembler_.jmp(any_trap_);
    }
    assembler_.bind(any_trap_);
    assembler_.mov(get_member(offsetof(Sandbox, trap_index), 4), x86::ecx);
    assembler_.mov(x86::rsp, get_member(offsetof(Sandbox, host_stack_pointer)));
    assembler_.jmp(exit_);
  }

  // A register that the host has used must not show its value to the program.
  void clear_registers(size_t first, size_t last) {
    for (size_t index = first; index <= last; ++index) {
      assembler_.xor_(kRegisters[index].r32(), kRegisters[index].r32());
    }
  }

  x86::Gp read_register(uint8_t number, uint32_t size, const x86::Gpq& temporary = x86::r11) {
    if (number == kFrameRegister) {
      assembler_.mov(temporary.r32(), code_.get_frame_address(index_));
      return resize_register(temporary, size);
    }
    return resize_register(kRegisters[number], size);
  }

  asmjit::Operand read_source(const Instruction& instruction, uint32_t size) {
    return instruction.has_register_source()
               ? asmjit::Operand(read_register(instruction.source, size))
               : asmjit::Operand(asmjit::Imm(instruction.immediate));
  }

  // The result may refer to r10.
  x86::Mem emit_address(uint8_t base, int16_t offset, uint32_t size, bool is_write) {
    if (base == kFrameRegister) {
      return get_member(offsetof(Sandbox, stack) + code_.get_frame_end(index_) + offset, size);
    }
    const int32_t ends = is_write ? offsetof(Sandbox, write_ends) : offsetof(Sandbox, read_ends);
    assembler_.lea(x86::r10d, x86::ptr(kRegisters[base], offset));
    assembler_.mov(x86::ecx, x86::r10d);
    assembler_.shr(x86::ecx, kRegionShift);
    assembler_.lea(x86::r11, x86::ptr(x86::r10, static_cast<int32_t>(size)));
    assembler_.add(x86::r10, x86::ptr(kSandbox, x86::rcx, 3, offsetof(Sandbox, host_offsets)));
    assembler_.cmp(x86::r11, x86::ptr(kSandbox, x86::rcx, 3, ends));
    assembler_.ja(add_trap_site(memory_trap_));
    // The CPU may mispredict the jump, but does not predict a conditional move.
    static_assert(offsetof(Sandbox, speculation_target) == 0);
    assembler_.cmova(x86::r10, kSandbox);
    return x86::ptr(x86::r10, 0, size);
  }

  void emit_access(const Instruction& instruction) {
    const uint32_t size = instruction.get_access_size();
    if (instruction.get_class() == kLdx) {
      const x86::Mem memory = emit_address(instruction.source, instruction.offset, size, false);
      assembler_.emit(size < 4 ? Inst::kIdMovzx : Inst::kIdMov,
                      resize_register(kRegisters[instruction.destination], std::max(size, 4U)),
                      memory);
      return;
    }
    const x86::Mem memory = emit_address(instruction.destination, instruction.offset, size, true);
    if (instruction.get_class() == kSt) {
      assembler_.mov(x86::r11, instruction.immediate);
      assembler_.mov(memory, resize_register(x86::r11, size));
    } else if (instruction.get_mode() == kModeAtomic) {
      emit_atomic(instruction, memory, size);
    } else {
      assembler_.mov(memory, read_register(instruction.source, size));
    }
  }

  // One thread runs a vswitch, so this needs no lock. A locked access that spans two cache lines
  // would stall every core.
  void emit_atomic(const Instruction& instruction, const x86::Mem& memory, uint32_t size) {
    const x86::Gp source = resize_register(kRegisters[instruction.source], size);
    const x86::Gp former = resize_register(x86::r11, size);
    if ((instruction.immediate & kFetchFlag) == 0) {
      assembler_.emit(kAluIds[instruction.immediate / 16], memory, source);
      return;
    }
    assembler_.mov(former, memory);
    if (instruction.immediate == kCompareExchange) {
      const x86::Gp expected = resize_register(kRegisters[0], size);
      const x86::Gp result = resize_register(x86::rcx, size);
      assembler_.mov(result, former);
      assembler_.cmp(former, expected);
      assembler_.cmove(result, source);
      assembler_.mov(memory, result);
      assembler_.mov(expected, former);
      return;
    }
    assembler_.emit(instruction.immediate == kExchange ? asmjit::InstId{Inst::kIdMov}
                                                       : kAluIds[instruction.immediate / 16],
                    memory, source);
    assembler_.mov(source, former);
  }

  void emit_alu(const Instruction& instruction) {
    const uint32_t size = instruction.get_class() == kAlu64 ? 8 : 4;
    const uint8_t operation = instruction.get_operation();
    const x86::Gp destination = resize_register(kRegisters[instruction.destination], size);
    if (operation == kNeg) {
      assembler_.neg(destination);
    } else if (operation == kEnd) {
      emit_byte_order(instruction);
    } else if (operation == kDiv || operation == kMod) {
      emit_division(instruction, destination, size);
    } else if (operation != kLsh && operation != kRsh && operation != kArsh) {
      assembler_.emit(kAluIds[operation / 16], destination, read_source(instruction, size));
    } else if (instruction.has_register_source()) {
      assembler_.mov(x86::ecx, read_register(instruction.source, 4));
      assembler_.emit(kAluIds[operation / 16], destination, x86::cl);
    } else {
      assembler_.emit(kAluIds[operation / 16], destination, instruction.immediate & (8 * size - 1));
    }
  }

  void emit_byte_order(const Instruction& instruction) {
    const x86::Gpq& value = kRegisters[instruction.destination];
    const bool is_swap = instruction.has_register_source();
    if (instruction.immediate == 16) {
      if (is_swap) {
        assembler_.rol(value.r16(), 8);
      }
      assembler_.movzx(value.r32(), value.r16());
    } else if (is_swap) {
      assembler_.bswap(resize_register(value, instruction.immediate / 8));
    } else if (instruction.immediate == 32) {
      assembler_.mov(value.r32(), value.r32());
    }
  }

  // A zero divisor gives the quotient 0, and the dividend as the remainder.
  void emit_division(const Instruction& instruction, const x86::Gp& destination, uint32_t size) {
    const x86::Gp divisor = resize_register(x86::rcx, size);
    const x86::Gp quotient = resize_register(x86::rax, size);
    const x86::Gp remainder = resize_register(x86::rdx, size);
    const asmjit::Label end = assembler_.newLabel();
    assembler_.emit(Inst::kIdMov, divisor, read_source(instruction, size));
    assembler_.mov(x86::r10, x86::rax);
    assembler_.mov(x86::r11, x86::rdx);
    assembler_.mov(remainder, destination);
    assembler_.xor_(x86::eax, x86::eax);
    assembler_.test(divisor, divisor);
    assembler_.jz(end);
    assembler_.xchg(quotient, remainder);
    assembler_.div(remainder, quotient, divisor);
    assembler_.bind(end);
    assembler_.mov(divisor, instruction.get_operation() == kDiv ? quotient : remainder);
    assembler_.mov(x86::rax, x86::r10);
    assembler_.mov(x86::rdx, x86::r11);
    assembler_.mov(destination, divisor);
  }

  void emit_local_call(const Instruction& instruction) {
    const std::span<const x86::Gpq> saved_registers = std::span(kRegisters).subspan(6);
    for (const x86::Gpq& saved : saved_registers) {
      assembler_.push(saved);
    }
    assembler_.sub(x86::rsp, 8);
    assembler_.call(labels_[instruction.get_target(index_)]);
    assembler_.add(x86::rsp, 8);
    for (const x86::Gpq& saved : std::views::reverse(saved_registers)) {
      assembler_.pop(saved);
    }
  }

  void emit_helper_call(const Instruction& instruction) {
    assembler_.mov(get_member(offsetof(Sandbox, budget)), kBudget);
    assembler_.mov(x86::rcx, kRegisters[4]);
    assembler_.mov(x86::r9, kSandbox);
    assembler_.call(get_member(offsetof(Sandbox, helpers) +
                               find_helper_index(instruction.immediate) * sizeof(HelperFunction)));
    assembler_.mov(kBudget, get_member(offsetof(Sandbox, budget)));
    // This precedes the branch, so that not even a mispredicted one shows the host's values.
    clear_registers(1, 5);
    assembler_.cmp(get_member(offsetof(Sandbox, trap), 4), 0);
    assembler_.jne(add_trap_site(any_trap_));
  }

  void emit_jump(const Instruction& instruction) {
    const uint8_t operation = instruction.get_operation();
    if (operation == kExit) {
      assembler_.ret();
    } else if (instruction.is_local_call()) {
      emit_local_call(instruction);
    } else if (operation == kCall) {
      emit_helper_call(instruction);
    } else {
      if (operation != kJa) {
        const uint32_t size = instruction.get_class() == kJmp64 ? 8 : 4;
        const x86::Gp left = read_register(instruction.destination, size, x86::r10);
        assembler_.emit(operation == kJset ? Inst::kIdTest : Inst::kIdCmp, left,
                        read_source(instruction, size));
      }
      assembler_.emit(kJumpIds[operation / 16], labels_[instruction.get_target(index_)]);
    }
  }

  const ValidCode& code_;
  x86::Assembler assembler_;
  // Of the current instruction.
  size_t index_ = 0;
  // By instruction. Only the first of each block has one.
  std::vector<asmjit::Label> labels_;
  std::vector<TrapSite> trap_sites_;
  asmjit::Label exit_ = assembler_.newLabel();
  // These expect the instruction's index in ecx. The last leaves Sandbox::trap as it is.
  asmjit::Label memory_trap_ = assembler_.newLabel();
  asmjit::Label budget_trap_ = assembler_.newLabel();
  asmjit::Label any_trap_ = assembler_.newLabel();
};

}  // namespace

void generate_code(const ValidCode& code, asmjit::CodeHolder& holder) {
  CodeGenerator(code, holder).emit_program();
}

}  // namespace zinnia::bpf
