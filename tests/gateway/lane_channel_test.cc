#include "gateway/core/lane_channel.h"

#include <gtest/gtest.h>

#include <deque>

namespace zinnia::lane_channel_test {
namespace {

constexpr Duration kRtt = 10ms;

class LaneChannelTest : public testing::Test {
 protected:
  LaneChannelTest() {
    item.set_learned_state(std::string(100'000, 'x'));
    sender.queue_item(item);
  }

  // Answers each segment separately, until `item` has arrived. The first `loss_count` are lost.
  void run_transfer(size_t loss_count) {
    for (Time now = 1s; received_items.empty();) {
      ASSERT_LT(now, 10s);
      for (proto::LaneSegment segment; sender.fill_segment(segment, kRtt, now);) {
        sent_size += segment.content().size();
        segments.push_back(segment);
      }
      if (segments.empty()) {
        now = sender.get_deadline(kRtt);
        continue;
      }
      if (loss_count > 0) {
        --loss_count;
      } else {
        received_items = receiver.handle_segment(segments.front());
        proto::LaneSegment answer;
        ASSERT_TRUE(receiver.fill_segment(answer, kRtt, now));
        sender.handle_segment(answer);
      }
      segments.pop_front();
    }
    EXPECT_EQ(received_items.at(0).learned_state(), item.learned_state());
  }

  proto::LaneItem item;
  LaneChannel sender;
  LaneChannel receiver;
  std::deque<proto::LaneSegment> segments;
  std::vector<proto::LaneItem> received_items;
  size_t sent_size = 0;
};

// GW-1753
TEST_F(LaneChannelTest, AnAcknowledgementRepeatsNoSegment) {
  run_transfer(0);
  EXPECT_EQ(sent_size, sender.get_end_offset());
}

TEST_F(LaneChannelTest, ALossRepeatsOneWindow) {
  run_transfer(1);
  EXPECT_GT(sent_size, sender.get_end_offset());
  EXPECT_LT(sent_size, sender.get_end_offset() * 3 / 2);
}

}  // namespace
}  // namespace zinnia::lane_channel_test
