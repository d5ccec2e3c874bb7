#pragma once

// For the threads that carry packets. Protocol cores do not include it.

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/time.h"

namespace zinnia {

inline constexpr Duration kShortTimeSlice = 300us;

// `struct sched_attr` of sched_setattr(2), which glibc declares only from 2.41 on.
struct SchedulerAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

// Gives the calling thread kShortTimeSlice instead of about 3 ms. Its share of a CPU is unchanged,
// but it waits less for each turn. Linux ignores this before 6.12. See
// journal/preemption-during-moves.md.
inline void shorten_time_slice() {
  SchedulerAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.runtime_ns = kShortTimeSlice.count();
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace zinnia
