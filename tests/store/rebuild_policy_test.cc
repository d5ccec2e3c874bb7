#include <gmock/gmock.h>

#include "store/member_policy.h"

namespace zinnia::kv::rebuild_policy_test {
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
  view.self.was_opened = false;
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

// Returns the view of "a" after every member has exported `source`, and "a" and "b" hold it.
ClusterView make_exported_view(const ClusterIdentity& source, const ClusterIdentity& other) {
  const std::vector<std::string> names{"a", "b", "c", "d", "e"};
  std::vector<MemberReport> reports;
  for (const std::string& name : names) {
    MemberReport& report = reports.emplace_back(make_report(name, name <= "b" ? source : other));
    report.member_names = names;
    report.export_summary = {reports.front().stored_log, name <= "b" ? "digest" : ""};
  }
  return {reports.front(), {reports.begin() + 1, reports.end()}};
}

TEST(RebuildPolicyTest, InterruptedRebuildsDoNotAdvanceTwoDisksOfFive) {
  ClusterView view = make_exported_view({.generation = 2, .id = 200}, {.generation = 1, .id = 100});
  view.self.was_opened = false;
  EXPECT_EQ(decide_start(view, kUnixTime).cluster.generation, 3);
  view.peers.front().was_opened = false;
  EXPECT_EQ(decide_start(view, kUnixTime).cluster.generation, 2);
}

TEST(RebuildPolicyTest, ExporterWithTheOldestEtcdCreatesTheCluster) {
  ClusterView view = make_exported_view({.generation = 2, .id = 200}, {});
  view.self.export_summary.etcd_version = {3, 5};
  // Release 0.2.0 reports no version, and waits for the first exporter.
  EXPECT_EQ(decide_start(view, kUnixTime).action, Decision::Action::kCreate);
  view.peers.front().export_summary.etcd_version = {3, 4};
  EXPECT_EQ(decide_start(view, kUnixTime).description, "waiting for b to rebuild the store");
}

TEST(RebuildPolicyTest, OlderEtcdWithAnEmptyDiskCreatesTheCluster) {
  ClusterView view = make_exported_view({.generation = 2, .id = 200}, {});
  view.self.export_summary.etcd_version = {3, 5};
  view.peers.front().export_summary.etcd_version = {3, 5};
  view.peers.back().export_summary.etcd_version = {3, 4};
  EXPECT_NE(decide_start(view, kUnixTime).action, Decision::Action::kCreate);
  std::swap(view.self, view.peers.back());
  const Decision decision = decide_start(view, kUnixTime);
  EXPECT_EQ(decision.action, Decision::Action::kCreate);
  EXPECT_EQ(decision.join_source_name, "a");
  EXPECT_EQ(decision.source.cluster.id, 200);
}

// Returns the concatenated names of the members that decide to create the cluster.
std::string list_creators(ClusterView view) {
  std::string names;
  for (size_t index = 0;; ++index) {
    if (decide_start(view, kUnixTime).action == Decision::Action::kCreate) {
      names += view.self.name;
    }
    if (index == view.peers.size()) {
      return names;
    }
    std::swap(view.self, view.peers[index]);
  }
}

TEST(RebuildPolicyTest, CreatorChangesAfterEveryThirdFailure) {
  ClusterView view = make_exported_view({.generation = 2, .id = 200}, {});
  view.self.export_summary.etcd_version = {3, 4};
  view.peers.front().export_summary.etcd_version = {3, 5};
  view.self.creation_count = 2;
  EXPECT_EQ(list_creators(view), "a");
  view.self.creation_count = 3;
  EXPECT_EQ(list_creators(view), "b");
  view.peers.front().creation_count = 3;
  EXPECT_EQ(list_creators(view), "a");
}

TEST(RebuildPolicyTest, OnlyAHolderOfTheSameBackupReplacesAFailedCreator) {
  ClusterView view{make_report("a", {}), {make_report("b", {}), make_report("c", {})}};
  view.self.backup_id = "1.20";
  view.self.creation_count = 3;
  EXPECT_EQ(list_creators(view), "a");
  view.peers.back().backup_id = "1.10";
  EXPECT_EQ(list_creators(view), "a");
  view.peers.back().backup_id = "1.20";
  EXPECT_EQ(list_creators(view), "c");
}

TEST(RebuildPolicyTest, FailedCreatorRetriesIfAPeerReportsNoCreationCount) {
  ClusterView view{make_report("a", {}), {make_report("b", {}), make_report("c", {})}};
  view.self.creation_count = 3;
  Json report = encode_report(view.peers.back());
  view.peers.back() = decode_report(report).value_or(MemberReport());
  EXPECT_EQ(list_creators(view), "b");
  report.erase("creation_count");
  view.peers.back() = decode_report(report).value_or(MemberReport());
  EXPECT_EQ(list_creators(view), "a");
}

TEST(RebuildPolicyTest, ElectionAmongAMajorityAdvisesNoForcedRebuild) {
  const ClusterView view{make_report("a", {}, MemberPhase::kVoting),
                         {make_report("b", {}, MemberPhase::kVoting)}};
  EXPECT_EQ(describe_missing_quorum(view), "no quorum: waiting for a leader");
}

}  // namespace
}  // namespace zinnia::kv::rebuild_policy_test
