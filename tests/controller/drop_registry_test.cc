#include "controller/drop_registry.h"

#include <gmock/gmock.h>

namespace zinnia {
namespace {

proto::LoadReport create_report(SliceId slice_id, const std::vector<uint64_t>& policy_drops) {
  proto::LoadReport report;
  for (const uint64_t count : policy_drops) {
    proto::EndpointStatistics& endpoint = *report.add_endpoints();
    endpoint.set_slice_id(slice_id);
    endpoint.set_endpoint_id(report.endpoints_size());
    (*endpoint.mutable_drops())["policy"] = count;
  }
  return report;
}

uint64_t get_policy_drops(const DropRegistry& registry, SliceId slice_id) {
  google::protobuf::Map<std::string, uint64_t> totals;
  registry.add_totals(slice_id, totals);
  return totals["policy"];
}

TEST(DropRegistry, SumsEndpointsAndProcessesOfOneSlice) {
  DropRegistry registry;
  registry.record_counters({"s1", "first"}, create_report(1, {1, 2}));
  registry.record_counters({"s1", "second"}, create_report(1, {10}));
  registry.record_counters({"s2", "third"}, create_report(1, {100}));
  registry.record_counters({"s2", "third"}, create_report(2, {1000}));
  EXPECT_EQ(get_policy_drops(registry, 1), 113);
  EXPECT_EQ(registry.get_holders(1).size(), 3);

  registry.remove_slices_if([](SliceId id) { return id == 1; });
  EXPECT_EQ(get_policy_drops(registry, 1), 0);
  EXPECT_EQ(get_policy_drops(registry, 2), 1000);
}

TEST(DropRegistry, IgnoresRepeatedAndOlderReports) {
  DropRegistry registry;
  for (const uint64_t count : {5, 7, 7, 6}) {
    registry.record_counters({"s1", "first"}, create_report(1, {count}));
  }
  EXPECT_EQ(get_policy_drops(registry, 1), 7);
}

TEST(DropRegistry, KeepsTheCountsOfADeletedEndpoint) {
  DropRegistry registry;
  registry.record_counters({"s1", "first"}, create_report(1, {1, 100}));
  registry.record_counters({"s1", "first"}, create_report(1, {5}));
  EXPECT_EQ(get_policy_drops(registry, 1), 105);
}

}  // namespace
}  // namespace zinnia
