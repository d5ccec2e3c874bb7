#pragma once

// The real clocks. Protocol cores receive the time as an argument instead.

#include <ctime>

#include "base/time.h"

namespace zinnia {

// Reads CLOCK_MONOTONIC, which all processes of a machine share.
inline Time read_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

inline Duration read_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace zinnia
