// MOV-340: a slice does not stay in two sites because a part of it fails its capacity proof.

#include <gtest/gtest-spi.h>

#include "reconciler/sites_fixture.h"

namespace zinnia::testing::partial_return_test {
namespace {

constexpr const char* kEvacuation = "drain { of { site: 'core' } to_sites: 'metro' }";

// The parameter is the number of switches in "core". With more, each plan finds another target.
class PartialReturnTest : public SitesTest, public ::testing::WithParamInterface<int> {
 protected:
  PartialReturnTest() {
    start_site("core", GetParam());
    start_site("metro");
    set_rtt("core", "metro", 12);
    for (const char* name : {"acme", "other"}) {
      create_slice(make_movable_spec({"gw-core", "gw-metro"}, "core", 2, name));
    }
  }

  void fail_proofs(const std::string& site, int vswitch_index) {
    for (auto& [name, fake] : switches) {
      if (name.starts_with(site)) {
        fake.narrow_vswitch_ids = {get_core().get_slice("acme")->vswitches(vswitch_index).id()};
      }
    }
  }

  // Of every replica and attachment.
  std::set<std::string> list_sites(const std::string& slice_name = "acme") {
    std::vector<std::string> names = read_gateways(slice_name);
    const proto::SliceView slice = *get_core().get_slice(slice_name);
    for (const proto::VSwitchView& vswitch : slice.vswitches()) {
      names.push_back(vswitch.primary());
      names.insert(names.end(), vswitch.backups().begin(), vswitch.backups().end());
    }
    std::set<std::string> sites;
    for (const std::string& name : names) {
      sites.insert(switches[name].hello.site());
    }
    return sites;
  }

  OperationView run_long_operation(const std::string& text) {
    return wait_for_long_operation(start_operation(parse_request(text)));
  }

  OperationView wait_for_long_operation(uint64_t id) {
    EXPECT_TRUE(run_until(
        [&] { return get_core().get_operation(id)->state() != OperationView::STATE_RUNNING; },
        120s));
    return *get_core().get_operation(id);
  }

  void prepare_failing_return() {
    expect_success(kEvacuation);
    expect_success("uncordon { site: 'core' }");
    fail_proofs("core", 0);
  }
};
INSTANTIATE_TEST_SUITE_P(SwitchCounts, PartialReturnTest, ::testing::Values(3, 40));

TEST_P(PartialReturnTest, TheReturnedPartMovesBackAndKeepsItsHome) {
  const std::string home = read_members(1).front();
  prepare_failing_return();
  const Time start_time = now;
  const OperationView view = run_long_operation("rebalance {}");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.blockers(), Contains(HasSubstr("the return of acme/v0 aborted: the path")));
  EXPECT_LT(now - start_time, 25s);
  EXPECT_THAT(list_sites(), ElementsAre("metro"));
  EXPECT_THAT(list_sites("other"), ElementsAre("core"));

  for (auto& [name, fake] : switches) {
    fake.narrow_vswitch_ids.clear();
  }
  run_for(180s);
  EXPECT_THAT(list_sites(), ElementsAre("core"));
  EXPECT_EQ(read_members(1).front(), home);
}

TEST_P(PartialReturnTest, NothingMovesBackToACordonedSwitch) {
  prepare_failing_return();
  expect_success("cordon { site: 'metro' }");
  EXPECT_EQ(run_long_operation("rebalance {}").state(), OperationView::STATE_FAILED);
  EXPECT_THAT(read_members(1), Each(StartsWith("core")));
}

// MOV-1040: its traffic may have changed since its return.
TEST_P(PartialReturnTest, APartThatFailsItsOwnProofDoesNotMoveBack) {
  prepare_failing_return();
  fail_proofs("metro", 1);
  EXPECT_EQ(run_long_operation("rebalance {}").state(), OperationView::STATE_FAILED);
  EXPECT_THAT(read_members(1), Each(StartsWith("core")));
}

TEST_P(PartialReturnTest, NoVSwitchMovesBackWithoutItsAttachment) {
  prepare_failing_return();
  const uint64_t id = start_operation(parse_request("rebalance {}"));
  ASSERT_TRUE(run_until([&] { return read_gateways().back() == "gw-core"; }));
  run_for(500ms);
  disconnect_switch("gw-metro");
  EXPECT_EQ(wait_for_long_operation(id).state(), OperationView::STATE_FAILED);
  EXPECT_THAT(read_members(1), Each(StartsWith("core")));
}

// MOV-1041
TEST_P(PartialReturnTest, ALaterRequestedMoveIsNotUndone) {
  prepare_failing_return();
  const uint64_t id = start_operation(parse_request("rebalance {}"));
  ASSERT_TRUE(run_until([&] { return read_gateways().back() == "gw-core"; }));
  const std::string target = read_members(1).back();
  expect_success(fmt::format("move {{ slice: 'acme' vswitch: 'v1' to: '{}' }}", target));
  EXPECT_EQ(wait_for_long_operation(id).state(), OperationView::STATE_FAILED);
  EXPECT_EQ(read_members(1).front(), target);
}

TEST_P(PartialReturnTest, KnownBugAFailedDrainLeavesASliceInTwoSites) {
  fail_proofs("metro", 0);
  ASSERT_EQ(run_long_operation(kEvacuation).state(), OperationView::STATE_FAILED);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_sites(), SizeIs(1)) << "MOV-340", "MOV-340");
}

