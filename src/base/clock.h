#pragma once

// The real clocks. Protocol cores receive the time as an argument instead.

#include <ctime>

#include "base/time.h"

namespace zinnia {

// All processes of a machine share it. Unlike CLOCK_MONOTONIC, it runs while the machine is
// suspended, so a lease expires there no later than at the machine that has granted it.
inline constexpr clockid_t kClockId = CLOCK_BOOTTIME;

inline Duration read_posix_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

inline Time read_clock() { return read_posix_clock(kClockId); }

inline Duration read_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

inline Duration read_thread_cpu_time() { return read_posix_clock(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace zinnia
