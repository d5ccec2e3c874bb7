#include "lab/scenario.h"
#include "paths/paths.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

namespace zinnia::lab::scenario_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const std::string kBaseScenario = R"(topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 2
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw*"}, {name: wan, gateway: "gw*"}]
      vswitches:
        - {name: first, initial_switch: "s[14]", functions: [{meter: {}}]}
        - {name: second, functions: [{meter: {}}]}
    traffic: {packets_per_s: 3000, persistent_flows: 30}
)";

std::string get_parse_error(const std::string& text) {
  return std::string(parse_scenario(text, "test.yaml").status().message());
}

TEST(ScenarioTest, EveryScenarioInTheRepositoryIsValid) {
  int file_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(get_source_path("scenarios"))) {
    if (entry.path().extension() == ".yaml") {
      EXPECT_EQ(load_scenario(entry.path()).status(), absl::OkStatus());
      ++file_count;
    }
  }
  EXPECT_GT(file_count, 0);
}

TEST(ScenarioTest, OnlyAPatternWithAColonSelectsShards) {
  proto::SliceSpec slice;
  slice.set_name("acme");
  slice.add_vswitches()->set_name("edge");
  slice.mutable_vswitches(0)->mutable_sharding()->set_min_shards(2);
  slice.mutable_vswitches(0)->mutable_sharding()->set_max_shards(2);
  slice.add_vswitches()->set_name("core");
  const auto join_matches = [&](const std::string& pattern) {
    std::string names;
    for (const VSwitchName& name : list_matching_vswitches(parse_vswitch_name(pattern), slice)) {
      names += name.vswitch + " ";
    }
    return names;
  };
  EXPECT_EQ(join_matches("acme/*"), "edge core ");
  EXPECT_EQ(join_matches("acme/*:*"), "edge:0 edge:1 ");
  EXPECT_EQ(join_matches("acme/edge:2"), "");
}

TEST(ScenarioTest, CountsMultiplyAndNamesCountThroughTheCluster) {
  const auto scenario = parse_scenario(R"(topology:
  controllers: {machines: [m1, m9]}
  sites:
    - {name: site, count: 50, machines: [{name: m, count: 8, switches: [{name: s, count: 5}]}]}
)",
                                       "test.yaml");
  ASSERT_TRUE(scenario.ok()) << scenario.status();
  ASSERT_EQ(scenario->nodes.size(), 2003);
  const NodeSpec& last_switch = scenario->nodes[1999];
  EXPECT_EQ(last_switch.name + " " + last_switch.machine + " " + last_switch.site,
            "s2000 m400 site50");
  EXPECT_EQ(scenario->nodes[2001].site, "site2");
}

TEST(ScenarioTest, TenantsRotatePatternsAndShareTheirTraffic) {
  const auto scenario = parse_scenario(kBaseScenario, "test.yaml");
  ASSERT_TRUE(scenario.ok()) << scenario.status();
  ASSERT_EQ(scenario->tenants.size(), 2);
  const proto::SliceSpec& slice = scenario->tenants[1].slice();
  EXPECT_EQ(slice.name(), "tenant2");
  EXPECT_EQ(slice.attachments(1).gateway(), "gw2");
  EXPECT_EQ(slice.vswitches(0).initial_switch(), "s4");
  ASSERT_EQ(slice.links_size(), 3);
  EXPECT_EQ(slice.links(1).from() + " " + slice.links(1).to(), "first.outside second.inside");
  EXPECT_NEAR(scenario->tenants[0].traffic().packets_per_s(), 2000, 1);
  EXPECT_NEAR(scenario->tenants[1].traffic().packets_per_s(), 1000, 1);
}

TEST(ScenarioTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{move: {of: nobody}}", "no tenant matches 'nobody'"},
      {"{move: {of: tenant1/third}}", "no tenant matches 'tenant1/third'"},
      {"{after: later, move: {of: tenant1}}", "no earlier event is named 'later'"},
      {"{cancel: {}}", "no earlier move"},
      {"{at_s: 1}", "expected an action, such as move"},
      {"{at_s: -1, move: {of: tenant1}}", "expected 0 to 86400 seconds"},
      {"{controller: c9, move: {of: tenant1}}", "no controller is named c9"},
      {"{kill: {target: {role: primary}}}", "a slice name is required"},
      {"{pause: {target: {name: s9}}}", "no process matches"}};
  for (const auto& [event, cause] : cases) {
    const std::string error = get_parse_error(absl::StrCat(kBaseScenario, "events:\n  - ", event));
    EXPECT_THAT(error, HasSubstr("test.yaml:18: events[0]"));
    EXPECT_THAT(error, HasSubstr(cause));
  }
}

TEST(ScenarioTest, RefusesAHugeTopologyAndUnsafeNames) {
  EXPECT_THAT(get_parse_error("topology: {sites: [{name: site, count: 4000000000}]}"),
              HasSubstr("the limit is 10000 switches"));
  EXPECT_THAT(get_parse_error("topology: {sites: [{name: ../site}]}"),
              HasSubstr("name must consist of"));
}

TEST(ScenarioTest, CpuSetsIndexTheAllowedCpus) {
  EXPECT_THAT(*parse_cpu_set("0-1,3", {4, 5, 6, 7}), ElementsAre(4, 5, 7));
  EXPECT_THAT(*parse_cpu_set("5", {4, 5}), ElementsAre(5));
  EXPECT_FALSE(parse_cpu_set("3-1", {0}).ok());
  EXPECT_FALSE(parse_cpu_set("all", {0}).ok());
}

}  // namespace
}  // namespace zinnia::lab::scenario_test
