#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include "node/wide_fabric.h"

namespace zinnia {
namespace {

TEST(LoadReport, BoundedStepsGiveTheSameReportAsOneCall) {
  constexpr int kSliceCount = 100;
  HeapPageAllocator allocator;
  WideFabric fabric(kSliceCount, allocator);
  for (size_t slice = 0; slice < kSliceCount; ++slice) {
    fabric.send_packet(WideFabric::kInside, slice, 0, 4 + slice);
  }
  fabric.run_until_idle();
  const Node& node = fabric.machines[WideFabric::kPrimary].node;
  proto::LoadReport report;
  EndpointId next_id = 0;
  do {
    const int former_count = report.endpoints_size();
    next_id = node.extend_load_report(next_id, report);
    ASSERT_GT(report.endpoints_size(), former_count);
    ASSERT_LE(report.endpoints_size(), former_count + 16);
  } while (next_id != 0);
  EXPECT_EQ(report.endpoints_size(), kSliceCount);
  EXPECT_TRUE(
      google::protobuf::util::MessageDifferencer::Equals(report, node.build_load_report(0)));
}

}  // namespace
}  // namespace zinnia
