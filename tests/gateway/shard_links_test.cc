// A fixed attachment whose peer has three shards.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "gateway/test_gateway.h"
#include "link/fragment_recall.h"
#include "zinnia/restart.pb.h"

namespace zinnia::shard_links_test {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class ShardLinksTest : public testing::Test, public TestGateway {
 protected:
  ShardLinksTest() : TestGateway(false) {}

  void send_to_each_shard(size_t payload_size = 100) {
    for (uint32_t index = 0; index < kShardCount; ++index) {
      send_frame(create_frame(index, payload_size));
    }
  }
};

TEST_F(ShardLinksTest, SteersEachFrameToItsShardWithItsArrivalTime) {
  const Time arrival_time = network.now;
  send_to_each_shard(1);
  send_to_each_shard(2);
  run_network();
  for (uint32_t index = 0; index < kShardCount; ++index) {
    EXPECT_THAT(shards[index].ingress, ElementsAre(create_frame(index, 1), create_frame(index, 2)));
    const auto& record = shards[index].get_link().get_receiver().get_times().get_record();
    ASSERT_TRUE(record.has_value());
    EXPECT_LT(std::chrono::abs(record->arrival.latest - arrival_time), 2ms);
  }
}

TEST_F(ShardLinksTest, EachIdleLinkReportsItsWatermark) {
  const Time query_time = network.now;
  for (TestShard& shard : shards) {
    shard.get_link().query_watermark(0, query_time);
  }
  run_network();
  for (TestShard& shard : shards) {
    EXPECT_GT(shard.get_link().get_receiver().advance_watermark(), query_time - 10ms);
  }
}

TEST_F(ShardLinksTest, StoppedShardWithAFullQueueStopsNoOtherShard) {
  network.pause_switch(2, 3s);
  const ByteVector large_frame = create_frame(1, 8000);
  constexpr size_t kFrameCount = 1000;
  for (size_t count = 0; count < kFrameCount; ++count) {
    send_frame(large_frame);
  }
  const uint64_t drop_count = slice.counters.drops.get_count(proto::DROP_REASON_QUEUE_FULL);
  EXPECT_GT(drop_count, 0);
  for (const uint32_t index : {0, 2}) {
    send_frame(create_frame(index, 8000));
    shards[index].send_record(create_frame(index));
  }
  run_network();
  EXPECT_EQ(shards[0].ingress.size(), 1);
  EXPECT_EQ(shards[2].ingress.size(), 1);
  EXPECT_THAT(egress, UnorderedElementsAre(create_frame(0), create_frame(2)));

  network.run_for(2500ms);
  const proto::AttachmentStatus status = attachment->build_status();
  ASSERT_EQ(status.shard_links_size(), 2);
  EXPECT_FALSE(status.link().is_stalled());
  EXPECT_TRUE(status.shard_links(0).is_stalled());
  EXPECT_FALSE(status.shard_links(1).is_stalled());
  network.run_for(1s);
  EXPECT_EQ(shards[1].ingress.size(), kFrameCount - drop_count);
}

TEST_F(ShardLinksTest, EgressOfOneShardDoesNotWaitForTheBacklogOfAnother) {
  set_egress_blocked(true);
  for (int count = 0; count < 1000; ++count) {
    shards[0].send_record(create_frame(0, 1000));
  }
  shards[2].send_record(create_frame(2));
  run_network();
  set_egress_blocked(false);
  run_network();
  ASSERT_EQ(egress.size(), 1001);
  EXPECT_LT(std::ranges::find(egress, create_frame(2)) - egress.begin(), 100);
}

TEST_F(ShardLinksTest, RestartInPlaceContinuesEveryLink) {
  send_to_each_shard(1);
  set_egress_blocked(true);
  for (uint32_t index = 0; index < kShardCount; ++index) {
    shards[index].send_record(create_frame(index));
  }
  run_network();
  send_to_each_shard(2);
  restart_in_place();
  set_egress_blocked(false);
  send_to_each_shard(3);
  run_network();
  EXPECT_THAT(egress, UnorderedElementsAre(create_frame(0), create_frame(1), create_frame(2)));
  for (uint32_t index = 0; index < kShardCount; ++index) {
    EXPECT_THAT(shards[index].ingress, ElementsAre(create_frame(index, 1), create_frame(index, 2),
                                                   create_frame(index, 3)));
  }
}

TEST_F(ShardLinksTest, EachLinkDrainsAloneAndHeldFramesEnterTheNextLinks) {
  network.pause_switch(3, 100ms);
  send_to_each_shard(1);
  for (uint32_t index = 0; index < kShardCount; ++index) {
    proto::LinkClosure closure;
    closure.set_link_id(derive_link_id(update.port().link_id(), index));
    closure.set_drain_id(1);
    closure.set_stops_input(true);
    attachment->handle_link_closure(closure, network.now);
  }
  const auto count_drained_links = [&] {
    return std::ranges::count_if(attachment->build_status().link_drains(),
                                 &proto::LinkDrain::is_drained);
  };
  run_network();
  send_to_each_shard(2);
  EXPECT_EQ(count_drained_links(), 2);
  network.run_for(200ms);
  EXPECT_EQ(count_drained_links(), 3);

  update.mutable_port()->set_link_id(21);
  start_shard_links(1);
  publish_update();
  run_network();
  for (uint32_t index = 0; index < kShardCount; ++index) {
    EXPECT_THAT(shards[index].ingress, ElementsAre(create_frame(index, 1), create_frame(index, 2)));
  }
}

TEST_F(ShardLinksTest, RecalledFragmentsPrecedeTheHeldFramesOfACancelledDrain) {
  proto::LinkClosure closure;
  closure.set_link_id(update.port().link_id());
  closure.set_drain_id(1);
  for (const bool stops_input : {true, false}) {
    closure.set_stops_input(stops_input);
    attachment->handle_link_closure(closure, network.now);
    run_network();
    send_frame(create_frame(0, stops_input ? 2 : 3));
  }
  set_egress_blocked(true);
  const ByteVector fragment = create_frame(0, 1);
  const RecallMarker marker{.kind = RecallMarker::Kind::kFragment,
                            .fragment_size = static_cast<uint16_t>(fragment.size())};
  const RecallMarker end_marker{.kind = RecallMarker::Kind::kEnd};
  for (const Bytes record : {view_object(marker), Bytes(fragment), view_object(end_marker)}) {
    EXPECT_THAT(shards[0].ingress, ElementsAre());
    shards[0].send_record(record);
    run_network();
  }
  EXPECT_THAT(shards[0].ingress, ElementsAre(fragment, create_frame(0, 2), create_frame(0, 3)));
}

// MOV-924: the answer to a recall follows the link's egress.
class CancelledDrainTest : public ShardLinksTest {
 protected:
  void set_input_stopped(bool stops_input) {
    proto::LinkClosure closure;
    closure.set_link_id(update.port().link_id());
    closure.set_drain_id(1);
    closure.set_stops_input(stops_input);
    attachment->handle_link_closure(closure, network.now);
    run_network();
  }

