#pragma once

#include <absl/functional/function_ref.h>

#include <cstdlib>

#include "base/protocol.h"
#include "base/time.h"

namespace zinnia {

// Detects a crash of a network function. The defaults detect nothing. See
// journal/function-faults.md.
class FunctionGuard {
 public:
  enum class Outcome {
    kCompleted,
    // The call ended early, with no sign of corrupt memory.
    kContainedFault,
    // Memory may be corrupt, so the caller must call stop_process() next.
    kFatalFault,
  };

  virtual ~FunctionGuard() = default;

  // A fault may skip the destructors of the objects on the stack of `call`.
  virtual Outcome run_guarded(EndpointId /*vswitch_id*/, absl::FunctionRef<void()> call) {
    call();
    return Outcome::kCompleted;
  }

  // The total duration of the calls so far.
  virtual Duration get_guarded_time() const { return {}; }

  // Calls `send_notice`, which flushes the outbox, several times and does not return. The datagrams
  // of the first call are discarded, because they include what was queued before the fault.
  virtual void stop_process(absl::FunctionRef<void()> /*send_notice*/) { std::abort(); }
};

}  // namespace zinnia
