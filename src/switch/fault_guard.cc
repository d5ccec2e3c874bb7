#include "switch/fault_guard.h"

#include <fmt/format.h>
#include <ucontext.h>

#include <array>
#include <csetjmp>
#include <cstring>
#include <mutex>

#include "io/file_descriptor.h"

// The linker defines the bounds of the program's own code.
extern const char kCodeBegin asm("__executable_start");
extern const char kCodeEnd asm("etext");

namespace zinnia {
namespace {

using Outcome = FunctionGuard::Outcome;

constexpr size_t kSignalStackSize = 256 * 1024;
// Nothing is mapped below this address, so an access there comes from a null pointer.
constexpr uintptr_t kNullRegionEnd = 64 * 1024;
constexpr greg_t kPageFaultTrap = 14;
constexpr greg_t kPageFaultWriteBit = 2;

struct SignalFault {
  // Zero if the fault was an exception.
  int signal_number;
  uintptr_t address;
  uintptr_t code_offset;
  bool is_in_program;
  bool is_contained;
};

thread_local sigjmp_buf* volatile jump_target = nullptr;
thread_local SignalFault last_fault{};
std::array<struct sigaction, NSIG> former_actions;

SignalFault classify_signal(const siginfo_t& info, const gregset_t& registers) {
  const auto code_begin = reinterpret_cast<uintptr_t>(&kCodeBegin);
  SignalFault fault{info.si_signo, info.si_code > 0 ? reinterpret_cast<uintptr_t>(info.si_addr) : 0,
                    static_cast<uintptr_t>(registers[REG_RIP]) - code_begin};
  fault.is_in_program = fault.code_offset < reinterpret_cast<uintptr_t>(&kCodeEnd) - code_begin;
  // A write that faults may be the last of many that did not.
  const bool is_harmless_access =
      (info.si_signo == SIGSEGV || info.si_signo == SIGBUS) &&
      registers[REG_TRAPNO] == kPageFaultTrap &&
      ((registers[REG_ERR] & kPageFaultWriteBit) == 0 || fault.address < kNullRegionEnd);
  // A shared library may hold a lock or, like the allocator, have found its own data corrupt.
  fault.is_contained = fault.is_in_program &&
                       (info.si_signo == SIGFPE || info.si_signo == SIGILL || is_harmless_access);
  return fault;
}

void handle_signal(int signal_number, siginfo_t* info, void* context) {
  const bool is_from_cpu = info->si_code > 0;
  if (jump_target != nullptr && (is_from_cpu || info->si_code == SI_TKILL)) {
    const auto& interrupted = *static_cast<ucontext_t*>(context);
    last_fault = classify_signal(*info, interrupted.uc_mcontext.gregs);
    // Restoring the signal mask here spares sigsetjmp() a system call.
    pthread_sigmask(SIG_SETMASK, &interrupted.uc_sigmask, nullptr);
    siglongjmp(*jump_target, 1);
  }
  // A faulting instruction runs again after the return.
  sigaction(signal_number, &former_actions[signal_number], nullptr);
  if (!is_from_cpu) {
    raise(signal_number);
  }
}

void install_handlers() {
  struct sigaction action{};
  action.sa_sigaction = handle_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    check_system_call(sigaction(signal_number, &action, &former_actions[signal_number]),
                      "sigaction");
  }
}

}  // namespace

FaultGuard::FaultGuard() : signal_stack_(kSignalStackSize) {
  const stack_t stack{signal_stack_.data(), 0, signal_stack_.size()};
  check_system_call(sigaltstack(&stack, &former_stack_), "sigaltstack");
  static std::once_flag flag;
  std::call_once(flag, install_handlers);
}

FaultGuard::~FaultGuard() { sigaltstack(&former_stack_, nullptr); }

Outcome FaultGuard::run_call(absl::FunctionRef<void()> call) {
  sigjmp_buf target;
  if (sigsetjmp(target, 0) != 0) {
    jump_target = nullptr;
    return last_fault.is_contained ? Outcome::kContainedFault : Outcome::kFatalFault;
  }
  const auto record_exception = [this](const char* message, Outcome outcome) {
    jump_target = nullptr;
    last_fault = {};
    exception_message_ = message;
    return outcome;
  };
  try {
    jump_target = &target;
    call();
    jump_target = nullptr;
    return Outcome::kCompleted;
  } catch (const std::bad_alloc& error) {
    // It can interrupt a table operation, which the undo log cannot repair.
    return record_exception(error.what(), Outcome::kFatalFault);
  } catch (const std::exception& error) {
    return record_exception(error.what(), Outcome::kContainedFault);
  } catch (...) {
    return record_exception("unknown type", Outcome::kContainedFault);
  }
}

std::string FaultGuard::describe_fault() const {
  if (last_fault.signal_number == 0) {
    return "exception: " + exception_message_;
  }
  return fmt::format(
      "SIG{} for address {:#x} {}", sigabbrev_np(last_fault.signal_number), last_fault.address,
      last_fault.is_in_program ? fmt::format("at program offset {:#x}", last_fault.code_offset)
                               : "outside the program's code");
}

}  // namespace zinnia