  void block_egress_behind_a_frame() {
    set_egress_blocked(true);
    for (int index = 0; index < 2; ++index) {
      shards[0].send_record(create_frame(0));
      run_network();
    }
  }

  void end_recall() {
    shards[0].send_record(view_object(RecallMarker{.kind = RecallMarker::Kind::kEnd}));
    run_network();
  }
};

TEST_F(CancelledDrainTest, ReleasesTheFramesOfAClientThatDoesNotRead) {
  block_egress_behind_a_frame();
  set_input_stopped(true);
  send_frame(create_frame(0, 2));
  set_input_stopped(false);
  EXPECT_THAT(shards[0].ingress, ElementsAre(create_frame(0, 2)));
}

TEST_F(CancelledDrainTest, ARecallFollowsOnceTheClientHasRead) {
  block_egress_behind_a_frame();
  set_input_stopped(true);
  EXPECT_THAT(attachment->build_status().link_drains(), testing::IsEmpty());
  send_frame(create_frame(0, 2));
  set_egress_blocked(false);
  run_network();
  set_input_stopped(false);
  EXPECT_THAT(shards[0].ingress, ElementsAre());
  end_recall();
  EXPECT_THAT(shards[0].ingress, ElementsAre(create_frame(0, 2)));
}

TEST_F(CancelledDrainTest, ReleasesTheFramesOfAClientThatStopsReadingDuringTheRecall) {
  set_input_stopped(true);
  block_egress_behind_a_frame();
  end_recall();
  send_frame(create_frame(0, 2));
  set_input_stopped(false);
  EXPECT_THAT(shards[0].ingress, ElementsAre(create_frame(0, 2)));
  proto::SavedAttachment saved;
  EXPECT_TRUE(attachment->save_state(saved));
}

TEST_F(CancelledDrainTest, KnownBugAnAnswerBeyondTheWindowHoldsTheFrames) {
  set_input_stopped(true);
  block_egress_behind_a_frame();
  for (int index = 0; index < 5000; ++index) {
    shards[0].send_record(create_frame(0, 1400));
  }
  end_recall();
  send_frame(create_frame(0, 2));
  set_input_stopped(false);
  network.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shards[0].ingress.size(), 1) << "MOV-1401", "MOV-1401");
  set_egress_blocked(false);
  network.run_for(1s);
  EXPECT_EQ(shards[0].ingress.size(), 1);
}

