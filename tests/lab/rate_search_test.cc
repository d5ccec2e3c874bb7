#include "lab/rate_search.h"

#include <gmock/gmock.h>

#include "lab/report.h"

namespace zinnia::lab::rate_search_test {
namespace {

// Searches from 1,000 to 16,000 packets/s. `overload` edits the reports of trials above 5,000.
proto::Report search_with_overload(const std::function<void(proto::Report&)>& overload) {
  Scenario scenario;
  scenario.tenants.emplace_back().mutable_traffic();
  proto::RateSearch& search = *scenario.file.mutable_search();
  search.set_rate(proto::RateSearch::RATE_PACKETS_PER_S);
  search.set_minimum(1000);
  search.set_maximum(16000);
  return search_rate(scenario, [&](const Scenario& trial) {
    proto::Report report;
    report.set_valid(true);
    report.mutable_load()->set_packets_per_s(trial.tenants[0].traffic().packets_per_s());
    if (report.load().packets_per_s() > 5000) {
      overload(report);
    }
    return report;
  });
}

TEST(RateSearchTest, LossDelayAndAnInvalidRunEachBoundTheRate) {
  for (const auto& overload : std::vector<std::function<void(proto::Report&)>>{
           [](proto::Report& report) { report.mutable_packets()->set_sent(1); },
           [](proto::Report& report) { report.mutable_steady()->set_one_way_p99_us(5000); },
           [](proto::Report& report) {
             report.set_invalid_reason("slow"), report.clear_valid();
           }}) {
    const proto::Report report = search_with_overload(overload);
    EXPECT_TRUE(has_passed(report));
    EXPECT_EQ(report.search().trials(), 6);
    EXPECT_EQ(report.search().highest_lossless_rate(), report.load().packets_per_s());
    EXPECT_NEAR(report.search().highest_lossless_rate(), 4750, 250);
    EXPECT_NEAR(report.search().lowest_failing_rate(), 5250, 250);
  }
}

TEST(RateSearchTest, ZipfTenantsShareTheRate) {
  const Scenario scenario = parse_scenario(R"(
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 2
    zipf_exponent: 1
    traffic: {packets_per_s: 30, persistent_flows: 30}
    slice:
      name: acme
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches: [{name: edge, functions: [{meter: {}}]}]
duration_s: 1
search: {rate: packets_per_s, minimum: 3000, maximum: 6000, trials: 1}
)",
                                           "search.yaml")
                                .value();
  std::vector<double> rates;
  search_rate(scenario, [&](const Scenario& trial) {
    for (const proto::Tenant& tenant : trial.tenants) {
      rates.push_back(tenant.traffic().packets_per_s());
    }
    return proto::Report();
  });
  EXPECT_THAT(rates, testing::ElementsAre(testing::DoubleEq(2000), testing::DoubleEq(1000)));
}

TEST(RateSearchTest, ADuplicateUnderOverloadFailsTheSearch) {
  const proto::Report report = search_with_overload([](proto::Report& overloaded) {
    overloaded.mutable_packets()->set_duplicated(1);
    overloaded.add_violations("duplicated packets: 1");
  });
  EXPECT_FALSE(has_passed(report));
  EXPECT_EQ(report.search().trials(), 3);
}

}  // namespace
}  // namespace zinnia::lab::rate_search_test
