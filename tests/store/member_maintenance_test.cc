#include "store/member_maintenance.h"

#include <gtest/gtest.h>

namespace zinnia::kv::member_maintenance_test {
namespace {

TEST(MemberMaintenanceTest, OnlyOneOfTwoVotersRestartsAfterAlmostSimultaneousTrustChanges) {
  MemberReport first;
  first.name = "a";
  first.phase = MemberPhase::kVoting;
  first.has_quorum = true;
  MemberReport second = first;
  second.name = "b";
  MemberReport third = first;
  third.name = "c";

  // `second` polls before `first`, which has precedence, notices the change.
  second.needs_restart = true;
  EXPECT_FALSE(is_restart_due({second, {first, third}}, 0ms));
  first.needs_restart = true;
  EXPECT_FALSE(is_restart_due({first, {second, third}}, 0ms));

  EXPECT_FALSE(is_restart_due({second, {first, third}}, 1s));
  EXPECT_TRUE(is_restart_due({first, {second, third}}, 1s));
}

TEST(MemberMaintenanceTest, FollowersDefragmentInTurnBeforeTheLeader) {
  std::vector<MemberReport> reports(3);
  for (size_t index = 0; index < reports.size(); ++index) {
    reports[index].name = std::to_string(index);
    reports[index].member_id = index + 1;
    reports[index].has_quorum = true;
    reports[index].defragmentation = Defragmentation::kWaiting;
  }
  const auto list_due_names = [&](uint64_t leader_id) {
    std::string names;
    for (size_t index = 0; index < reports.size(); ++index) {
      const ClusterView view{reports[index], {reports[(index + 1) % 3], reports[(index + 2) % 3]}};
      if (view.self.defragmentation == Defragmentation::kWaiting &&
          is_defragmentation_due(view, leader_id)) {
        names += view.self.name;
      }
    }
    return names;
  };
  EXPECT_EQ(list_due_names(1), "1");
  reports[1].defragmentation = Defragmentation::kRunning;
  EXPECT_EQ(list_due_names(1), "");
  // An election does not start a second one.
  EXPECT_EQ(list_due_names(2), "");
  reports[1].defragmentation = Defragmentation::kDone;
  EXPECT_EQ(list_due_names(1), "2");
  reports[2].defragmentation = Defragmentation::kDone;
  EXPECT_EQ(list_due_names(1), "0");
}

}  // namespace
}  // namespace zinnia::kv::member_maintenance_test
