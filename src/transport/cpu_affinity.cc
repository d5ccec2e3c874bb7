#include "transport/cpu_affinity.h"

namespace zinnia {

cpu_set_t make_cpu_set(const std::vector<int>& cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) {
    CPU_SET(cpu, &set);
  }
  return set;
}

std::vector<int> get_allowed_cpus() {
  cpu_set_t set = make_cpu_set({});
  sched_getaffinity(0, sizeof(set), &set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

void set_thread_cpus(const std::vector<int>& cpus) {
  if (!cpus.empty()) {
    const cpu_set_t set = make_cpu_set(cpus);
    sched_setaffinity(0, sizeof(set), &set);
  }
}

}  // namespace zinnia
