// A dry run makes the decision of the real request.

#include "reconciler/claims_fixture.h"
#include "reconciler/sites_fixture.h"

namespace zinnia::testing::dry_run_test {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

class RemoteReplicaDryRunTest : public SitesTest {
 protected:
  void create_remote_replica(int switch_count) {
    start_site("west", switch_count);
    proto::SliceSpec spec = make_spec();
    spec.set_remote_replica(true);
    create_slice(spec);
    run_for(2s);
    ASSERT_THAT(read_placement().remote_replicas(), SizeIs(1));
    remote_name_ = read_placement().remote_replicas(0).member().switch_name();
    drain_ = fmt::format("drain {{ of {{ name: '{}' }} }}", remote_name_);
  }

  std::string remote_name_;
  std::string drain_;
};

// OPS-521
TEST_F(RemoteReplicaDryRunTest, ADrainNeedsATargetForTheRemoteReplica) {
  create_remote_replica(1);
  EXPECT_THAT(run_dry(drain_).blockers(), ElementsAre(HasSubstr("can take its remote replica")));
  EXPECT_THAT(run_dry("drain { of { site: 'west' } }").blockers(), Not(IsEmpty()));
  const Time start_time = now;
  const OperationView drain = run_operation(drain_);
  EXPECT_EQ(drain.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(drain.blockers(), Contains(HasSubstr("can take its remote replica")));
  EXPECT_LT(now - start_time, 10s);
}

TEST_F(RemoteReplicaDryRunTest, ADrainWithATargetHasNoBlocker) {
  create_remote_replica(2);
  EXPECT_THAT(run_dry(drain_).blockers(), IsEmpty());
  expect_success(drain_);
}

// OPS-521
TEST_F(RemoteReplicaDryRunTest, AConsolidationKeepsTheLastSwitchOfARemoteReplica) {
  create_remote_replica(1);
  const std::string request = "consolidate { site: 'west' }";
  EXPECT_THAT(run_dry(request).standby_switches(), IsEmpty());
  EXPECT_THAT(expect_success(request).standby_switches(), IsEmpty());
}

class LaneDryRunTest : public ClaimsFixture {
 protected:
  void SetUp() override {
    ASSERT_EQ(apply_slice("acme", "gateways: ['gw1', 'gw3'] all_active: true", kSocket),
              absl::OkStatus());
    ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  }
};

// OPS-521
TEST_F(LaneDryRunTest, ADrainNeedsAClientAtAnotherLane) {
  const std::string drain = "drain { of { name: 'gw1' } }";
  EXPECT_THAT(run_dry(drain).blockers(), IsEmpty());
  switches["gw3"].lane_state = proto::LaneStatus::STATE_IDLE;
  run_for(1s);
  EXPECT_THAT(run_dry(drain).blockers(), ElementsAre(HasSubstr("not connected to gateway gw3")));
  switches["gw1"].lane_state = proto::LaneStatus::STATE_IDLE;
  run_for(1s);
  EXPECT_THAT(run_dry(drain).blockers(), IsEmpty());
}

// OPS-522
TEST_F(LaneDryRunTest, AnUpdateThatEndsTheLinkNeedsToAllowPacketLoss) {
  proto::SliceSpec spec = read_slice().spec();
  spec.mutable_links(0)->mutable_to()->swap(*spec.mutable_links(1)->mutable_from());
  const absl::Status refusal = send_request(ApplySliceRequest{spec}).status;
  ASSERT_THAT(refusal.ToString(), HasSubstr("whose lanes may have a client"));
  ApplySliceRequest check{.spec = spec, .dry_run = true};
  EXPECT_EQ(send_request(check).status, refusal);
  check.allows_packet_loss = true;
  EXPECT_EQ(send_request(check).status, absl::OkStatus());
  EXPECT_EQ(read_slice().generation(), 1);
}

}  // namespace
}  // namespace zinnia::testing::dry_run_test