TEST_F(CancelledDrainTest, AFragmentBehindUnreadEgressIsSentOnceAndFirst) {
  set_input_stopped(true);
  block_egress_behind_a_frame();
  send_frame(create_frame(0, 2));
  set_input_stopped(false);
  const ByteVector fragment = create_frame(0, 1);
  const RecallMarker marker{.kind = RecallMarker::Kind::kFragment,
                            .fragment_size = static_cast<uint16_t>(fragment.size())};
  for (const Bytes record : {view_object(marker), Bytes(fragment)}) {
    shards[0].send_record(record);
    run_network();
    EXPECT_THAT(shards[0].ingress, ElementsAre());
  }
  end_recall();
  EXPECT_THAT(shards[0].ingress, ElementsAre(fragment, create_frame(0, 2)));
  // The next process would send the fragment again.
  proto::SavedAttachment saved;
  EXPECT_FALSE(attachment->save_state(saved));

  set_egress_blocked(false);
  run_network();
  EXPECT_THAT(shards[0].ingress, ElementsAre(fragment, create_frame(0, 2)));
  EXPECT_THAT(egress, ElementsAre(create_frame(0), create_frame(0)));
  EXPECT_TRUE(attachment->save_state(saved));
}

TEST_F(CancelledDrainTest, AnUnreadAnswerDoesNotEndTheNextRecall) {
  set_input_stopped(true);
  block_egress_behind_a_frame();
  end_recall();
  set_input_stopped(false);
  set_input_stopped(true);
  send_frame(create_frame(0, 2));
  set_egress_blocked(false);
  run_network();
  set_input_stopped(false);
  EXPECT_THAT(shards[0].ingress, ElementsAre());
  end_recall();
  EXPECT_THAT(shards[0].ingress, ElementsAre(create_frame(0, 2)));
}

TEST_F(CancelledDrainTest, AMoveReleasesNoFrameBeforeTheRecallHasEnded) {
  set_input_stopped(true);
  send_frame(create_frame(0, 2));
  set_input_stopped(false);
  update.mutable_spec()->set_site("edge");
  update.mutable_move()->set_id(7);
  publish_update();
  run_network();
  EXPECT_THAT(shards[0].ingress, ElementsAre());
  end_recall();
  EXPECT_THAT(shards[0].ingress, ElementsAre(create_frame(0, 2)));
}

}  // namespace
}  // namespace zinnia::shard_links_test
