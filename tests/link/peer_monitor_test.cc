#include "link/peer_monitor.h"

#include <gtest/gtest.h>

namespace zinnia {
namespace {

class PeerMonitorTest : public testing::Test {
 protected:
  PeerMonitorTest() {
    proto::SliceKeys keys;
    keys.set_version(1);
    keys.set_send_key_id(1);
    keys.add_keys()->set_id(1);
    keys.mutable_keys(0)->set_secret(std::string(32, 'k'));
    cipher.update_keys(keys);
  }

  void poll_monitor(Time now) {
    scheduler.run_tasks(Priority::kForeground, now);
    outbox.flush();
  }

  const Address peer = Address::from_parts(1, 2);
  HeapPageAllocator allocator;
  Scheduler scheduler;
  int probe_count = 0;
  Outbox outbox{Address::from_parts(1, 1),
                {},
                1400,
                allocator,
                [this](Address /*destination*/, Bytes /*datagrams*/) { ++probe_count; }};
  SliceCipher cipher{1, {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
};

TEST_F(PeerMonitorTest, FirstFrameAfterAnAbsenceWithdrawsTheEvidenceOfAFailure) {
  Task listener(scheduler, Priority::kForeground, [](Time /*now*/) { return kNever; });
  const PeerMonitor::Watch watch = monitor.watch_peer(peer, cipher, &listener);
  poll_monitor(0ms);
  monitor.handle_pong(peer, {0}, 1ms);
  EXPECT_TRUE(monitor.is_answering_probes(peer, 2ms));
  for (Time now = 2ms; now < 1s; now += 1ms) {
    poll_monitor(now);
  }
  ASSERT_TRUE(monitor.is_unresponsive(peer));
  monitor.handle_frame(peer, 1s);
  EXPECT_FALSE(monitor.is_unresponsive(peer));
  EXPECT_FALSE(monitor.is_answering_probes(peer, 1s));
}

TEST_F(PeerMonitorTest, RepliesBeforeAPongCauseNoFurtherProbe) {
  const PeerMonitor::Watch watch = monitor.watch_peer(peer, cipher);
  poll_monitor(0ms);
  monitor.handle_pong(peer, {0}, 20ms);

  // The next probe's round trip of 20 ms, on a link that is acknowledged every millisecond.
  const Time begin = scheduler.get_next_deadline(20ms);
  for (Time now = begin; now < begin + 20ms; now += 1ms) {
    poll_monitor(now);
    monitor.expect_reply(peer, now);
    monitor.handle_reply(peer);
  }
  EXPECT_EQ(probe_count, 2);
  EXPECT_EQ(scheduler.get_scheduling_delay(), 0ms);
}

}  // namespace
}  // namespace zinnia
