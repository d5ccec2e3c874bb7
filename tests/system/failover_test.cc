// Crashes, pauses and partitions of switches. No fault of one machine may cost a packet.
#include <gmock/gmock.h>

#include <thread>

#include "system/armed_update_gate.h"
#include "system/fault_test_base.h"

namespace zinnia::lab::failover_test {
namespace {

using proto::MoveView;
using proto::VSwitchView;
using ::testing::HasSubstr;

bool is_protected_without(const VSwitchView& view, const std::string& name) {
  return view.health() == proto::HEALTH_PROTECTED && view.primary() != name &&
         std::ranges::count(view.backups(), name) == 0;
}

class FailoverTest : public FaultTest {
 protected:
  absl::Status wait_for_replacement(const std::string& name) {
    return wait_for_vswitch([&](const auto& view) { return is_protected_without(view, name); });
  }
};

TEST_F(FailoverTest, TargetHandlesNoPacketDuringASlowCopyAndAKillKeepsEveryFlow) {
  ASSERT_OK(start_traffic());
  const auto id = start_move("s4", kSlowCopyBytesPerS);
  ASSERT_OK(id);
  ASSERT_OK(wait_for_move_state(*id, MoveView::STATE_COPYING));
  ASSERT_OK(wait_for_traffic());
  ASSERT_OK(wait_for_move_state(*id, MoveView::STATE_COMMITTED));
  ASSERT_OK(start_move("s5", kSlowCopyBytesPerS));
  ASSERT_OK(wait_for_vswitch([](const auto& view) { return view.active_move_id() != 0; }));
  get_cluster().kill_node("s4");
  ASSERT_OK(wait_for_vswitch(
      [](const auto& view) { return view.primary() == "s5" && is_protected_without(view, "s4"); }));
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(FailoverTest, FormerPrimaryRegainsAuthorityOnlyThroughAMove) {
  ASSERT_OK(start_traffic());
  for (const bool keeps_state : {false, true}) {
    SCOPED_TRACE(keeps_state);
    get_cluster().pause_node("s1");
    ASSERT_OK(wait_for_replacement("s1"));
    const VSwitchView before = read_vswitch();
    ASSERT_OK(wait_for_traffic());
    if (keeps_state) {
      get_cluster().resume_node("s1");
    } else {
      ASSERT_OK(get_cluster().restart_node("s1"));
    }
    ASSERT_OK(lab->wait_until_recovered());
    ASSERT_OK(wait_for_traffic());
    EXPECT_NE(read_vswitch().primary(), "s1");
    EXPECT_EQ(read_vswitch().epoch(), before.epoch());
    ASSERT_OK(move_vswitch("s1"));
  }
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(FailoverTest, PausedBackupsRaiseAnAlarmAndAreReplacedWithoutLoss) {
  traffic_options = "new_flows_per_s: 400";
  prevent_wrong_suspicions();
  ASSERT_OK(start_traffic());
  // The cordons delay the replacement, which would end the alarm between two reads.
  for (const char* name : {"s4", "s5", "small"}) {
    ASSERT_EQ(run_cli({"cordon", name}).exit_code, 0);
  }
  get_cluster().pause_node("s2");
  get_cluster().pause_node("s3");
  ASSERT_OK(wait_for_vswitch([](const VSwitchView& view) {
    return view.health() == proto::HEALTH_UNAVAILABLE &&
           ::testing::Value(view.detail(), ::testing::AllOf(HasSubstr("needs a backup"),
                                                            HasSubstr("s2 on machine host2"),
                                                            HasSubstr("s3 on machine host3")));
  }));
  for (const char* name : {"s4", "s5"}) {
    ASSERT_EQ(run_cli({"uncordon", name}).exit_code, 0);
  }
  ASSERT_OK(wait_for_replacement("s2"));
  ASSERT_OK(wait_for_replacement("s3"));
  EXPECT_EQ(read_vswitch().primary(), "s1");
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(FailoverTest, PrimaryThatCannotReachAGatewayMovesWithoutLoss) {
  ASSERT_OK(start_traffic());
  get_cluster().get_network().partition_nodes({"s1"}, {"gw2"});
  ASSERT_OK(wait_for_vswitch([](const auto& view) { return view.primary() != "s1"; }));
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(FailoverTest, PrimaryThatReachesOnlyItsBackupsIsReplaced) {
  ASSERT_OK(start_traffic());
  get_cluster().get_network().partition_nodes({"s1"}, {"gw1", "gw2", "c1", "c2", "c3"});
  ASSERT_OK(wait_for_vswitch([](const auto& view) { return view.primary() != "s1"; }));
  ASSERT_OK(wait_for_traffic());
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(FailoverTest, LossOfTwoMachinesWaitsUntilAnOperatorAcceptsStateLoss) {
  prevent_wrong_suspicions();
  ASSERT_OK(start_traffic());
  EXPECT_EQ(run_cli({"recover", "acme", "--accept-state-loss"}).exit_code, 4);
  get_cluster().kill_node("s2");
  get_cluster().kill_node("s1");
  ASSERT_OK(wait_for_vswitch([](const VSwitchView& view) {
    return view.health() == proto::HEALTH_UNAVAILABLE &&
           view.detail().ends_with("; waiting for s1 on machine host1, s2 on machine host2");
  }));
  EXPECT_THAT(run_cli({"recover", "acme"}).error, HasSubstr("--accept-state-loss"));
  ASSERT_EQ(run_cli({"recover", "acme/edge", "--accept-state-loss"}).exit_code, 0);
  ASSERT_OK(lab->wait_until_protected("acme"));
  EXPECT_THAT(run_cli({"status"}).output, HasSubstr("StateLost: vswitch acme/edge"));
  EXPECT_EQ(read_vswitch().primary(), "s3");
  ASSERT_OK(wait_for_deliveries(1000));
}

// Each parameter is the delay between the end of the pause and the crash.
class SuccessorCrashTest : public FailoverTest, public ::testing::WithParamInterface<int> {};

TEST_P(SuccessorCrashTest, CrashAfterAPauseOfThePrimaryLosesNothing) {
  ASSERT_OK(start_traffic());
  ASSERT_OK(wait_for_primaries({"s1"}));
  get_cluster().pause_node("s1");
  std::this_thread::sleep_for(60ms);
  get_cluster().resume_node("s1");
  std::this_thread::sleep_for(GetParam() * 1ms);
  // Of two equal logs, that of the first backup wins the election.
  get_cluster().kill_node("s2");
  ASSERT_OK(wait_for_replacement("s2"));
  EXPECT_EQ(check_traffic(), 0);
}

INSTANTIATE_TEST_SUITE_P(DelaysInMs, SuccessorCrashTest, ::testing::Values(0, 30));

enum class Isolation { kBothWays, kOneWay, kPause };

class SplitBrainTest
    : public FaultTest,
      public ::testing::WithParamInterface<std::tuple<MoveView::State, Isolation>> {
 protected:
  ArmedUpdateGate gate;
};

// A second writer would duplicate or reorder packets, lose flows or make the meter inexact.
TEST_P(SplitBrainTest, PrimaryAndOneControllerAreCutOffWhileGatewaysReachThem) {
  const auto [state, isolation] = GetParam();
  ASSERT_OK(start_traffic(gate.route_updates_of({"s1", "s2", "s3"})));
  if (state != MoveView::STATE_ARMED) {
    gate.release_updates();
  }
  const auto id = start_move("s4", state == MoveView::STATE_COPYING ? kSlowCopyBytesPerS : 0);
  ASSERT_OK(id);
  ASSERT_OK(wait_for_move_state(*id, state));
  const std::string primary = read_vswitch().primary();
  NetworkRule rule{.sources = {primary, "c1"},
                   .destinations = {"c2", "c3", "s1", "s2", "s3", "s4", "s5", "small"},
                   .is_symmetric = isolation != Isolation::kOneWay,
                   .is_blocked = true};
  rule.destinations.erase(primary);
  const auto rule_id = get_cluster().get_network().add_rule(rule);
  if (isolation == Isolation::kPause) {
    get_cluster().pause_node(primary);
  }
  gate.release_updates();
  ASSERT_OK(wait_for_vswitch([&](const auto& view) { return view.primary() != primary; }));
  get_cluster().resume_node(primary);
  ASSERT_OK(wait_for_traffic());

  get_cluster().get_network().remove_rule(rule_id);
  ASSERT_OK(wait_for_operation(*id));
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(check_traffic(), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Steps, SplitBrainTest,
    ::testing::Combine(::testing::Values(MoveView::STATE_COPYING, MoveView::STATE_ARMED,
                                         MoveView::STATE_COMMITTED),
                       ::testing::Values(Isolation::kBothWays, Isolation::kOneWay,
                                         Isolation::kPause)));

}  // namespace
}  // namespace zinnia::lab::failover_test
