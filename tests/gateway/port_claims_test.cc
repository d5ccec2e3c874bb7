#include "gateway/core/source_port_ownership.h"

#include <gtest/gtest.h>

#include "gateway/test_gateway.h"

namespace zinnia::port_claims_test {
namespace {

// GW-1200
TEST(SourcePortOwnership, NoFrameOvertakesTheClaimOfAnExpiredPort) {
  constexpr uint16_t kPort = 50000;
  TestGateway gateway(/*is_all_active=*/true);
  TestSlice slice(gateway.network, 1);
  Task task(slice.context.local.scheduler, Priority::kControl, [](Time) { return kNever; });
  AttachmentLinks links(slice.context, slice.counters, task);
  LinkEnd end;
  end.id = 1;
  end.peer_id = 2;
  links.update_links(end, {}, {});
  // No shard admits this lane, so no claim is answered.
  LanePeers peers(slice.context, TestGateway::kLaneId, {});
  peers.set_shard_count(1);
  SourcePortOwnership claims(TestGateway::kLaneId, links, peers, slice.counters.drops,
                             {.offer_frame = [](Bytes, Time) {},
                              .flush_frames = [] {},
                              .has_read_ingress = [](Time) { return true; }});
  proto::SavedVxlanLane saved;
  saved.add_owned_ports(kPort);
  claims.restore_state(saved, 1s);
  const ByteVector frame = gateway.create_frame(0);
  ASSERT_TRUE(claims.admit_frame(kPort, frame, 1s));

  claims.release_idle_ports(1s);
  ASSERT_FALSE(claims.admit_frame(kPort, frame, 2s));
  claims.set_route_change_pending(false);
  claims.run(/*has_held_ingress=*/false, 2s);
  EXPECT_FALSE(claims.admit_frame(kPort, frame, 2s));
}

}  // namespace
}  // namespace zinnia::port_claims_test
