#include "controller/shard_statistics.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace zinnia::shard_statistics_test {
namespace {

proto::SliceStatistics group_statistics(const std::string& text) {
  proto::SliceStatistics statistics;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &statistics));
  group_shard_statistics(statistics);
  return statistics;
}

TEST(ShardStatistics, SumsMatchFunctionsAndBackendsByName) {
  const proto::SliceStatistics statistics = group_statistics(R"(
    endpoints { name: "edge:0" statistics { packets_in: 1
      functions { name: "balancer" counters { key: "flows_created" value: 2 }
        backends { address: "a" health: "healthy" packets: 3 }
        backends { address: "a" health: "unhealthy" packets: 4 } } } }
    endpoints { name: "edge:1" statistics { packets_in: 10
      functions { name: "meter" }
      functions { name: "balancer" counters { key: "flows_created" value: 20 }
        backends { address: "b" }
        backends { address: "a" health: "unknown" packets: 30 }
        backends { address: "a" packets: 40 } } } }
    endpoints { name: "lan" })");
  ASSERT_EQ(statistics.endpoints_size(), 2);
  const proto::EndpointStatistics& sum = statistics.endpoints(0).statistics();
  EXPECT_EQ(sum.packets_in(), 11);
  ASSERT_EQ(sum.functions_size(), 2);
  const proto::FunctionStatistics& function = sum.functions(0);
  EXPECT_EQ(function.counters().at("flows_created"), 22);
  ASSERT_EQ(function.backends_size(), 3);
  EXPECT_EQ(function.backends(0).packets(), 33);
  EXPECT_EQ(function.backends(0).health(), "healthy");
  EXPECT_EQ(function.backends(1).packets(), 44);
}

TEST(ShardStatistics, SumIsAbsentWithoutAnyOneShard) {
  const proto::SliceStatistics statistics = group_statistics(R"(
    endpoints { name: "a:0" } endpoints { name: "a:1" statistics {} }
    endpoints { name: "b:0" statistics {} } endpoints { name: "b:1" })");
  ASSERT_EQ(statistics.endpoints_size(), 2);
  for (const proto::SliceStatistics::Endpoint& endpoint : statistics.endpoints()) {
    EXPECT_FALSE(endpoint.has_statistics());
    EXPECT_EQ(endpoint.shards_size(), 2);
  }
}

}  // namespace
}  // namespace zinnia::shard_statistics_test
