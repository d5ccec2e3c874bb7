// A queue keeps during moves what it would have kept without them.

#include "simulation/scenarios/scenario.h"
#include "spec/shard_names.h"

namespace zinnia::simulation::queue_reserve_test {
namespace {

constexpr size_t kFrameSize = 1400;
constexpr uint64_t kQueueLimit = uint64_t{4} << 20;

uint64_t& get_peak_queue_size(Scenario& scenario) {
  return scenario.get_gateway(0).peak_queue_sizes[scenario.cluster.slices[0].get_attachment_id(0)];
}

// Keeps `packet_count` packets from side 0 undelivered for `duration`, and returns at once.
void keep_packets_outstanding(Scenario& scenario, size_t packet_count, Duration duration) {
  Tenant& tenant = scenario.tenants[0].tenant;
  const size_t outstanding_count = tenant.get_packets(0).size() + tenant.get_packets(1).size() -
                                   scenario.get_counter("packets.delivered");
  tenant.send_packets(0, outstanding_count < packet_count ? 3 : 0, kFrameSize);
  if (duration > 0ns) {
    scenario.environment.schedule_action(
        1ms, [=, &scenario] { keep_packets_outstanding(scenario, packet_count, duration - 1ms); });
  }
}

// Fills 80% of the ingress queue. Returns the time in which the narrow link carries one packet.
// A retransmission at either end of `measurement_duration` shifts the count by hundreds of packets.
Duration build_backlog(Scenario& scenario, Duration measurement_duration = 15s) {
  keep_packets_outstanding(scenario, 2400, 3s + measurement_duration);
  scenario.run_for(3s);
  const uint64_t former_count = scenario.get_counter("packets.delivered");
  scenario.run_for(measurement_duration);
  return measurement_duration / (scenario.get_counter("packets.delivered") - former_count);
}

// The saturated link leads to that vswitch, which is no neighbor of a gateway.
TEST(QueueReserve, CoversTheMovesOfAChainsMiddleVSwitch) {
  Scenario scenario(
      {.chain = {.vswitch_count = 3},
       .host_sites = {1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0},
       .gateway_sites = {1, 0},
       .profile = {.wan_delay = 40ms, .wan_bytes_per_s = 2'500'000, .max_flow_count = 10}});
  scenario.start_traffic(build_backlog(scenario), kFrameSize);
  for (size_t move_count = 0; get_peak_queue_size(scenario) < kQueueLimit * 5 / 4; ++move_count) {
    scenario.request_move({3 + move_count % 2, 5, 6}, 1);
    ASSERT_TRUE(scenario.wait_for_move());
    ASSERT_EQ(scenario.count_lost_packets(), 0);
    ASSERT_LT(move_count, 500);
  }
  scenario.expect_no_loss(5s);
}

// The ingress gateway is behind a saturated link, so each move lengthens its backlog.
class LastingBacklog : public ::testing::Test {
 protected:
  bool move_vswitch() {
    scenario.request_move({++move_count % 2 * 3, 1, 2});
    return scenario.wait_for_move();
  }

