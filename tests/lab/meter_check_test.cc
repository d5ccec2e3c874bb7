#include "lab/meter_check.h"

#include <gtest/gtest.h>

namespace zinnia::lab::meter_check_test {
namespace {

uint64_t count_violations(uint64_t metered_count, uint64_t undelivered_count) {
  proto::Flow flow;
  flow.set_packets(metered_count);
  flow.set_bytes(100 * metered_count);
  MeterCheck check;
  check.compare_flow(flow,
                     {.packets = 10, .bytes = 1000, .undelivered_packets = undelivered_count});
  return check.count_violations(/*lost_count=*/5);
}

// TST-500
TEST(MeterCheck, OnlyAFlowsOwnLossesExcuseItsMeter) {
  EXPECT_EQ(count_violations(10, 0), 0);
  EXPECT_EQ(count_violations(8, 2), 0);
  EXPECT_EQ(count_violations(9, 2), 0);
  EXPECT_EQ(count_violations(7, 2), 1);
  EXPECT_EQ(count_violations(9, 0), 1);
  EXPECT_EQ(count_violations(11, 2), 1);
}

}  // namespace
}  // namespace zinnia::lab::meter_check_test
