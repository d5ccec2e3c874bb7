#include "base/time_slice.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace zinnia::time_slice_test {
namespace {

SchedulerAttributes read_attributes() {
  SchedulerAttributes attributes{};
  EXPECT_EQ(syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0), 0);
  return attributes;
}

TEST(TimeSlice, ChangesNeitherThePolicyNorTheNiceValue) {
  std::thread([] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, gettid(), 19), 0);
    const SchedulerAttributes before = read_attributes();
    shorten_time_slice();
    const SchedulerAttributes after = read_attributes();
    EXPECT_EQ(after.policy, before.policy);
    EXPECT_EQ(after.nice, 19);
    // A kernel without per-thread slices reports zero.
    const bool is_supported = before.runtime_ns != 0 && before.policy == SCHED_OTHER;
    EXPECT_EQ(after.runtime_ns, is_supported ? kShortTimeSlice.count() : before.runtime_ns);
  }).join();
}

}  // namespace
}  // namespace zinnia::time_slice_test
