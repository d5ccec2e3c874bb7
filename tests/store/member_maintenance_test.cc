#include "store/member_maintenance.h"

#include <gtest/gtest.h>

namespace zinnia::kv {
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

}  // namespace
}  // namespace zinnia::kv
