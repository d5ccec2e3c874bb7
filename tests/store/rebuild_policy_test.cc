#include <gmock/gmock.h>

#include "store/member_policy.h"

namespace zinnia::kv {
namespace {

constexpr uint64_t kUnixTime = 1'800'000'000;

MemberReport make_report(const std::string& name, const ClusterIdentity& cluster,
                         MemberPhase phase = MemberPhase::kWaiting) {
  return {name, {"a", "b", "c"}, phase, 1, {cluster, {2, 10}}};
}

TEST(RebuildPolicyTest, ClusterOfAMajorityOutranksAnAbandonedOneWithALaterTimestamp) {
  const ClusterIdentity opened{.generation = 1, .id = 100};
  const ClusterView view{make_report("a", {.generation = 1, .id = 200}),
                         {make_report("b", opened), make_report("c", opened)}};
  EXPECT_EQ(decide_start(view, kUnixTime).source.cluster.id, opened.id);
}

TEST(RebuildPolicyTest, OneDiskOfAnOpenedClusterOutranksAnAbandonedOneWithALaterTimestamp) {
  const ClusterIdentity opened{.generation = 1, .id = 100};
  ClusterView view{make_report("a", {.generation = 1, .id = 200}),
                   {make_report("b", {}), make_report("c", opened)}};
  view.peers.back().was_opened = true;
  EXPECT_EQ(decide_start(view, kUnixTime).source.cluster.id, opened.id);
}

TEST(RebuildPolicyTest, MajorityOfEmptyDisksSkipsTheGenerationsThatTheyMayHaveHeld) {
  ClusterView view{make_report("a", {.generation = 1, .id = 100}),
                   {make_report("b", {}), make_report("c", {})}};
  view.self.export_summary = {view.self.stored_log, "digest"};
  for (MemberReport& peer : view.peers) {
    peer.export_summary.source = view.self.stored_log;
  }
  EXPECT_EQ(decide_start(view, kUnixTime).cluster.generation, kUnixTime);
}

TEST(RebuildPolicyTest, ElectionAmongAMajorityAdvisesNoForcedRebuild) {
  const ClusterView view{make_report("a", {}, MemberPhase::kVoting),
                         {make_report("b", {}, MemberPhase::kVoting)}};
  EXPECT_EQ(describe_missing_quorum(view), "no quorum: waiting for a leader");
}

}  // namespace
}  // namespace zinnia::kv