  Scenario scenario{
      {.gateway_sites = {1, 0},
       .profile = {.wan_delay = 40ms, .wan_bytes_per_s = 2'500'000, .max_flow_count = 10}}};
  Duration link_interval = build_backlog(scenario);
  size_t move_count = 0;
};

TEST_F(LastingBacklog, KeepsItsReserveUntilItHasDrained) {
  scenario.start_traffic(link_interval, kFrameSize);
  while (get_peak_queue_size(scenario) < kQueueLimit * 5 / 4) {
    ASSERT_TRUE(move_vswitch());
    ASSERT_LT(move_count, 500);
  }
  scenario.run_for(12s);
  scenario.expect_no_loss(4s);
}

TEST_F(LastingBacklog, PostponesMovesWhenItsReserveIsFull) {
  scenario.start_traffic(link_interval, kFrameSize);
  while (move_vswitch()) {
    ASSERT_EQ(scenario.count_lost_packets(), 0);
    ASSERT_LT(move_count, 2000);
  }
  EXPECT_GT(get_peak_queue_size(scenario), kQueueLimit * 5 / 2);
  scenario.stop_traffic();
  scenario.run_for(6s);
  --move_count;
  EXPECT_TRUE(move_vswitch());
  scenario.expect_no_loss(8s);
}

constexpr size_t kMaxPacketCount = 4 * kQueueLimit / (kRecordHeaderSize + kFrameSize);

// The moves continue until the queue has passed its reserve, or their pauses have used their share
// of its extension. Only the latter may abort one.
TEST_F(LastingBacklog, PermitsMovesAfterABurstHasFilledItsReserve) {
  ASSERT_TRUE(move_vswitch());
  for (int index = 0; index < 4; ++index) {
    keep_packets_outstanding(scenario, kMaxPacketCount - 600, 6s);
  }
  scenario.run_for(6s);
  ASSERT_EQ(scenario.count_lost_packets(), 0) << "before the moves";
  scenario.start_traffic(link_interval, kFrameSize);
  for (bool is_committed = true;
       is_committed && get_peak_queue_size(scenario) <= 4 * kQueueLimit + 10 * kFrameSize;) {
    const std::string source = scenario.get_vswitch_view().primary();
    is_committed = move_vswitch();
    ASSERT_TRUE(is_committed || move_count > 2) << "the first move after the burst has aborted";
    ASSERT_EQ(scenario.get_vswitch_view().primary() != source, is_committed);
    ASSERT_EQ(scenario.count_lost_packets(), 0) << "after move " << move_count;
    ASSERT_LT(move_count, 100);
  }
  scenario.run_for(4s);
  scenario.expect_no_loss(10s);
}

TEST_F(LastingBacklog, ExtendsAFullReserveForAMove) {
  ASSERT_TRUE(move_vswitch());
  for (int index = 0; index < 4; ++index) {
    keep_packets_outstanding(scenario, kMaxPacketCount - 1000, 6s);
  }
  scenario.run_for(6s);
  scenario.start_traffic(link_interval, kFrameSize);
  ASSERT_TRUE(move_vswitch());
  keep_packets_outstanding(scenario, kMaxPacketCount + 500, 1s);
  scenario.run_for(4s);
  EXPECT_GT(get_peak_queue_size(scenario), 4 * kQueueLimit + kMaxFrameSize);
  scenario.expect_no_loss(10s);
}

// MOV-101: the copy of a split pauses nothing, so it must not use up the extension.
TEST(QueueReserve, PermitsAMoveBesideABacklogDuringTheCopyOfASplit) {
  Scenario scenario(
      {.edit_spec = [](proto::SliceSpec& spec) { allow_resharding(*spec.mutable_vswitches(0)); },
       .host_sites = std::vector<size_t>(8),
       .gateway_sites = {1, 0},
       .profile = {.has_parallel_routes = true,
                   .wan_delay = 40ms,
                   .wan_bytes_per_s = 2'500'000,
                   .max_flow_count = 5000}});
  scenario.start_traffic(200us, kMinFrameSize);
  scenario.run_for(3s);
  scenario.stop_traffic();
  proto::OperationRequest request = build_resharding(scenario.get_slice_view(), "v0", 2);
  request.set_copy_bytes_per_s(500);
  scenario.submit_move(request);
  scenario.run_for(1s);
  for (int index = 0; index < 4; ++index) {
    keep_packets_outstanding(scenario, kMaxPacketCount * 3 / 4, 27s);
  }
  scenario.run_for(5s);
  // The backlog drains more slowly from now on.
  scenario.environment.profile.wan_bytes_per_s = 2'000'000;
  scenario.run_for(15s);
  ASSERT_EQ(scenario.get_counter("transfers.committed"), 0);
  scenario.request_move({1, 2, 3});
  const auto has_moved = [&] {
    return list_shard_views(scenario.get_slice_view())[0]->primary() == scenario.get_host(1).name;
  };
  EXPECT_TRUE(scenario.run_until(has_moved, 5s));
  EXPECT_EQ(scenario.get_counter("transfers.committed"), 0);
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

void expect_postponed_attachment_move(uint64_t seed) {
  // The saturated link leads to `wan`, so each of its moves lengthens the backlog of `lan`.
  Scenario scenario(
      {.seed = seed,
       .chain = {.mobility = Mobility::kStream},
       .gateway_sites = {1, 1},
       .profile = {.wan_delay = 40ms, .wan_bytes_per_s = 2'500'000, .max_flow_count = 10}});
  const auto move_attachment = [&] {
    proto::OperationRequest request;
    request.mutable_move()->set_slice("slice0");
    request.mutable_move()->set_vswitch("wan");
    request.mutable_move()->set_to(scenario.get_gateway(1).name == "gw0" ? "gw1" : "gw0");
    scenario.submit_move(request);
    return scenario.wait_for_move();
  };
  scenario.start_traffic(build_backlog(scenario, 3s), kFrameSize);
  for (size_t move_count = 0; move_attachment(); ++move_count) {
    ASSERT_EQ(scenario.count_lost_packets(), 0) << "after " << move_count << " moves";
    ASSERT_LT(move_count, 2000);
  }
  EXPECT_GT(get_peak_queue_size(scenario), kQueueLimit * 5 / 2);
  scenario.stop_traffic();
  scenario.run_for(6s);
  EXPECT_TRUE(move_attachment());
  scenario.expect_no_loss(8s);
}

TEST(QueueReserve, PostponesTheMovesOfAnAttachmentWhenItIsFull) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_postponed_attachment_move(seed);
  }
}

TEST_F(LastingBacklog, DoesNotPostponeMovesIfItOverflowsAnyway) {
  scenario.start_traffic(link_interval / 3, kFrameSize);
  while (move_count < 5) {
    ASSERT_TRUE(move_vswitch());
    scenario.run_for(1s);
  }
  EXPECT_NEAR(get_peak_queue_size(scenario), 4 * kQueueLimit, kMaxFrameSize);
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::queue_reserve_test
