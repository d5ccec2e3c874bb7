#pragma once

#include <map>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace zinnia {

// Implements PortHost::probe_process() with TCP connections, which the kernel completes for a
// listening process even while that is stopped. It never blocks, and needs no poller: each call
// collects the result of the last attempt.
class ProcessProber {
 public:
  Time probe_process(Address gateway, Time now);

 private:
  struct Probe {
    // Open while the attempt has no result.
    FileDescriptor socket;
    Time start_time = Time::min();
    Time answer_time = Time::min();
  };

  static void collect_result(Probe& probe);

  std::map<Address, Probe> probes_;
};

}  // namespace zinnia
