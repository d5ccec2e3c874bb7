#include "reconciler/sites_fixture.h"
#include "spec/shard_names.h"

namespace zinnia::testing::racks_test {
namespace {

// Site "core" has racks of two switches: a1 and a2 in rack a, and so on.
class RacksTest : public SitesTest {
 protected:
  void start_racks(const std::string& racks) {
    for (const char rack : racks) {
      for (const char number : {'1', '2'}) {
        start_switch({rack, number}, "core", 1000).hello.set_rack(std::string(1, rack));
      }
    }
    run_for(3s);
  }
  // Eight vswitches and four shards.
  void create_core_slice() {
    proto::SliceSpec spec = make_movable_spec({"gw1"}, "core", 9);
    spec.mutable_vswitches(8)->mutable_sharding()->set_min_shards(4);
    spec.mutable_vswitches(8)->mutable_sharding()->set_max_shards(4);
    create_slice(spec);
  }
  // For each replica set, the racks of the primary and then of the backups, such as "abc".
  std::vector<std::string> list_set_racks() {
    std::vector<std::string> sets;
    const proto::SliceView slice = *get_core().get_slice("acme");
    for (const proto::VSwitchView* view : list_shard_views(slice)) {
      sets.push_back(view->primary().substr(0, 1));
      for (const std::string& backup : view->backups()) {
        sets.back() += backup.front();
      }
    }
    return sets;
  }
  void expect_distinct_racks() {
    for (const std::string& racks : list_set_racks()) {
      EXPECT_THAT(std::set(racks.begin(), racks.end()), SizeIs(3)) << racks;
    }
    EXPECT_THAT(list_problems(), Not(Contains(HasSubstr("rack"))));
  }
};

TEST_F(RacksTest, EveryOperationKeepsReplicasInDistinctRacks) {
  start_racks("abc");
  create_core_slice();
  expect_distinct_racks();
  for (const char* text : {"drain { of { name: 'a1' } }", "uncordon { name: 'a1' }", "rebalance {}",
                           "consolidate {}", "spread {}", "move { slice: 'acme' to: 'b2' }"}) {
    SCOPED_TRACE(text);
    const OperationView view = expect_success(text);
    EXPECT_EQ(view.moves().empty(), view.request().has_uncordon());
    expect_distinct_racks();
  }
  lose_switch("c1");
  run_for(10s);
  EXPECT_THAT(get_core().get_switch("c1")->backups(), IsEmpty());
  expect_distinct_racks();
}

TEST_F(RacksTest, WithTwoRacksThePrimaryIsAloneUntilAThirdRackJoins) {
  start_racks("ab");
  create_core_slice();
  EXPECT_THAT(list_set_racks(), Each(::testing::AnyOf("abb", "baa")));
  EXPECT_THAT(list_problems(),
              Contains(StartsWith("rack core/a holds a majority of the replicas")));
  start_racks("c");
  run_for(90s);
  expect_distinct_racks();
}

TEST_F(RacksTest, WithTwoRacksThePrimaryIsAloneAfterAFailover) {
  start_racks("ab");
  for (const char* name : {"a3", "b3"}) {
    start_switch(name, "core", 1000).hello.set_rack(std::string(1, name[0]));
  }
  run_for(3s);
  create_slice(make_movable_spec({"gw1"}, "core"));
  const std::vector<std::string> members = read_members();
  lose_switch(members[0]);
  run_for(10s);
  ASSERT_THAT(read_members(), Not(Contains(members[0])));
  EXPECT_THAT(list_set_racks(), Each(::testing::AnyOf("abb", "baa")));
}

TEST_F(RacksTest, WithTwoRacksThePrimaryIsAloneAfterARecovery) {
  start_racks("ab");
  proto::SliceSpec spec = make_movable_spec({"gw1"}, "core");
  spec.mutable_vswitches(0)->set_initial_switch("a1");
  spec.mutable_vswitches(0)->add_initial_backups("b1");
  spec.mutable_vswitches(0)->add_initial_backups("b2");
  create_slice(spec);
  // The paths heal after a backup has become the survivor, and before it has a new backup.
  for (auto& [name, fake] : switches) {
    fake.finishes_copies = false;
    if (name != "a1") {
      cut_path("a1", name);
    }
  }
  cut_path("b1", "b2");
  ASSERT_TRUE(run_until([&] { return read_placement().survivor_id() != 0; }));
  ASSERT_NE(read_members().front(), "a1");
  for (auto& [name, fake] : switches) {
    fake.suspects.clear();
  }
  ASSERT_TRUE(run_until([&] { return read_placement().survivor_id() == 0; }));
  for (auto& [name, fake] : switches) {
    fake.finishes_copies = true;
  }
  run_for(10s);
  EXPECT_THAT(list_set_racks(), Each(::testing::AnyOf("abb", "baa")));
}

TEST_F(RacksTest, ARackDrainCordonsLaterSwitchesAndItsReplicasReturn) {
  start_racks("abc");
  create_core_slice();
  EXPECT_THAT(expect_success("drain { of { rack: 'a' } }").safe_to_stop(), ElementsAre("a1", "a2"));
  EXPECT_THAT(list_set_racks(), Each(::testing::AnyOf("bcc", "cbb")));
  start_switch("a3", "core").hello.set_rack("a");
  start_switch("west1", "west").hello.set_rack("a");
  run_for(1s);
  EXPECT_TRUE(get_core().get_switch("a3")->cordoned());
  EXPECT_FALSE(get_core().get_switch("west1")->cordoned());
  EXPECT_THAT(get_refusal("uncordon { name: 'a1' }"), HasSubstr("cordoned with its rack core/a"));
  EXPECT_THAT(get_refusal("uncordon { rack: 'a' }"), HasSubstr("name one of core/a, west/a"));
  EXPECT_THAT(get_refusal("drain { of { rack: 'core/z' } }"), HasSubstr("unknown rack"));
  expect_success("uncordon { rack: 'core/a' }");
  expect_success("rebalance {}");
  expect_distinct_racks();
  EXPECT_THAT(expect_success("rebalance {}").moves(), IsEmpty());
}

TEST_F(RacksTest, ARebalanceUsesARackThatIsStillSuspectedAtItsStart) {
  start_racks("ab");
  create_core_slice();
  start_racks("c");
  switches["a1"].suspects = {"c1", "c2"};
  run_for(100ms);
  const uint64_t id = start_operation(parse_request("rebalance {}"));
  run_for(1s);
  switches["a1"].suspects.clear();
  const OperationView view = wait_for_operation(id);
  EXPECT_EQ(view.state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(view.warnings(), IsEmpty());
  expect_distinct_racks();
}

TEST_F(RacksTest, DistinctRacksAreWorthHeadroomButNoOverload) {
  start_racks("ab");
  create_core_slice();
  start_switch("c1", "core", 1150).hello.set_rack("c");
  set_flow_counts(100);
  const OperationView plan = run_dry("rebalance {}");
  EXPECT_THAT(plan.warnings(), ElementsAre(HasSubstr("in one rack afterwards: 1")));
}

TEST_F(RacksTest, StatusNamesAnAttachmentWhoseGatewaysShareARack) {
  start_switch("gw3").hello.set_rack("a");
  start_switch("gw4").hello.set_rack("a");
  start_switch("gw5").hello.set_rack("b");
  run_for(1s);
  proto::SliceSpec spec = make_movable_spec({"gw3", "gw4"});
  spec.mutable_attachments(1)->add_gateways("gw5");
  create_slice(spec);
  EXPECT_THAT(list_problems(), ElementsAre("rack east/a holds all gateways of acme/lan"));
}

TEST_F(RacksTest, LanesCoverTheRacksOfASiteWithMoreGatewaysThanLanes) {
  for (int number = 10; number < 30; ++number) {
    start_switch(fmt::format("gw{}", number), "edge").hello.set_rack(number < 29 ? "a" : "b");
  }
  run_for(3s);
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->clear_gateway();
  spec.mutable_attachments(0)->set_site("edge");
  spec.mutable_attachments(0)->set_all_active(true);
  create_slice(spec);
  EXPECT_THAT(get_core().get_switch("gw29")->attachments(), SizeIs(1));
}

TEST_F(RacksTest, ASiteShowsItsHeadroomNowAndWithoutItsLargestRack) {
  start_racks("abc");
  create_core_slice();
  start_switch("b3", "core", 2000).hello.set_rack("b");
  set_flow_counts(100);
  const proto::SiteView site = complete_view(get_core().scan_sites()).sites(0);
  EXPECT_EQ(site.name(), "core");
  EXPECT_EQ(site.rack_count(), 3);
  EXPECT_EQ(site.backup_count(), 24);
  EXPECT_DOUBLE_EQ(site.switches().headroom(), 1 - 3600.0 / 8000);
  EXPECT_DOUBLE_EQ(site.switches().headroom_after_failure(), 1 - 3600.0 / 4000);
  EXPECT_EQ(site.switches().largest_failure(), "rack b");
  EXPECT_FALSE(site.gateways().has_headroom());
}

}  // namespace
}  // namespace zinnia::testing::racks_test
