#include <gtest/gtest.h>

#include "link/time/arrival_times.h"

namespace zinnia::merged_notice_test {
namespace {

// A router merges its inputs, so a site's backlog can follow another site's new packet.
TEST(OutputArrivalsTest, ABacklogBehindANewPacketIsAnnounced) {
  const Time now = 10s;
  OutputArrivals arrivals;
  OutputArrivals::Progress progress{.is_receiver_answering = true};
  arrivals.select_notice(progress, now);
  arrivals.get_timeline().append_range(100, {now, now});
  arrivals.get_timeline().append_range(200, {now - 2s, now - 2s});
  progress.send_limit = 100;
  EXPECT_EQ(arrivals.select_notice(progress, now), std::nullopt);
  progress.send_limit = 200;
  EXPECT_EQ(arrivals.select_notice(progress, now), uint64_t{0});
  EXPECT_EQ(arrivals.select_notice(progress, now), std::nullopt);
}

}  // namespace
}  // namespace zinnia::merged_notice_test
