#pragma once

#include <sched.h>

#include <vector>

namespace zinnia {

cpu_set_t make_cpu_set(const std::vector<int>& cpus);

// The CPUs on which the calling thread may run.
std::vector<int> get_allowed_cpus();

// Restricts the calling thread, and the threads that it starts later, to `cpus`, unless that is
// empty.
void set_thread_cpus(const std::vector<int>& cpus);

// For spin loops. Leaves the core to its other hardware thread for about a microsecond.
inline void pause_cpu() {
#ifdef __x86_64__
  for (int count = 0; count < 32; ++count) {
    __builtin_ia32_pause();
  }
#endif
}

}  // namespace zinnia
