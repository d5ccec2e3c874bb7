// Expected failures for open bugs of dry runs, updates and fleet operations.

#include <gtest/gtest-spi.h>

#include "reconciler/claims_fixture.h"
#include "reconciler/sites_fixture.h"

namespace zinnia::testing {
namespace {

using OperationBugsTest = SitesTest;
using AttachmentBugsTest = ClaimsFixture;

// REP-505: a primary that has lost only its control connections is reported as unavailable.
TEST_F(OperationBugsTest, KnownBugADisconnectedPrimaryIsUnavailableWhileItServes) {
  create_slice();
  disconnect_switch("s1");
  run_for(10s);
  ASSERT_THAT(switches["s2"].suspects, IsEmpty());
  ASSERT_THAT(switches["s3"].suspects, IsEmpty());
  const proto::SliceView slice = *get_core().get_slice("acme");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(slice.health(), proto::HEALTH_UNAVAILABLE)
                              << "REP-505: " << slice.vswitches(0).detail(),
                          "REP-505");
}

// GW-602: a renamed attachment forgets that its TAP device exists, and gets a new one that is up.
TEST_F(AttachmentBugsTest, KnownBugARenamedAttachmentForgetsItsTapDevice) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'", "tap { name: 'tap0' }"), absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  proto::SliceSpec spec = read_slice().spec();
  spec.mutable_attachments(0)->set_name("renamed");
  spec.mutable_links(0)->set_from("renamed");
  create_slice(spec);
  run_for(10s);
  ASSERT_THAT(switches["gw1"].attachments, SizeIs(1));
  const proto::AttachmentUpdate& update = switches["gw1"].attachments.begin()->second;
  ASSERT_EQ(update.spec().name(), "renamed");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(update.had_tap_device()) << "GW-602", "GW-602");
}

}  // namespace
}  // namespace zinnia::testing
