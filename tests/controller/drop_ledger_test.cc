#include "controller/drop_ledger.h"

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

uint64_t get_policy_drops(const DropLedger& ledger, SliceId slice_id) {
  google::protobuf::Map<std::string, uint64_t> totals;
  ledger.add_totals(slice_id, totals);
  return totals["policy"];
}

TEST(DropLedger, SumsEndpointsAndProcessesOfOneSlice) {
  DropLedger ledger;
  ledger.record_counters({"s1", "first"}, create_report(1, {1, 2}));
  ledger.record_counters({"s1", "second"}, create_report(1, {10}));
  ledger.record_counters({"s2", "third"}, create_report(1, {100}));
  ledger.record_counters({"s2", "third"}, create_report(2, {1000}));
  EXPECT_EQ(get_policy_drops(ledger, 1), 113);
  EXPECT_EQ(ledger.get_holders(1).size(), 3);

  ledger.remove_slices_if([](SliceId id) { return id == 1; });
  EXPECT_EQ(get_policy_drops(ledger, 1), 0);
  EXPECT_EQ(get_policy_drops(ledger, 2), 1000);
}

TEST(DropLedger, IgnoresRepeatedAndOlderReports) {
  DropLedger ledger;
  for (const uint64_t count : {5, 7, 7, 6}) {
    ledger.record_counters({"s1", "first"}, create_report(1, {count}));
  }
  EXPECT_EQ(get_policy_drops(ledger, 1), 7);
}

TEST(DropLedger, KeepsTheCountsOfADeletedEndpoint) {
  DropLedger ledger;
  ledger.record_counters({"s1", "first"}, create_report(1, {1, 100}));
  ledger.record_counters({"s1", "first"}, create_report(1, {5}));
  EXPECT_EQ(get_policy_drops(ledger, 1), 105);
}

}  // namespace
}  // namespace zinnia
