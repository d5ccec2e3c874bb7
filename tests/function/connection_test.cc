#include "function/common/connection.h"

#include <gtest/gtest.h>

#include <random>

#include "function/common/tcp_tracker.h"
#include "packet/frame_builder.h"

namespace zinnia::connection_test {
namespace {

constexpr Side kClient = Side::kInside;
constexpr Side kServer = Side::kOutside;
constexpr uint8_t kSynAck = kTcpSyn | kTcpAck;
constexpr uint32_t kClientStart = 0xffff0000;
constexpr uint32_t kServerStart = 7'000'000;

class ConnectionTest : public testing::Test {
 protected:
  // A SYN offers `scale` unless it is negative.
  PacketView make_segment(uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    frame = build_frame({.protocol = kProtocolTcp, .flags = flags, .payload_size = 4});
    store_be32(&frame[38], sequence);
    store_be32(&frame[42], acknowledgement);
    frame[46] = 0x60;
    store_be16(&frame[48], window);
    store_be32(&frame[54], scale < 0 ? 0 : 0x01030300 | scale);
    store_be16(&frame[50], 0);
    store_be16(&frame[50], compute_reference_checksum(Bytes(frame).subspan(26), kProtocolTcp + 24));
    PacketView view;
    EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
    return view;
  }

  bool send_segment(Side side, uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    const PacketView view = make_segment(flags, sequence, acknowledgement);
    const TrackedConnection previous = connection;
    const bool is_admitted =
        tracker.track_segment(connection, view, side, {}) == proto::DROP_REASON_UNSPECIFIED;
    EXPECT_TRUE(is_admitted || connection == previous);
    EXPECT_TRUE(!is_steady_packet(previous, view, side) || (is_admitted && connection == previous));
    write_count += connection == previous ? 0 : 1;
    return is_admitted;
  }

  void open_connection(int client_scale, int server_scale) {
    scale = client_scale;
    connection = start_tcp_connection(make_segment(kTcpSyn, kClientStart - 1, 0), kClient);
    scale = server_scale;
    ASSERT_TRUE(send_segment(kServer, kSynAck, kServerStart - 1, kClientStart));
    ASSERT_TRUE(send_segment(kClient, kTcpAck, kClientStart, kServerStart));
    ASSERT_TRUE(send_segment(kServer, kTcpAck, kServerStart, kClientStart));
    ASSERT_EQ(connection.state, ConnectionState::kEstablished);
  }

  HeapPageAllocator allocator;
  StateStore store{allocator};
  TcpTracker tracker{store, 1};
  TrackedConnection connection;
  ByteVector frame;
  uint16_t window = 65535;
  int scale = -1;
  int write_count = 0;
};

TEST_F(ConnectionTest, AdmitsEveryLegalSegmentAndWritesOncePerWindow) {
  std::mt19937 random(1);
  for (const int server_scale : {0, 7, 14}) {
    window = 65535;
    open_connection(2, server_scale);
    write_count = 0;
    const uint32_t max_window = 65535U << server_scale;
    uint32_t acknowledged = kClientStart;
    for (int step = 0; step < 6400; ++step) {
      // A keepalive or the oldest retransmission, a zero window probe, and anything between.
      for (const uint32_t offset :
           {-max_window - 1, max_window, static_cast<uint32_t>(random() % max_window)}) {
        ASSERT_TRUE(send_segment(kClient, kTcpAck, acknowledged + offset, kServerStart));
      }
      ASSERT_TRUE(send_segment(kServer, kTcpAck, kServerStart, acknowledged - max_window));
      acknowledged += random() % (max_window / 32);
      window = step % 3 == 0 ? 0 : random();
      ASSERT_TRUE(send_segment(kServer, kTcpAck, kServerStart, acknowledged));
    }
    EXPECT_LE(write_count, 110) << "the transfer was about 100 windows";
  }
}

TEST_F(ConnectionTest, ScalingNeedsBothSides) {
  for (const int client_scale : {-1, 7}) {
    open_connection(7, -1);
    EXPECT_FALSE(send_segment(kServer, kTcpAck, kServerStart + 5'000'000, kClientStart));
    open_connection(client_scale, 7);
    EXPECT_EQ(send_segment(kClient, kTcpAck, kClientStart + 5'000'000, kServerStart),
              client_scale >= 0);
    EXPECT_FALSE(send_segment(kClient, kTcpAck, kClientStart + 20'000'000, kServerStart));
    EXPECT_FALSE(send_segment(kClient, kTcpAck, kClientStart, kServerStart + 20'000'000));
  }
}

TEST_F(ConnectionTest, TheHandshakeNeedsMatchingAcknowledgements) {
  connection = start_tcp_connection(make_segment(kTcpSyn, kClientStart - 1, 0), kClient);
  EXPECT_FALSE(send_segment(kServer, kTcpRst, 0, kClientStart));
  EXPECT_FALSE(send_segment(kServer, kTcpRst | kTcpAck, 0, 1'000'000));
  EXPECT_FALSE(send_segment(kServer, kSynAck, kServerStart, 1'000'000));
  EXPECT_TRUE(send_segment(kServer, kSynAck, kServerStart, kClientStart));
  EXPECT_FALSE(send_segment(kClient, kTcpAck, kClientStart, 1'000'000));
}

TEST_F(ConnectionTest, AChallengeAckAndAnotherSegmentUndoAnRst) {
  open_connection(-1, -1);
  EXPECT_TRUE(send_segment(kServer, kTcpRst, kServerStart + 100, 0));
  EXPECT_EQ(connection.state, ConnectionState::kReset);
  EXPECT_TRUE(send_segment(kClient, kTcpAck, kClientStart, kServerStart));
  EXPECT_EQ(connection.state, ConnectionState::kClosing);
  EXPECT_TRUE(send_segment(kServer, kTcpAck, kServerStart, kClientStart));
  EXPECT_EQ(connection.state, ConnectionState::kEstablished);
}

TEST_F(ConnectionTest, RestartedHostsReuseAnOpenTuple) {
  open_connection(-1, -1);
  EXPECT_FALSE(send_segment(kServer, kSynAck, 90'000'000, 50'000'001));
  EXPECT_TRUE(send_segment(kClient, kTcpSyn, 50'000'000, 0));
  EXPECT_EQ(connection.state, ConnectionState::kEstablished);
  EXPECT_TRUE(send_segment(kServer, kSynAck, 90'000'000, 50'000'001));
  EXPECT_TRUE(send_segment(kClient, kTcpAck, 50'000'001, 90'000'001));
  EXPECT_EQ(connection.state, ConnectionState::kEstablished);
}

}  // namespace
}  // namespace zinnia::connection_test
