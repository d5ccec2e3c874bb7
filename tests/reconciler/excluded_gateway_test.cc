// An update that excludes the active gateway of a movable attachment first moves it.

#include "reconciler/sites_fixture.h"

namespace zinnia::testing::excluded_gateway_test {
namespace {

class ExcludedGatewayTest : public SitesTest {
 protected:
  ExcludedGatewayTest() {
    start_switch("gw3");
    start_site("west");
    create_slice(make_movable_spec({"gw1", "gw2", "gw3"}));
  }

  absl::Status exclude_active_gateway(bool allows_packet_loss = false) {
    return send_request(ApplySliceRequest{.spec = make_movable_spec({"gw2", "gw3"}),
                                          .allows_packet_loss = allows_packet_loss})
        .status;
  }
};

TEST_F(ExcludedGatewayTest, EachAttachmentMovesAndKeepsItsLink) {
  const uint32_t generation = switches["gw1"].attachments.begin()->second.generation();
  ASSERT_EQ(exclude_active_gateway(), absl::OkStatus());
  run_for(1s);
  EXPECT_EQ(count_moves(proto::MoveView::STATE_COMMITTED), 2);
  EXPECT_THAT(read_gateways(), Each("gw2"));
  EXPECT_EQ(switches["gw2"].attachments.begin()->second.generation(), generation);
}

TEST_F(ExcludedGatewayTest, EachRemainingGatewayIsTriedBeforeTheRefusal) {
  for (auto& [name, fake] : switches) {
    fake.accepts_attachments = false;
    fake.refuses_attachment_moves = true;
  }
  EXPECT_FALSE(exclude_active_gateway().ok());
  EXPECT_EQ(count_moves(proto::MoveView::STATE_ABORTED), 2);
}

TEST_F(ExcludedGatewayTest, AnAbortedMoveRefusesTheUpdate) {
  for (auto& [name, fake] : switches) {
    fake.accepts_attachments = false;
    fake.refuses_attachment_moves = true;
  }
  EXPECT_THAT(exclude_active_gateway().ToString(),
              AllOf(HasSubstr("no path"), HasSubstr("--allow-packet-loss")));
  EXPECT_THAT(read_gateways(), Each("gw1"));
  EXPECT_EQ(exclude_active_gateway(/*allows_packet_loss=*/true), absl::OkStatus());
}

}  // namespace
}  // namespace zinnia::testing::excluded_gateway_test
