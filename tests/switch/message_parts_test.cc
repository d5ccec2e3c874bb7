#include "switch/message_parts.h"

#include <gtest/gtest.h>

namespace zinnia::message_parts_test {
namespace {

TEST(MessageParts, KeepTheOrderOfUpdatesAndEndWithTheOtherFields) {
  for (const uint64_t update_count : {0, 1, 2, 3, 100}) {
    proto::ControllerMessage message;
    message.add_queries();
    for (uint64_t id = 0; id < update_count; ++id) {
      message.add_vswitches()->mutable_placement()->set_vswitch_id(id);
    }
    const std::vector<proto::ControllerMessage> parts = split_message(message);
    ASSERT_FALSE(parts.empty());
    uint64_t expected_id = 0;
    for (const proto::ControllerMessage& part : parts) {
      EXPECT_LE(part.vswitches_size(), kMaxUpdatesPerPart);
      EXPECT_EQ(part.queries_size(), &part == &parts.back() ? 1 : 0);
      for (const proto::VSwitchUpdate& update : part.vswitches()) {
        EXPECT_EQ(update.placement().vswitch_id(), expected_id++);
      }
    }
    EXPECT_EQ(expected_id, update_count);
  }
}

}  // namespace
}  // namespace zinnia::message_parts_test
