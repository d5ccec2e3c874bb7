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

}  // namespace zinnia
