// A request with a misspelled name is refused, and the refusal has the nearest name.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::name_checks_test {
namespace {

class NameChecksTest : public FleetTest {
 protected:
  NameChecksTest() { create_slice(); }

  std::string apply_site(const std::string& site, const std::string& description = "") {
    proto::SliceSpec spec = make_spec();
    spec.set_description(description);
    spec.mutable_vswitches(0)->set_site(site);
    return send_request(ApplySliceRequest{spec}).status.ToString();
  }
};

TEST_F(NameChecksTest, AnUpdateNeedsASiteThatCanHostTheVSwitch) {
  EXPECT_EQ(apply_site("eats"),
            R"(INVALID_ARGUMENT: vswitches[0].site: unknown site "eats"; did you mean "east"?)");
  start_switch("gw3", "edge");
  run_for(1s);
  EXPECT_THAT(apply_site("edge"), HasSubstr("site edge has only gateways"));
  EXPECT_EQ(read_slice().generation(), 1);
}

TEST_F(NameChecksTest, AStoredSiteWithoutSwitchesPreventsNoOtherChange) {
  start_switch("w1", "west");
  run_for(1s);
  run_operation("cordon { name: 'w1' }");
  run_operation("configure { site_rtts { from: 'east' to: 'west' rtt_ms: 5 } }");
  ASSERT_EQ(apply_site("west"), "OK");
  disconnect_switch("w1");
  run_for(10s);
  run_operation("delete_switch: 'w1'");
  EXPECT_EQ(apply_site("west", "changed"), "OK");
  EXPECT_EQ(get_refusal("configure { site_rtts { from: 'east' to: 'west' } }"), "OK");
}

TEST_F(NameChecksTest, OperationsSuggestTheNearestName) {
  for (const char* request : {"cordon { site: 'eats' }", "consolidate { site: 'eats' }",
                              "configure { site_rtts { from: 'east' to: 'eats' rtt_ms: 5 } }"}) {
    EXPECT_THAT(get_refusal(request), HasSubstr(R"(did you mean "east"?)")) << request;
  }
  for (const char* request : {"drain { of { name: 's44' } }", "delete_switch: 's44'",
                              "move { slice: 'acme' to: 's44' }"}) {
    EXPECT_THAT(get_refusal(request), HasSubstr(R"(did you mean "s4"?)")) << request;
  }
  EXPECT_THAT(get_refusal("move { slice: 'acme' vswitch: 'v00' to: 's4' }"),
              HasSubstr(R"(did you mean "v0"?)"));
}

}  // namespace
}  // namespace zinnia::testing::name_checks_test
