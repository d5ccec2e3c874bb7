#include "gateway/port/vxlan/vxlan_port.h"
#include "lab/address_range.h"

#include <gmock/gmock.h>

#include <set>

#include "attachment/frames.h"
#include "io/tunnel_socket.h"
#include "transport/loop_runner.h"

namespace zinnia::vxlan_attachment_test {
namespace {

using testing::SizeIs;

constexpr uint32_t kLoopback = 0x7f000001;
constexpr uint16_t kDontFragment = 0x4000;

class VxlanAttachmentTest : public testing::Test {
 protected:
  void SetUp() override {
    proto::VxlanAttachment spec;
    spec.set_vni(1);
    spec.set_remote(format_address(remote_.get_address()));
    spec.set_listen(format_address(listen_address_));
    auto attachment =
        create_vxlan_attachment(spec, context_,
                                {.on_drop = [this](proto::DropReason) { ++drop_count_; },
                                 .on_egress_resumed = [this] { is_resumed_ = true; }},
                                nullptr);
    ASSERT_TRUE(attachment.ok()) << attachment.status();
    attachment_ = *std::move(attachment);
  }

  // Returns the frames that arrive, by their outer source port.
  std::map<uint16_t, Frames> send_frames(const Frames& frames) {
    EXPECT_EQ(attachment_->write_egress(join_records(frames)), EgressResult::kAccepted);
    return receive_frames(frames.size());
  }

  std::map<uint16_t, Frames> receive_frames(size_t expected_count) {
    std::map<uint16_t, Frames> received;
    size_t frame_count = 0;
    for (const Time deadline = read_clock() + kTestTimeout;
         frame_count < expected_count && read_clock() < deadline;) {
      wait_until_readable(remote_.get_descriptor(), kTestTimeout);
      remote_.receive_aggregates([&](Address source, MutableBytes aggregate, size_t size) {
        for (; !aggregate.empty(); ++frame_count) {
          append_bytes(received[source.get_port()].emplace_back(),
                       take_vxlan_packet(aggregate, size).value_or(VxlanPacket{}).frame);
        }
      });
    }
    EXPECT_EQ(frame_count, expected_count);
    return received;
  }

  // The kernel answers with "port unreachable".
  void send_to_closed_port(const ByteVector& frame) {
    // A connected socket receives from no other source, and keeps its port.
    sockaddr_in peer = convert_address(remote_.get_address());
    const auto connect_remote = [&] {
      return connect(remote_.get_descriptor().get_value(), reinterpret_cast<sockaddr*>(&peer),
                     sizeof(peer));
    };
    const uint16_t source_port = send_frames({frame}).begin()->first;
    ASSERT_EQ(connect_remote(), 0);
    attachment_->write_egress(join_records({frame}));
    peer = convert_address(Address::from_parts(listen_address_.get_ip(), source_port));
    ASSERT_EQ(connect_remote(), 0);
  }

  void write_after_deadline(const ByteVector& frame) {
    ASSERT_TRUE(context_.send_fence.open_context().ok());
    attachment_->set_egress_deadline(read_clock());
    EXPECT_EQ(attachment_->write_egress(join_records({frame})), EgressResult::kAccepted);
    EXPECT_FALSE(wait_until_readable(remote_.get_descriptor(), 20ms));
    EXPECT_EQ(attachment_->write_egress(join_records({frame})), EgressResult::kBlocked);
  }

  void wait_for_resumption() {
    for (const Time deadline = read_clock() + kTestTimeout; !is_resumed_;) {
      ASSERT_LT(read_clock(), deadline);
      poller_.wait_for_events(1ms);
      poller_.dispatch_events();
    }
  }

