#pragma once

#include <csignal>
#include <string>

#include "base/bytes.h"
#include "base/function_guard.h"

namespace zinnia {

// Turns the exceptions and synchronous signals of a call into a result, without a system call. It
// serves the thread that created it. Outside a call, a signal has its former effect.
class FaultGuard {
 public:
  FaultGuard();
  FaultGuard(const FaultGuard&) = delete;
  FaultGuard& operator=(const FaultGuard&) = delete;
  ~FaultGuard();

  FunctionGuard::Outcome run_call(absl::FunctionRef<void()> call);

  // Describes the latest fault.
  std::string describe_fault() const;

 private:
  ByteVector signal_stack_;
  stack_t former_stack_{};
  std::string exception_message_;
};

}  // namespace zinnia
