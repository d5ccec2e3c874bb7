#include "reconciler/sites_fixture.h"

namespace zinnia::testing::site_evacuation_test {
namespace {

constexpr const char* kEvacuation = "drain { of { site: 'core' } to_sites: ['metro', 'west'] }";

// Slice acme runs in "core", between the fixed `lan` on gw1 in "east" and `wan` on gw-core.
class SiteEvacuationTest : public SitesTest {
 protected:
  SiteEvacuationTest() {
    for (const char* site : {"core", "metro", "west"}) {
      start_site(site);
    }
    set_rtt("east", "core", 4);
    set_rtt("east", "metro", 10);
    set_rtt("east", "west", 30);
    set_rtt("core", "metro", 12);
    set_rtt("core", "west", 6);
    set_rtt("metro", "west", 25);
  }

  static proto::SliceSpec make_core_spec(uint32_t max_rtt_ms, const std::string& name = "acme") {
    proto::SliceSpec spec = make_movable_spec({"gw-core", "gw-west", "gw-metro"}, "core", 2, name);
    spec.mutable_attachments(0)->clear_gateways();
    spec.mutable_attachments(0)->set_gateway("gw1");
    spec.set_max_rtt_ms(max_rtt_ms);
    return spec;
  }
  void expect_site(const std::string& site) {
    EXPECT_THAT(read_members(0), AllOf(SizeIs(3), Each(StartsWith(site))));
    EXPECT_THAT(read_members(1), AllOf(SizeIs(3), Each(StartsWith(site))));
    EXPECT_THAT(read_gateways(), ElementsAre("gw1", "gw-" + site));
  }
  proto::SiteView read_site(const std::string& name) {
    const proto::SiteList list = complete_view(get_core().scan_sites());
    return *std::ranges::find(list.sites(), name, &proto::SiteView::name);
  }
};

TEST_F(SiteEvacuationTest, MovesEverythingTogetherAndReturnsItWithoutARequest) {
  create_slice(make_core_spec(0));
  EXPECT_THAT(run_dry("drain { of { site: 'core' } }").blockers(),
              Contains(HasSubstr("--to-sites")));
  EXPECT_THAT(expect_success(kEvacuation).safe_to_stop(), SizeIs(4));
  expect_site("metro");
  EXPECT_THAT(read_site("core").evacuated_to(), ElementsAre("metro", "west"));
  EXPECT_EQ(read_site("metro").primary_count(), 2);
  start_site("core");
  expect_success("uncordon { site: 'core' }");
  run_for(90s);
  expect_site("core");
  EXPECT_THAT(read_site("core").evacuated_to(), IsEmpty());
  EXPECT_THAT(list_problems(), IsEmpty());
  EXPECT_EQ(read_slice().generation(), 1);
}

TEST_F(SiteEvacuationTest, ADryRunShowsTheAddedDelayAndChangesNothing) {
  create_slice(make_core_spec(15));
  const OperationView plan = run_dry(kEvacuation);
  EXPECT_THAT(plan.moves(), SizeIs(3));
  ASSERT_THAT(plan.delay_changes(), SizeIs(1));
  EXPECT_EQ(plan.delay_changes(0).ShortDebugString(),
            R"(slice: "acme" rtt_ms: 4 planned_rtt_ms: 10 max_rtt_ms: 15)");
  run_for(2s);
  expect_site("core");
  EXPECT_FALSE(read_site("core").cordoned());
}

TEST_F(SiteEvacuationTest, OneSliceBeyondItsBoundStopsAllMoves) {
  create_slice(make_core_spec(15));
  create_slice(make_core_spec(8, "strict"));
  const OperationView view = run_operation(kEvacuation);
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.blockers(), Contains(HasSubstr("vswitch strict/v0")));
  EXPECT_THAT(view.moves(), IsEmpty());
}

TEST_F(SiteEvacuationTest, UsesOnlyTheNamedSites) {
  create_slice(make_core_spec(0));
  EXPECT_THAT(run_dry("drain { of { site: 'core' } to_sites: 'east' }").blockers(),
              ElementsAre(HasSubstr("are in metro, west, which --to-sites omits")));
  expect_success("drain { of { site: 'core' } to_sites: 'west' }");
  expect_site("west");
}

TEST_F(SiteEvacuationTest, AnAttachmentWaitsForItsVSwitch) {
  create_slice(make_core_spec(0));
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request(kEvacuation));
  run_for(10s);
  expect_site("core");
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  set_copies_finish(true);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  expect_site("metro");
}

TEST_F(SiteEvacuationTest, ContinuesInAnotherSiteWhenTheFirstIsLost) {
  create_slice(make_core_spec(0));
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request(kEvacuation));
  run_for(1s);
  for (const char* name : {"metro1", "metro2", "metro3", "gw-metro"}) {
    lose_switch(name);
    disconnect_switch(name);
  }
  set_copies_finish(true);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  expect_site("west");
}

