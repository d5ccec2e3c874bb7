#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "node/test_fabric.h"
#include "node/wide_fabric.h"

namespace zinnia::load_report_test {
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

TEST(LoadReport, HasRuleCountersOnlyForAQueriedSlice) {
  TestFabric fabric;
  fabric.set_config("functions {id: 2 firewall {rules {action: ACTION_ALLOW name: 'all'}}}");
  fabric.publish_placement();
  fabric.run_for(100ms);
  const auto read_counters = [&](SliceId slice_id) {
    return fabric.get_load_report(1, slice_id).endpoints(0).functions(0).counters();
  };
  EXPECT_TRUE(read_counters(fabric.get_statistics(1).slice_id()).contains("rule:all"));
  EXPECT_FALSE(read_counters(0).contains("rule:all"));
  EXPECT_TRUE(read_counters(0).contains("flows_created"));
}

// ISO-25: the lists make a report long enough to delay all others on a slow control link.
TEST(LoadReport, KnownBugRepeatsEveryBackend) {
  TestFabric fabric;
  fabric.set_config(
      "functions {id: 2 load_balancer {services {protocol: 'udp' address: '192.0.2.9' port: 53 "
      "backends {address: '10.9.0.1'}}}}");
  fabric.publish_placement();
  fabric.run_for(100ms);
  const auto count_backends = [&] {
    return fabric.get_load_report(1).endpoints(0).functions(0).backends_size();
  };
  ASSERT_LE(count_backends(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_backends(), 0) << "repeated", "repeated");
}

TEST(ConfigMemoryTest, TheReportIncludesTheCompiledConfiguration) {
  TestFabric fabric;
  fabric.packets_per_interval = 0;
  fabric.set_config("functions {id: 2 firewall {rules {action: ACTION_DROP name: '" +
                    std::string(100'000, 'x') + "'}}}");
  fabric.publish_placement();
  fabric.run_for(100ms);
  EXPECT_GE(fabric.get_statistics(1).state_bytes(), 300'000);
  EXPECT_GE(fabric.get_load_report(2).memory_bytes(), 300'000);
}

}  // namespace
}  // namespace zinnia::load_report_test
