#include "switch/send_thread.h"

#include <gtest/gtest.h>

#include "io/poller.h"
#include "transport/cpu_affinity.h"
#include "transport/loop_runner.h"

namespace zinnia::send_thread_test {
namespace {

constexpr size_t kDatagramSize = 1000;

class SendThreadTest : public testing::Test {
 protected:
  // Sends `count` datagrams, each of which starts with the next sequence number.
  void send_sequence(size_t count) {
    ByteVector datagrams(count * kDatagramSize);
    for (size_t index = 0; index < count; ++index) {
      store(&datagrams[index * kDatagramSize], sent_count++);
    }
    if (!thread->defer_datagrams({receiver.get_address(), kDatagramSize, datagrams})) {
      sender.send_datagrams(receiver.get_address(), datagrams, kDatagramSize);
    }
  }

  void expect_whole_sequence() {
    Poller poller;
    Poller::Handler handler;
    ASSERT_TRUE(poller.watch_descriptor(receiver.get_descriptor(), EPOLLIN, handler).ok());
    while (received_count < sent_count) {
      ASSERT_TRUE(poller.wait_for_events(kTestTimeout));
      receiver.receive_datagrams(1, [&](MutableBytes datagram) {
        EXPECT_EQ(load<uint32_t>(datagram.data()), received_count++);
      });
    }
  }

  TunnelSocket sender = TunnelSocket::open_socket(parse_address("127.0.0.1:0").value()).value();
  TunnelSocket receiver = TunnelSocket::open_socket(parse_address("127.0.0.1:0").value()).value();
  std::optional<SendThread> thread{std::in_place, sender, get_allowed_cpus().back()};
  uint32_t sent_count = 0;
  uint32_t received_count = 0;
};

TEST_F(SendThreadTest, SmallSendsDoNotOvertakeLargeOnes) {
  for (int round = 0; round < 40; ++round) {
    // More sends than the queue has slots.
    for (int index = 0; index < 20; ++index) {
      send_sequence(index % 4 == 0 ? 10 : 1);
    }
    expect_whole_sequence();
    if (round % 4 == 0) {
      // Long enough for the thread to stop spinning.
      std::this_thread::sleep_for(5ms);
    }
  }
}

TEST_F(SendThreadTest, SendsWhatIsQueuedAsItsSpinEnds) {
  // The delays sweep the 2 ms after which the thread sleeps.
  for (Duration delay = 1950us; delay < 2020us; delay += 100ns) {
    // The first wakes the thread, and the second starts its spin.
    for (int index = 0; index < 2; ++index) {
      send_sequence(10);
      expect_whole_sequence();
    }
    for (const Time end = read_clock() + delay; read_clock() < end;) {
    }
    send_sequence(8);
    ASSERT_NO_FATAL_FAILURE(expect_whole_sequence());
  }
}

TEST_F(SendThreadTest, SendsWhatIsQueuedBeforeItStops) {
  for (int index = 0; index < 8; ++index) {
    send_sequence(10);
  }
  thread.reset();
  expect_whole_sequence();
}

}  // namespace
}  // namespace zinnia::send_thread_test
