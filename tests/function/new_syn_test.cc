// SYNs and their answers on a tuple that the firewall already tracks.
#include "function/pipeline_fixture.h"

namespace zinnia::new_syn_test {
namespace {

constexpr uint8_t kSynAck = kTcpSyn | kTcpAck;
constexpr uint8_t kRstAck = kTcpRst | kTcpAck;
constexpr uint32_t kNewSequence = 1'000'000'000;

class NewSynTest : public testing::Test {
 protected:
  NewSynTest() {
    set_action("ACTION_ALLOW");
    EXPECT_EQ(send_segment(kInside, kTcpSyn, 100), "forwarded");
    EXPECT_EQ(send_segment(kOutside, kSynAck, 500, 101), "forwarded");
  }

  void set_action(const std::string& action) {
    ASSERT_TRUE(
        vswitch.configure("functions {id: 1 firewall {rules {action: " + action + "}}}").ok());
  }
  std::string send_segment(uint32_t port, uint8_t flags, uint32_t sequence,
                           uint32_t acknowledgement = 0, size_t payload_size = 0) {
    const FrameSpec spec{.protocol = kProtocolTcp, .flags = flags, .payload_size = payload_size};
    ByteVector frame = build_frame(port == kInside ? spec : spec.make_reply(flags));
    store_be32(&frame[38], sequence);
    store_be32(&frame[42], acknowledgement);
    store_be16(&frame[50], 0);
    store_be16(&frame[50], compute_reference_checksum(Bytes(frame).subspan(26),
                                                      kProtocolTcp + 20 + payload_size));
    return vswitch.send_frame(port, frame);
  }
  void complete_handshake() { ASSERT_EQ(send_segment(kInside, kTcpAck, 101, 501), "forwarded"); }
  std::string get_state() const { return vswitch.read_flows().at(0).state(); }

  TestVSwitch vswitch;
};

TEST_F(NewSynTest, AHalfOpenEntryDoesNotBypassThePresentRules) {
  set_action("ACTION_DROP");
  EXPECT_EQ(send_segment(kInside, kTcpSyn, 100), "policy");
  EXPECT_EQ(send_segment(kOutside, kTcpSyn, 510), "policy");
  EXPECT_EQ(send_segment(kInside, kTcpSyn, kNewSequence), "policy");
  EXPECT_EQ(send_segment(kOutside, kSynAck, 7, kNewSequence + 1), "out_of_window");
}

TEST_F(NewSynTest, TheFormerResponderMayOpenANewConnection) {
  complete_handshake();
  EXPECT_EQ(send_segment(kOutside, kTcpSyn, kNewSequence), "forwarded");
  EXPECT_EQ(send_segment(kInside, kSynAck, 2 * kNewSequence, kNewSequence + 1), "forwarded");
  EXPECT_EQ(send_segment(kOutside, kTcpAck, kNewSequence + 1, 2 * kNewSequence + 1), "forwarded");
  EXPECT_EQ(get_state(), "established");
  EXPECT_EQ(send_segment(kInside, kTcpAck, 101, 501), "out_of_window");
}

TEST_F(NewSynTest, OnlyAnAnswerThatAcknowledgesTheSynEndsTheConnection) {
  complete_handshake();
  ASSERT_EQ(send_segment(kInside, kTcpSyn, 100), "forwarded");
  for (const uint8_t flags : {kRstAck, kSynAck}) {
    EXPECT_EQ(send_segment(kOutside, flags, 1U << 31, 1U << 31), "out_of_window");
    EXPECT_EQ(get_state(), "established");
  }
  ASSERT_EQ(send_segment(kInside, kTcpSyn, kNewSequence), "forwarded");
  EXPECT_EQ(send_segment(kOutside, kRstAck, 1U << 31, kNewSequence + 1), "forwarded");
  EXPECT_EQ(get_state(), "reset");
}

TEST_F(NewSynTest, TheAnswerMayAcknowledgeTheDataOfTheSyn) {
  complete_handshake();
  ASSERT_EQ(send_segment(kInside, kTcpSyn, kNewSequence, 0, 10), "forwarded");
  EXPECT_EQ(send_segment(kOutside, kSynAck, 2 * kNewSequence, kNewSequence + 11), "forwarded");
}

TEST_F(NewSynTest, AHandshakeInsideTheFormerWindowsInheritsNoFin) {
  complete_handshake();
  ASSERT_EQ(send_segment(kInside, kTcpFin | kTcpAck, 101, 501), "forwarded");
  ASSERT_EQ(send_segment(kInside, kTcpSyn, 1000), "forwarded");
  ASSERT_EQ(send_segment(kOutside, kSynAck, 2000, 1001), "forwarded");
  ASSERT_EQ(send_segment(kInside, kTcpAck, 1001, 2001), "forwarded");
  EXPECT_EQ(get_state(), "established");
}

}  // namespace
}  // namespace zinnia::new_syn_test