TEST_F(SiteEvacuationTest, IsNotSafeToStopWhileAGatewayRefusesItsMoves) {
  create_slice(make_core_spec(0));
  switches["gw-core"].refuses_attachment_moves = true;
  switches["gw-metro"].accepts_attachments = switches["gw-west"].accepts_attachments = false;
  const OperationView view = run_operation(kEvacuation);
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.blockers(), Contains("attachment acme/wan: no path; no path"));
  switches["gw-core"].refuses_attachment_moves = false;
  switches["gw-metro"].accepts_attachments = true;
  expect_success(kEvacuation);
  expect_site("metro");
}

TEST_F(SiteEvacuationTest, ASliceWithABoundReturnsOnlyAsAWhole) {
  create_slice(make_core_spec(11));
  expect_success(kEvacuation);
  disconnect_switch("gw-core");
  expect_success("uncordon { site: 'core' }");
  EXPECT_THAT(expect_success("rebalance {}").moves(), IsEmpty());
  connect_switch("gw-core");
  run_for(1s);
  expect_success("rebalance {}");
  expect_site("core");
}

TEST_F(SiteEvacuationTest, ANewSliceOfTheEvacuatedSiteStartsInATargetSite) {
  expect_success(kEvacuation);
  proto::SliceSpec spec = make_core_spec(0);
  spec.mutable_attachments(1)->mutable_gateways()->SwapElements(1, 2);
  create_slice(spec);
  expect_site("metro");
  expect_success("uncordon { site: 'core' }");
  expect_success("rebalance {}");
  expect_site("core");
}

TEST_F(SiteEvacuationTest, ShardsStayTogetherAndLanesDrain) {
  proto::SliceSpec spec = make_core_spec(0);
  spec.mutable_vswitches(1)->mutable_sharding()->set_min_shards(3);
  spec.mutable_vswitches(1)->mutable_sharding()->set_max_shards(3);
  spec.mutable_attachments(1)->set_all_active(true);
  spec.mutable_attachments(1)->mutable_gateways()->DeleteSubrange(1, 1);
  create_slice(spec);
  expect_success(kEvacuation);
  EXPECT_EQ(read_site("metro").primary_count(), 4);
  EXPECT_EQ(read_site("core").attachment_count(), 0);
  expect_success("uncordon { site: 'core' }");
  expect_success("rebalance {}");
  EXPECT_EQ(read_site("core").primary_count(), 4);
  EXPECT_EQ(read_site("core").attachment_count(), 1);
}

TEST_F(SiteEvacuationTest, ARemoteReplicaNeedsASiteBesidesThePrimarys) {
  proto::SliceSpec spec = make_core_spec(0);
  spec.set_remote_replica(true);
  expect_success("cordon { site: 'west' }");
  for (const char* name : {"s1", "s2", "s3", "s4", "s5"}) {
    expect_success(fmt::format("cordon {{ name: '{}' }}", name));
  }
  create_slice(spec);
  run_for(2s);
  ASSERT_THAT(read_placement().remote_replicas(), SizeIs(1));
  expect_success("uncordon { site: 'west' }");
  expect_success(kEvacuation);
  expect_site("metro");
  EXPECT_THAT(run_dry("drain { of { site: 'west' } }").blockers(),
              Contains(HasSubstr("acme/v0: no switch outside site metro can take its remote")));
  expect_success("uncordon { name: 's1' }");
  expect_success("drain { of { site: 'west' } }");
}

TEST_F(SiteEvacuationTest, ConsolidationNeitherAwaitsNorRecopiesNeededRemoteReplica) {
  proto::SliceSpec spec = make_spec();
  spec.set_remote_replica(true);
  create_slice(spec);
  run_for(2s);
  ASSERT_THAT(read_placement().remote_replicas(), SizeIs(1));
  const proto::Member remote = read_placement().remote_replicas(0).member();
  for (const char* request : {"consolidate {}", "consolidate { cordon: true }"}) {
    const OperationView view = expect_success(request);
    EXPECT_THAT(view.blockers(), IsEmpty());
    EXPECT_THAT(view.standby_switches(), ::testing::Not(Contains(remote.switch_name())));
    EXPECT_THAT(view.safe_to_stop(), ::testing::Not(Contains(remote.switch_name())));
    run_for(2s);
    ASSERT_THAT(read_placement().remote_replicas(), SizeIs(1));
    EXPECT_EQ(read_placement().remote_replicas(0).member().replica_id(), remote.replica_id());
  }
}

TEST_F(SiteEvacuationTest, RefusesInvalidTargets) {
  EXPECT_THAT(get_refusal("drain { of { site: 'core' } to_sites: 'mtero' }"),
              HasSubstr("unknown site \"mtero\""));
  for (const char* selector : {"site: 'metro'", "name: 's1'"}) {
    EXPECT_THAT(get_refusal(fmt::format("drain {{ of {{ {} }} to_sites: 'metro' }}", selector)),
                HasSubstr("to_sites needs the drain of a site"));
  }
  EXPECT_FALSE(read_site("core").cordoned());
}

}  // namespace
}  // namespace zinnia::testing::site_evacuation_test
