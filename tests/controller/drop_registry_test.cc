#include "controller/drop_registry.h"

#include <gmock/gmock.h>

#include "zinnia/store.pb.h"

namespace zinnia::drop_registry_test {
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

// OPS-524
TEST(DropRegistry, SumsTheGenerationsOfAnEndpointsCounters) {
  DropRegistry registry;
  registry.record_counters({"s1", "first"}, create_report(1, {1000}));
  proto::LoadReport report = create_report(1, {600});
  report.mutable_endpoints(0)->set_counter_generation(1);
  registry.record_counters({"s1", "first"}, report);
  EXPECT_EQ(get_policy_drops(registry, 1), 1600);
}

// OPS-524
TEST(DropRegistry, TotalsAreIncompleteWithoutTheFinalCountersOfADeletedEndpoint) {
  const SwitchProcess process{"s1", "first"};
  proto::SwitchMessage message;
  for (const EndpointId id : {1, 2}) {
    proto::VSwitchStatus& status = *message.add_vswitches();
    status.set_slice_id(1);
    status.set_vswitch_id(id);
  }
  DropRegistry registry;
  registry.record_message(process, message);
  EXPECT_TRUE(registry.are_totals_complete(1, {{process, 1}, {process, 2}}));
  EXPECT_FALSE(registry.are_totals_complete(1, {{process, 1}}));
}

// OPS-95
TEST(DropRegistry, TotalsNeedTheCurrentOrFinalCountersOfEveryMember) {
  const SwitchProcess process{"s1", "first"};
  const auto record = std::make_shared<proto::StoreRecord>();
  proto::Placement& placement = *record->mutable_vswitch()->mutable_placement();
  placement.set_slice_id(1);
  proto::Member& member = *placement.mutable_current()->add_members();
  member.set_switch_name(process.name);
  member.set_incarnation(process.incarnation);
  DropRegistry registry;
  registry.handle_changes({{{.record = record}}});
  EXPECT_FALSE(registry.are_totals_complete(1, {}));
  EXPECT_TRUE(registry.are_totals_complete(1, {{process, 0}}));
  for (const bool is_removed : {false, true}) {
    proto::SwitchMessage message;
    message.add_vswitches()->set_slice_id(1);
    message.mutable_vswitches(0)->set_removed(is_removed);
    registry.record_message(process, message);
    EXPECT_EQ(registry.are_totals_complete(1, {}), is_removed);
  }
}

}  // namespace
}  // namespace zinnia::drop_registry_test
