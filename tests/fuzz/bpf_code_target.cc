// Instructions through the validator, and valid ones through both the interpreter and the compiler.
#include <sys/mman.h>

#include <numeric>
#include <random>

#include "bpf/interpreter.h"
#include "fuzz/fuzz_target.h"
#include "jit/program_compiler.h"

namespace zinnia::fuzz {
namespace {

using namespace bpf;

constexpr size_t kHostPageSize = 4096;
constexpr size_t kRegionSize = 64;
constexpr uint8_t kPointerRegister = 6;
constexpr int kSeedCount = 4000;

// Returns a page between two inaccessible ones, because no sanitizer sees the machine code.
uint8_t* map_guarded_page() {
  auto* pages = static_cast<uint8_t*>(
      mmap(nullptr, 3 * kHostPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  check_invariant(mprotect(pages + kHostPageSize, kHostPageSize, PROT_READ | PROT_WRITE) == 0,
                  "mprotect succeeds");
  return pages + kHostPageSize;
}

// Uses every argument, may trap, and leaves host addresses in the registers that it may change.
uint64_t mix_arguments(uint64_t first, uint64_t second, uint64_t third, uint64_t fourth,
                       uint64_t fifth, Sandbox* sandbox) {
  check_invariant(reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) % 16 == 0,
                  "the host's stack is aligned");
  if (sandbox->charge_budget(8) && first % 16 == 1) {
    sandbox->trap = Trap::kArgument;
  }
  asm volatile(
      "lea (%%rsp), %%rdi; lea (%%rsp), %%rsi; lea (%%rsp), %%rdx; lea (%%rsp), %%rcx;"
      "lea (%%rsp), %%r8; lea (%%rsp), %%r9; lea (%%rsp), %%r10; lea (%%rsp), %%r11" ::
          : "rdi", "rsi", "rdx", "rcx", "r8", "r9", "r10", "r11");
  return first + 3 * second + 5 * third + 7 * fourth + 11 * fifth;
}

// `machine_code` may be null. One region begins at the page's first byte, and one ends at its last.
auto run_code(const ValidCode& code, const MachineCode* machine_code, bool is_packet_first) {
  static uint8_t* const page = map_guarded_page();
  std::iota(page, page + kHostPageSize, 1);
  const std::array<uint8_t*, 2> regions = {page, page + kHostPageSize - kRegionSize};
  Sandbox sandbox;
  // As another tenant has left it.
  sandbox.stack.fill(machine_code != nullptr ? 0xee : 0x11);
  sandbox.helpers.fill(mix_arguments);
  sandbox.map_stack(code.get_frame_count());
  sandbox.map_region(kPacketRegion, regions[is_packet_first ? 0 : 1], kRegionSize, true);
  sandbox.map_region(kContextRegion, regions[is_packet_first ? 1 : 0], kRegionSize, false);
  sandbox.budget = 1000;
  const uint64_t result =
      machine_code != nullptr ? machine_code->run_code(sandbox) : interpret_code(code, sandbox);
  const size_t stack_size = size_t{code.get_frame_count()} * kFrameSize;
  check_invariant(std::all_of(sandbox.stack.begin() + stack_size, sandbox.stack.end(),
                              [](uint8_t byte) { return byte == 0xee || byte == 0x11; }),
                  "nothing is written above the frames");
  ByteVector memory(sandbox.stack.begin(), sandbox.stack.begin() + stack_size);
  append_bytes(memory, {page, kHostPageSize});
  return std::tuple(sandbox.trap, sandbox.trap == Trap::kNone ? result : sandbox.trap_index,
                    sandbox.budget, memory);
}

void run_input(Bytes input) {
  static ProgramCompiler compiler;
  std::vector<Instruction> instructions;
  for (ByteReader reader(input); reader.get_remaining().size() >= sizeof(Instruction);) {
    instructions.push_back(reader.read_object<Instruction>());
  }
  const auto result = ValidCode::validate_instructions(instructions);
  if (const auto* code = std::get_if<ValidCode>(&result)) {
    const auto machine_code = compiler.compile_code(*code);
    check_invariant(machine_code.ok(), "valid code compiles");
    for (const bool is_packet_first : {false, true}) {
      check_invariant(run_code(*code, machine_code->get(), is_packet_first) ==
                          run_code(*code, nullptr, is_packet_first),
                      "the machine code has the interpreter's effects");
    }
  }
  compiler.free_unused_code();
}

// The result may be invalid.
Instruction generate_instruction(std::mt19937_64& random) {
  constexpr std::array<int32_t, 14> kImmediates = {0,
                                                   1,
                                                   -1,
                                                   16,
                                                   32,
                                                   64,
                                                   kOr,
                                                   0x41,
                                                   0x51,
                                                   0xa1,
                                                   kExchange,
                                                   INT32_MIN,
                                                   kCompareExchange,
                                                   get_region_address(kPacketRegion)};
  auto instruction = std::bit_cast<Instruction>(random());
  instruction.destination %= kFrameRegister + 1;
  instruction.source %= kFrameRegister + 1;
  if (random() % 4 != 0) {
    instruction.immediate = kImmediates[random() % kImmediates.size()];
  }
  if (instruction.is_alu()) {
    instruction.offset = 0;
  } else if (instruction.is_jump()) {
    instruction.offset = static_cast<int16_t>(random() % 8 - 2);
  } else {
    // Both ends of a region, and of the frame.
    const uint8_t base = random() % 2 == 0 ? kPointerRegister : kFrameRegister;
    const auto offset = static_cast<int>(random() % (kRegionSize + 2)) - 1;
    instruction.offset = static_cast<int16_t>(base == kFrameRegister ? -8 * offset : offset);
    if (random() % 16 != 0) {
      instruction.get_class() == kLdx ? instruction.source = base : instruction.destination = base;
    }
  }
  return instruction;
}

// Ends with a result that depends on every register.
std::vector<Instruction> generate_function(std::mt19937_64& random) {
  std::vector<Instruction> function;
  for (uint8_t number = 2; number < kFrameRegister; ++number) {
    const auto [low, high] = std::bit_cast<std::array<int32_t, 2>>(
        number == kPointerRegister ? get_region_address(kPacketRegion) : random());
    if (number == kPointerRegister || random() % 8 != 0) {
      function.insert(function.end(), {{kLoadImmediate64, number, 0, 0, low}, {0, 0, 0, 0, high}});
    }
  }
  for (const size_t end = function.size() + 2 + random() % 24; function.size() < end;) {
    std::vector<Instruction> trial(12, {kExitOpcode});
    trial[3] =
        random() % 32 == 0 ? Instruction{kCallOpcode, 0, 0, 0, 1} : generate_instruction(random);
    if (!trial[3].is_local_call() &&
        std::holds_alternative<ValidCode>(ValidCode::validate_instructions(trial))) {
      function.push_back(trial[3]);
    }
  }
  for (uint8_t number = 1; number <= kFrameRegister; ++number) {
    function.push_back({kXor | kAlu64 | kRegisterSourceFlag, 0, number});
  }
  function.push_back({kExitOpcode});
  return function;
}

std::vector<ByteVector> make_seeds() {
  std::mt19937_64 random(1);
  std::vector<ByteVector> seeds(kSeedCount);
  for (ByteVector& seed : seeds) {
    for (uint64_t remaining_count = 1 + random() % 3; remaining_count-- > 0;) {
      std::vector<Instruction> function = generate_function(random);
      // Each but the last calls the next one before it computes its result.
      if (remaining_count > 0) {
        function.insert(function.end() - kFrameRegister - 1,
                        {kCallOpcode, 0, kLocalCallSource, 0, kFrameRegister + 1});
      }
      for (const Instruction& instruction : function) {
        append_object(seed, instruction);
      }
    }
  }
  return seeds;
}

}  // namespace

const FuzzTarget kBpfCodeTarget = {"bpf_code", run_input, make_seeds, 10000};

}  // namespace zinnia::fuzz
