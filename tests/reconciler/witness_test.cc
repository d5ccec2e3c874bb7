// The neighbors' proof holds only if it asks every neighbor that a later term could have served.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::witness_test {
namespace {

using ::testing::HasSubstr;

class WitnessTest : public FakeCluster {
 protected:
  void lose_backups() {
    lose_switch("s2");
    lose_switch("s3");
  }
  // A gateway's new link has accepted no view.
  void clear_accepted_views() {
    for (const char* name : {"gw1", "gw2"}) {
      switches[name].accepted_views.clear();
    }
  }
  void expect_wait_until_backups_return() {
    run_for(10s);
    const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
    EXPECT_EQ(view.health(), proto::HEALTH_UNAVAILABLE);
    EXPECT_THAT(view.detail(), HasSubstr("waiting for s2"));
    resume_switch("s2");
    resume_switch("s3");
    EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
    EXPECT_EQ(read_placement().fence_epoch(), 0U);
    EXPECT_EQ(read_placement().generation(), 1U);
  }
};

TEST_F(WitnessTest, NeighborsOfAnUncommittedConfigurationProveNothing) {
  proto::SliceSpec spec = make_spec();
  create_slice(spec);
  lose_backups();
  spec.mutable_links(0)->set_from("wan");
  spec.mutable_links(1)->set_to("lan");
  ASSERT_EQ(send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true}).status,
            absl::OkStatus());
  clear_accepted_views();
  expect_wait_until_backups_return();
}

TEST_F(WitnessTest, GatewaysThatTheSurvivorHasNotCommittedProveNothing) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->clear_gateway();
  spec.mutable_attachments(0)->set_site("west");
  start_switch("gw3", "west");
  run_for(10ms);
  create_slice(spec);
  lose_backups();
  expect_wait_until_backups_return();
}

TEST_F(WitnessTest, LaterTermInTheStoreRefutesTheProof) {
  create_slice();
  lose_switch("s1");
  ASSERT_TRUE(run_until([&] { return read_placement().current().term() == 2; }));
  lose_backups();
  clear_accepted_views();
  resume_switch("s1");
  expect_wait_until_backups_return();
}

TEST_F(WitnessTest, NeighborsOfARestoredConfigurationProveNothing) {
  create_slice();
  store.generation += 1000;
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(5s);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  lose_backups();
  expect_wait_until_backups_return();
}

TEST_F(WitnessTest, MembersThatMayHoldADiscardedTermAreListedUntilTheyRetire) {
  create_slice();
  lose_backups();
  ASSERT_TRUE(run_until([&] { return read_placement().survivor_id() != 0; }));
  EXPECT_THAT(read_placement().unfenced_replica_ids(),
              ::testing::ElementsAre(get_status("s2").replica_id(), get_status("s3").replica_id()));
  run_for(2s);
  EXPECT_THAT(read_placement().unfenced_replica_ids(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace zinnia::testing::witness_test
