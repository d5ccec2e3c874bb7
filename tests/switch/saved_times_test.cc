#include "switch/saved_times.h"

#include <gtest/gtest.h>

namespace zinnia::saved_times_test {
namespace {

// GW-750
TEST(SavedTimes, AFlushAndTheNeighborsFollowTheClock) {
  proto::SavedGateway saved;
  proto::SavedAttachment& attachment = *saved.add_attachments();
  attachment.mutable_port()->mutable_flush()->set_queue_expiry_ns(100);
  attachment.add_neighbors()->set_learn_time_ns(200);
  attachment.add_neighbors();
  attachment.add_uncached_bindings()->set_learn_time_ns(300);
  shift_saved_times(saved, 7ns);
  EXPECT_EQ(attachment.port().flush().queue_expiry_ns(), 107);
  EXPECT_EQ(attachment.neighbors(0).learn_time_ns(), 207);
  EXPECT_FALSE(attachment.neighbors(1).has_learn_time_ns());
  EXPECT_EQ(attachment.uncached_bindings(0).learn_time_ns(), 307);
}

}  // namespace
}  // namespace zinnia::saved_times_test