  size_t drop_count_ = 0;
  bool is_resumed_ = false;
  Poller poller_;
  TaskQueue tasks_{poller_};
  AttachmentContext context_{poller_, tasks_};
  TunnelSocket remote_ = *TunnelSocket::open_socket(Address::from_parts(kLoopback, 0));
  std::unique_ptr<lab::AddressRange> addresses_ = lab::AddressRange::reserve_range().value();
  Address listen_address_ = parse_address(addresses_->allocate_address()).value();
  std::unique_ptr<AttachmentPort> attachment_;
};

TEST_F(VxlanAttachmentTest, HostPairsUseAllSourcePortsAndEachStaysInOrderOnOne) {
  for (FrameSpec spec : {FrameSpec{.protocol = kProtocolTcp, .fragment_field = kDontFragment},
                         FrameSpec{kProtocolTcp, "fd00::1", "fd00::2"}}) {
    std::map<uint16_t, Frames> expected;
    std::map<std::string, uint16_t> source_ports;
    Frames frames;
    const std::string prefix = spec.source == "fd00::1" ? "fd00::" : "10.0.0.";
    for (int host = 1; host <= 64; ++host) {
      spec.source = prefix + std::to_string(host);
      const auto received = send_frames({build_frame(spec)});
      ASSERT_THAT(received, SizeIs(1));
      source_ports[spec.source] = received.begin()->first;
    }
    for (const size_t payload_size : {10, 90, 3}) {
      spec.payload_size = payload_size;
      for (const auto& [source, outer_port] : source_ports) {
        spec.source = source;
        frames.push_back(expected[outer_port].emplace_back(build_frame(spec)));
      }
    }
    EXPECT_THAT(expected, SizeIs(kVxlanSourcePortCount));
    EXPECT_EQ(send_frames(frames), expected);
  }
}

TEST_F(VxlanAttachmentTest, AFrameThatMissesTheDeadlineWaitsForALaterOne) {
  write_after_deadline(build_frame({}));
  attachment_->set_egress_deadline(read_clock() + 1h);
  wait_for_resumption();
  EXPECT_THAT(receive_frames(1), SizeIs(1));
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(VxlanAttachmentTest, DroppingAHeldFrameUnblocksThePort) {
  write_after_deadline(build_frame({}));
  attachment_->drop_unsent_egress();
  wait_for_resumption();
  EXPECT_EQ(drop_count_, 1);
  attachment_->set_egress_deadline(read_clock() + 1h);
  const Frames frames = {build_frame({.payload_size = 7})};
  EXPECT_THAT(send_frames(frames), testing::ElementsAre(testing::Pair(testing::_, frames)));
}

TEST_F(VxlanAttachmentTest, AnIcmpErrorCostsNoLaterFrame) {
  const ByteVector frame = build_frame({});
  send_to_closed_port(frame);
  EXPECT_THAT(send_frames({frame}), SizeIs(1));
}

TEST_F(VxlanAttachmentTest, ConnectionsOfTwoHostsUseAllSourcePortsAndEachOneWithItsFragments) {
  for (const bool is_ipv6 : {false, true}) {
    FrameSpec spec =
        is_ipv6 ? FrameSpec{kProtocolTcp, "fd00::1", "fd00::2"} : FrameSpec{kProtocolTcp};
    spec.payload_size = 4;
    std::set<uint16_t> source_ports;
    for (spec.source_port = 1; spec.source_port <= 64; ++spec.source_port) {
      // The payload of the last fragment starts with other bytes than the ports.
      FrameSpec first = spec;
      FrameSpec last = spec;
      last.source_port += 1000;
      if (is_ipv6) {
        first.extensions = {{kIpv6Fragment, 1}};
        last.extensions = {{kIpv6Fragment, 24}};
      } else {
        first.fragment_field = 0x2000;
        last.fragment_field = 3;
      }
      const Frames frames{build_frame(spec), build_frame(first), build_frame(last),
                          build_frame(spec)};
      const auto received = send_frames(frames);
      ASSERT_THAT(received, SizeIs(1));
      EXPECT_EQ(received.begin()->second, frames);
      source_ports.insert(received.begin()->first);
    }
    EXPECT_THAT(source_ports, SizeIs(kVxlanSourcePortCount));
  }
}

TEST_F(VxlanAttachmentTest, FragmentsUseTheSourcePortOfTheirFlow) {
  std::set<uint16_t> source_ports;
  for (int host = 1; host <= 64; ++host) {
    FrameSpec spec{host % 2 == 0 ? kProtocolUdp : kProtocolTcp, "10.0.0." + std::to_string(host)};
    spec.payload_size = spec.protocol == kProtocolUdp ? 16 : 4;
    Frames frames;
    for (const uint16_t fragment_field : {0, int{kDontFragment}, 0x2000, 3}) {
      spec.fragment_field = fragment_field;
      frames.push_back(build_frame(spec));
    }
    const auto received = send_frames(frames);
    ASSERT_THAT(received, SizeIs(1));
    source_ports.insert(received.begin()->first);
  }
  EXPECT_THAT(source_ports, SizeIs(kVxlanSourcePortCount));
}

}  // namespace
}  // namespace zinnia::vxlan_attachment_test