// MOV-1243: the site has too few switches to avoid all targets of an aborted return.
class SmallSiteReturnTest : public PartialReturnTest {
 protected:
  // Ends the faults once a return has aborted.
  OperationView run_rebalance() {
    const uint64_t id = start_operation(parse_request("rebalance {}"));
    EXPECT_TRUE(run_until(
        [&] {
          return std::ranges::count(get_core().list_moves().moves(), proto::MoveView::STATE_ABORTED,
                                    &proto::MoveView::state) != 0;
        },
        60s));
    for (auto& [name, fake] : switches) {
      fake.narrow_vswitch_ids.clear();
      fake.missing_paths.clear();
    }
    return wait_for_long_operation(id);
  }
};
INSTANTIATE_TEST_SUITE_P(SwitchCounts, SmallSiteReturnTest, ::testing::Values(3, 4, 5));

TEST_P(SmallSiteReturnTest, AllReplicasReturnAfterOneFailedProof) {
  prepare_failing_return();
  EXPECT_EQ(run_rebalance().state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(list_sites(), ElementsAre("core"));
}

TEST_P(SmallSiteReturnTest, AllReplicasReturnAfterOneMissingPath) {
  const std::string home = read_members().front();
  expect_success(kEvacuation);
  expect_success("uncordon { site: 'core' }");
  switches[home].missing_paths = {"gw-metro"};
  EXPECT_EQ(run_rebalance().state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), Each(StartsWith("core")));
}

TEST_P(SmallSiteReturnTest, AReturnFailsOnlyIfItLeavesABackupBehind) {
  const std::vector<std::string> home = read_members();
  expect_success(kEvacuation);
  expect_success("uncordon { site: 'core' }");
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("rebalance {}"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  lose_switch(home[2]);
  ASSERT_TRUE(run_until([&] { return !read_placement().has_pending(); }));
  set_copies_finish(true);
  const OperationView rebalance = wait_for_long_operation(id);
  EXPECT_THAT(read_members().front(), StartsWith("core"));
  if (GetParam() == 3) {
    EXPECT_THAT(read_members(), Contains(StartsWith("metro")));
    EXPECT_EQ(rebalance.state(), OperationView::STATE_FAILED);
    EXPECT_THAT(rebalance.blockers(), Contains(HasSubstr("the return of acme/v0 aborted")));
  } else {
    EXPECT_THAT(read_members(), Each(StartsWith("core")));
    EXPECT_EQ(rebalance.state(), OperationView::STATE_SUCCEEDED);
  }
}

TEST_P(SmallSiteReturnTest, AReturnWithoutAPathFails) {
  const std::vector<std::string> home = read_members();
  expect_success(kEvacuation);
  expect_success("uncordon { site: 'core' }");
  // Only two switches of the site work.
  for (auto& [name, fake] : switches) {
    if (name.starts_with("core") && name != home[1] && name != home[2]) {
      fake.missing_paths = {"gw-metro", "gw-core"};
    }
  }
  EXPECT_THAT(run_long_operation("rebalance {}").blockers(),
              Contains(HasSubstr("the return of acme/v0 aborted")));
  EXPECT_THAT(read_members(), Contains(StartsWith("metro")));
}

}  // namespace
}  // namespace zinnia::testing::partial_return_test
