// Segments that are lost, repeated, or sent before their sender has seen an RST or a new SYN.
#include "function/tcp_fixture.h"

namespace zinnia::crossing_segment_test {
namespace {

// The sequence numbers after the SYNs.
constexpr uint32_t kClient = 1001;
constexpr uint32_t kServer = 5001;
constexpr uint32_t kNewServer = 2'000'000'001;
// Above every closing timeout, and below every timeout of an established connection.
constexpr Duration kClosingBound = 250s;

class CrossingSegmentTest : public testing::TestWithParam<TcpFunction>, protected TcpPath {
 protected:
  CrossingSegmentTest() : TcpPath(GetParam()) {}

  void open_connection() {
    ASSERT_TRUE(send_from_client({kTcpSyn, kClient - 1}));
    ASSERT_TRUE(send_from_server({kTcpSynAck, kServer - 1, kClient}));
    ASSERT_TRUE(send_from_client({kTcpAck, kClient, kServer}));
  }
  void expect_handshake(uint32_t client_sequence) {
    EXPECT_TRUE(send_from_server({kTcpSynAck, kNewServer - 1, client_sequence}));
    EXPECT_TRUE(send_from_client({kTcpAck, client_sequence, kNewServer}));
    vswitch.advance_clock(kClosingBound);
    EXPECT_EQ(get_state(), "established");
  }
};

INSTANTIATE_TEST_SUITE_P(Functions, CrossingSegmentTest,
                         testing::Values(kTcpFirewall, kTcpNat, kTcpLoadBalancer),
                         [](const auto& test) { return test.param.name; });

// FN-1612
TEST_P(CrossingSegmentTest, ALostSynCookieDoesNotEraseTheWindowScale) {
  const TestSegment syn{.flags = kTcpSyn, .sequence = kClient - 1, .window_scale = 7};
  ASSERT_TRUE(send_from_client(syn));
  ASSERT_TRUE(send_from_server({kTcpSynAck, kNewServer - 1, kClient}));
  ASSERT_TRUE(send_from_client(syn));
  ASSERT_TRUE(send_from_server({kTcpSynAck, kServer - 1, kClient, 0, 7}));
  ASSERT_TRUE(send_from_client({kTcpAck, kClient, kServer}));
  EXPECT_TRUE(send_from_server({kTcpAck, kServer + 4'000'000, kClient, 1000}));
}

// FN-1613
TEST_P(CrossingSegmentTest, DataThatCrossesAnRstDoesNotExtendTheConnection) {
  open_connection();
  ASSERT_TRUE(send_from_client({kTcpRstAck, kClient, kServer}));
  const std::string reset_state = get_state();
  ASSERT_TRUE(send_from_server({kTcpAck, kServer, kClient, 1000}));
  EXPECT_EQ(get_state(), reset_state);
  vswitch.advance_clock(kClosingBound);
  EXPECT_EQ(get_state(), "");
}

TEST_P(CrossingSegmentTest, AnAcknowledgementThatCrossesAnRstDoesNotReopenTheConnection) {
  open_connection();
  ASSERT_TRUE(send_from_client({kTcpAck, kClient, kServer, 1000}));
  ASSERT_TRUE(send_from_client({kTcpRstAck, kClient + 1000, kServer}));
  ASSERT_TRUE(send_from_server({kTcpAck, kServer, kClient + 1000}));
  vswitch.advance_clock(kClosingBound);
  EXPECT_EQ(get_state(), "");
}

TEST_P(CrossingSegmentTest, ADuplicateFromTheSenderOfAnRstDoesNotReopenTheConnection) {
  open_connection();
  ASSERT_TRUE(send_from_client({kTcpRstAck, kClient, kServer}));
  ASSERT_TRUE(send_from_client({kTcpAck, kClient, kServer}));
  vswitch.advance_clock(kClosingBound);
  EXPECT_EQ(get_state(), "");
}

TEST_P(CrossingSegmentTest, AConnectionThatContinuesAfterAChallengeAckIsEstablishedAgain) {
  open_connection();
  ASSERT_TRUE(send_from_server({kTcpRst, kServer + 100}));
  ASSERT_TRUE(send_from_client({kTcpAck, kClient, kServer}));
  vswitch.advance_clock(100s);
  ASSERT_TRUE(send_from_server({kTcpAck, kServer, kClient, 1000}));
  vswitch.advance_clock(kClosingBound);
  EXPECT_EQ(get_state(), "established");
}

// FN-1614
TEST_P(CrossingSegmentTest, AnRstOfTheFormerConnectionDoesNotBlockTheHandshake) {
  for (const uint32_t sequence : {kClient + 20'000, kClient + 1'000'000'000}) {
    open_connection();
    ASSERT_TRUE(send_from_client({kTcpRstAck, kClient, kServer}));
    ASSERT_TRUE(send_from_client({kTcpSyn, sequence - 1}));
    ASSERT_TRUE(send_from_server({kTcpAck, kServer, kClient, 100}));
    EXPECT_TRUE(send_from_client({kTcpRst, kClient}));
    expect_handshake(sequence);
    ASSERT_TRUE(send_from_client({kTcpRst, sequence}));
  }
}

TEST_P(CrossingSegmentTest, RstsOfTheFormerConnectionDoNotEndAnAnsweredHandshake) {
  constexpr uint32_t kSequence = kClient + 20'000;
  ASSERT_TRUE(send_from_client({kTcpSyn, kSequence - 1}));
  send_from_server({kTcpRstAck, 0, kClient});
  EXPECT_TRUE(send_from_server({kTcpSynAck, kNewServer - 1, kSequence}));
  send_from_client({kTcpRst, kClient});
  send_from_server({kTcpRst, kNewServer - 20'000});
  expect_handshake(kSequence);
}

// The function has not seen the end of the former connection before the new SYN.
TEST_P(CrossingSegmentTest, AnRstOfTheOpenConnectionDoesNotCancelANewSyn) {
  constexpr uint32_t kSequence = kClient + 1'000'000'000;
  open_connection();
  ASSERT_TRUE(send_from_client({kTcpSyn, kSequence - 1}));
  ASSERT_TRUE(send_from_client({kTcpRstAck, kClient, kServer}));
  expect_handshake(kSequence);
}

}  // namespace
}  // namespace zinnia::crossing_segment_test
