#include "store/member_policy.h"

#include <gmock/gmock.h>

namespace zinnia::kv::member_policy_test {
namespace {

using Action = Decision::Action;
using testing::HasSubstr;

constexpr uint64_t kUnixTime = 1000;
const ClusterIdentity kCluster = {.generation = 4, .id = 77};

MemberReport make_waiting_report(const std::string& name, LogPosition position = {1, 1}) {
  MemberReport report{name, {"a", "b", "c"}, MemberPhase::kWaiting, 1, {kCluster, position}};
  report.export_summary = {report.stored_log, "digest"};
  return report;
}

MemberReport make_voter_report(const std::string& name, uint64_t member_id, bool has_quorum) {
  return {name, {"a", "b", "c"}, MemberPhase::kVoting, 1, {}, kCluster, member_id, has_quorum};
}

TEST(MemberPolicyTest, HighestTermCreatesBeforeHighestIndex) {
  auto a = make_waiting_report("a", {2, 900});
  const auto b = make_waiting_report("b", {3, 10});
  const auto c = make_waiting_report("c", {3, 10});
  EXPECT_EQ(decide_start({a, {b, c}}, kUnixTime).source, b.stored_log);
  EXPECT_EQ(decide_start({b, {a, c}}, kUnixTime).description, "waiting for a to export its keys");
  a.export_summary = {.source = b.stored_log};
  EXPECT_EQ(decide_start({a, {b, c}}, kUnixTime).action, Action::kWait);
  EXPECT_EQ(decide_start({c, {a, b}}, kUnixTime).action, Action::kWait);
  const Decision decision = decide_start({b, {a, c}}, kUnixTime);
  EXPECT_EQ(decision.action, Action::kCreate);
  EXPECT_EQ(decision.cluster.generation, 5);
  EXPECT_EQ(decision.cluster.required_voter_count, 2);
}

TEST(MemberPolicyTest, ExportFromALogOutranksDatabases) {
  auto a = make_waiting_report("a");
  const std::vector peers = {make_waiting_report("b"), make_waiting_report("c")};
  a.export_summary.digest = "other";
  EXPECT_EQ(decide_start({a, peers}, kUnixTime).description, "waiting for b to rebuild the store");
  a.export_summary.is_from_log = true;
  EXPECT_EQ(decide_start({a, peers}, kUnixTime).action, Action::kCreate);
}

TEST(MemberPolicyTest, UnverifiedDatabaseBreaksNoTie) {
  ClusterView view{make_waiting_report("a"), {make_waiting_report("b"), make_waiting_report("c")}};
  view.peers[1].export_summary.digest = "other";
  EXPECT_EQ(decide_start(view, kUnixTime).action, Action::kCreate);
  view.peers[0].export_summary.is_verified = false;
  EXPECT_THAT(decide_start(view, kUnixTime).description, HasSubstr("databases of a, b, c differ"));
}

TEST(MemberPolicyTest, VotersRestartOneAtATimeAndOnlyIfAllAreReachable) {
  auto a = make_voter_report("a", 1, true);
  auto b = make_voter_report("b", 2, true);
  const auto c = make_voter_report("c", 3, true);
  a.needs_restart = b.needs_restart = true;
  EXPECT_TRUE(can_restart_voter({a, {b, c}}, 0s));
  EXPECT_FALSE(can_restart_voter({b, {a, c}}, 0s));
  EXPECT_FALSE(can_restart_voter({a, {b, make_waiting_report("c")}}, 0s));
  EXPECT_TRUE(can_restart_voter({a, {b, make_waiting_report("c")}}, 1h));
  EXPECT_FALSE(can_restart_voter({a, {b}}, 1h));
}

TEST(MemberPolicyTest, MissingMemberNeedsTheCurrentForceToken) {
  const auto a = make_waiting_report("a");
  auto b = make_waiting_report("b");
  EXPECT_THAT(decide_start({a, {b}}, kUnixTime).description, HasSubstr("--store-force-rebuild 77"));
  b.force_token = "76";
  EXPECT_EQ(decide_start({a, {b}}, kUnixTime).action, Action::kWait);
  b.force_token = "77";
  EXPECT_EQ(decide_start({a, {b}}, kUnixTime).cluster.generation, kUnixTime);
}

TEST(MemberPolicyTest, RunningMemberPreventsCreation) {
  const ClusterView view{make_waiting_report("a"),
                         {make_waiting_report("b"), make_voter_report("c", 3, false)}};
  EXPECT_EQ(decide_start(view, kUnixTime).action, Action::kWait);
}

TEST(MemberPolicyTest, RefusesToJoinAnOlderGenerationOrAnotherMemberSet) {
  ClusterView view{make_waiting_report("a"), {make_voter_report("b", 2, true)}};
  EXPECT_EQ(decide_start(view, kUnixTime).action, Action::kJoin);
  view.peers[0].cluster.generation = 3;
  EXPECT_THAT(decide_start(view, kUnixTime).description, HasSubstr("holds generation 4"));
  view.peers[0].member_names = {"a", "b"};
  EXPECT_THAT(decide_start(view, kUnixTime).description, HasSubstr("--cluster differs"));
}

TEST(MemberPolicyTest, CreationNeedsUninterruptedWaiting) {
  const ClusterView before{make_waiting_report("a"), {make_waiting_report("b")}};
  EXPECT_TRUE(is_creation_confirmed(before, before));
  ClusterView after = before;
  after.peers[0].attempt_id = 2;
  EXPECT_FALSE(is_creation_confirmed(before, after));
  after = before;
  after.peers[0].phase = MemberPhase::kCreating;
  EXPECT_FALSE(is_creation_confirmed(before, after));
  after.peers.clear();
  EXPECT_FALSE(is_creation_confirmed(before, after));
}

TEST(MemberPolicyTest, VoterStopsOnlyWhenItsQuorumCannotReturn) {
  const std::vector<EtcdMember> members = {{1, "a"}, {2, "b"}, {3, "c"}};
  const auto a = make_voter_report("a", 1, false);
  auto b = make_waiting_report("b");
  EXPECT_FALSE(should_stop_voter({a, {}}, members, 0s));
  EXPECT_FALSE(should_stop_voter({a, {b}}, members, 0s));
  const ClusterView election{a, {b, make_voter_report("c", 3, false)}};
  EXPECT_FALSE(should_stop_voter(election, members, 1s));
  EXPECT_TRUE(is_cluster_stalled(election));
  EXPECT_TRUE(should_stop_voter(election, members, 60s));
  EXPECT_TRUE(should_stop_voter({a, {b, make_waiting_report("c")}}, members, 0s));
  b.force_token = "77";
  EXPECT_TRUE(should_stop_voter({a, {b}}, members, 0s));

  auto newer_voter = make_voter_report("b", 9, true);
  EXPECT_FALSE(should_stop_voter({a, {newer_voter}}, members, 0s));
  ++newer_voter.cluster.generation;
  EXPECT_TRUE(should_stop_voter({a, {newer_voter}}, members, 0s));
}

}  // namespace
}  // namespace zinnia::kv::member_policy_test
