#include "gateway/protocol/offload.h"

#include <gmock/gmock.h>

#include "attachment/frames.h"
#include "gateway/protocol/tcp_coalescer.h"
#include "gateway/protocol/vxlan.h"

namespace zinnia::offload_test {
namespace {

using testing::ElementsAre;

// The parameter selects IPv6. Expected checksums come from frame_builder.h.
class OffloadTest : public testing::TestWithParam<bool> {
 protected:
  static size_t get_transport_start() { return GetParam() ? 54 : 34; }

  static FrameSpec make_spec(uint8_t protocol, size_t payload_size, uint8_t flags = kTcpAck) {
    FrameSpec spec{.protocol = protocol, .flags = flags, .payload_size = payload_size};
    if (GetParam()) {
      spec.source = "fd00::1";
      spec.destination = "fd00::2";
    }
    return spec;
  }

  static void write_checksums(ByteVector& frame, bool is_partial) {
    const MutableBytes segment = MutableBytes(frame).subspan(get_transport_start());
    const uint8_t protocol = frame[GetParam() ? 20 : 23];
    const uint16_t partial = ~compute_reference_checksum(
        Bytes(frame).first(get_transport_start()).last(GetParam() ? 32 : 8),
        protocol + segment.size());
    uint8_t* field = &segment[protocol == kProtocolTcp ? 16 : 6];
    store_be16(field, partial);
    if (!is_partial) {
      store_be16(field, compute_reference_checksum(segment));
    }
    if (!GetParam()) {
      store_be16(&frame[24], 0);
      store_be16(&frame[24], compute_reference_checksum(Bytes(frame).subspan(14, 20)));
    }
  }

  static ByteVector make_partial_frame(const FrameSpec& spec) {
    ByteVector frame = build_frame(spec);
    write_checksums(frame, true);
    return frame;
  }

  // The last frame has PSH.
  static Frames make_segments(uint8_t protocol, const std::vector<size_t>& payload_sizes) {
    Frames frames;
    uint32_t sequence = 0;
    for (const size_t size : payload_sizes) {
      const bool is_last = frames.size() + 1 == payload_sizes.size();
      ByteVector frame = build_frame(make_spec(protocol, size, kTcpAck | (is_last ? kTcpPush : 0)));
      if (protocol == kProtocolTcp) {
        store_be32(&frame[get_transport_start() + 4], sequence);
      }
      if (!GetParam()) {
        store_be16(&frame[18], frames.size());
      }
      write_checksums(frame, false);
      frames.push_back(frame);
      sequence += size;
    }
    return frames;
  }

  static ByteVector make_tap_packet(const ByteVector& frame, uint16_t segment_size,
                                    uint16_t checksum_offset = kTcpChecksumOffset) {
    const auto start = static_cast<uint16_t>(get_transport_start());
    VirtioHeader header{VirtioHeader::kNeedsChecksum, 0, 0, segment_size, start, checksum_offset};
    if (segment_size > 0) {
      header.gso_type = GetParam() ? VirtioHeader::kGsoTcpIpv6 : VirtioHeader::kGsoTcpIpv4;
      header.header_size = start + 20;
    }
    ByteVector packet;
    append_object(packet, header);
    append_bytes(packet, frame);
    return packet;
  }

  static Frames read_tap_packet(ByteVector packet) {
    ByteVector records;
    EXPECT_EQ(append_tap_packet(packet, records), std::nullopt);
    return split_records(records);
  }

  static Frames coalesce_frames(const Frames& frames) {
    const ByteVector records = join_records(frames);
    TcpCoalescer coalescer;
    Frames packets;
    for (Bytes remaining = records; !remaining.empty();) {
      ByteVector& packet = packets.emplace_back();
      for (const Bytes piece : coalescer.take_packet(remaining).pieces) {
        append_bytes(packet, piece);
      }
    }
    return packets;
  }

  static ByteVector encapsulate_frame(const ByteVector& frame) {
    ByteVector datagram = {0x08, 0, 0, 0, 0x12, 0x34, 0x56, 0};
    append_bytes(datagram, frame);
    return datagram;
  }

  Frames read_vxlan_aggregate(ByteVector aggregate, size_t segment_size) {
    ByteVector records;
    for (MutableBytes remaining = aggregate; !remaining.empty();) {
      const VxlanPacket packet = take_vxlan_packet(remaining, segment_size).value_or(VxlanPacket{});
      EXPECT_EQ(packet.vni, 0x123456);
      EXPECT_EQ(codec.append_frames(packet, records), std::nullopt);
    }
    return split_records(records);
  }

  Frames write_vxlan_frames(const Frames& frames) {
    Frames sends;
    for (const ByteVector& frame : frames) {
      codec.inspect_frame(frame);
      codec.append_datagram(frame, sends.emplace_back());
    }
    return sends;
  }

  // Leaves 1,000 bytes for TCP payload.
  VxlanCodec codec{0x123456, static_cast<uint16_t>(get_transport_start() - 14 + 20 + 1000)};
  const ByteVector oversized =
      make_partial_frame(make_spec(kProtocolTcp, 2501, kTcpAck | kTcpPush));
};

INSTANTIATE_TEST_SUITE_P(BothFamilies, OffloadTest, testing::Bool());

TEST_P(OffloadTest, TapInputIsSegmentedAndChecksummed) {
  EXPECT_EQ(read_tap_packet(make_tap_packet(oversized, 1000)),
            make_segments(kProtocolTcp, {1000, 1000, 501}));
  const FrameSpec udp = make_spec(kProtocolUdp, 33);
  EXPECT_THAT(read_tap_packet(make_tap_packet(make_partial_frame(udp), 0, 6)),
              ElementsAre(build_frame(udp)));
}

TEST_P(OffloadTest, OnlyTheFirstSegmentHasCwrAndOnlyTheLastHasFin) {
  const Frames frames = read_tap_packet(
      make_tap_packet(make_partial_frame(make_spec(kProtocolTcp, 300, 0x80 | 0x11)), 100));
  ASSERT_EQ(frames.size(), 3);
  const size_t flags = get_transport_start() + 13;
  EXPECT_THAT((std::array{frames[0][flags], frames[1][flags], frames[2][flags]}),
              ElementsAre(0x90, 0x10, 0x11));
}

TEST_P(OffloadTest, AComputedUdpChecksumOfZeroIsSentAsAllOnes) {
  ByteVector frame = build_frame(make_spec(kProtocolUdp, 2));
  const size_t field = get_transport_start() + 6;
  store_be16(&frame[field + 2], 0);
  write_checksums(frame, false);
  store_be16(&frame[field + 2], load_be16(&frame[field]));
  write_checksums(frame, true);
  EXPECT_EQ(load_be16(&read_tap_packet(make_tap_packet(frame, 0, 6)).at(0)[field]), 0xffff);
  EXPECT_EQ(load_be16(&read_vxlan_aggregate(encapsulate_frame(frame), 0).at(0)[field]), 0xffff);
}

TEST_P(OffloadTest, InconsistentTapInputIsDropped) {
  ByteVector truncated = make_tap_packet(oversized, 1000);
  truncated.pop_back();
  for (ByteVector packet :
       {ByteVector(9), truncated, make_tap_packet(oversized, 0, 3000),
        make_tap_packet(make_partial_frame(make_spec(kProtocolUdp, 3000)), 1000),
        make_tap_packet(make_partial_frame(make_spec(kProtocolTcp, 60000)), 1)}) {
    ByteVector records;
    EXPECT_EQ(append_tap_packet(packet, records), proto::DROP_REASON_MALFORMED);
    EXPECT_TRUE(records.empty());
  }
}

TEST_P(OffloadTest, ConsecutiveSegmentsAreMerged) {
  EXPECT_THAT(coalesce_frames(make_segments(kProtocolTcp, {1000, 1000, 501})),
              ElementsAre(make_tap_packet(oversized, 1000)));
  EXPECT_EQ(coalesce_frames(make_segments(kProtocolTcp, {1000, 500, 500, 1000})).size(), 3);
  EXPECT_EQ(coalesce_frames(make_segments(kProtocolTcp, std::vector<size_t>(50, 1400))).size(), 2);
}

TEST_P(OffloadTest, OnlyWhatLinuxSplitsAgainIsMerged) {
  for (const uint16_t tag_type : {0x8100, 0x88a8, 0x9100}) {
    Frames frames = make_segments(kProtocolTcp, {1000, 1000});
    for (ByteVector& frame : frames) {
      frame.insert(frame.begin() + 12, 4, 0);
      store_be16(&frame[12], tag_type);
    }
    EXPECT_EQ(coalesce_frames(frames).size(), tag_type == 0x9100 ? 2 : 1) << tag_type;
  }
  EXPECT_EQ(coalesce_frames(make_segments(kProtocolTcp, {7, 7})).size(), 2);
  EXPECT_EQ(coalesce_frames(make_segments(kProtocolTcp, {8, 7})).size(), 1);
}

TEST_P(OffloadTest, MergingLosesNoHeaderBitAndRepairsNoChecksum) {
  for (const bool has_valid_checksum : {false, true}) {
    for (size_t index = 0; index < 3; ++index) {
      for (size_t bit = 0; bit < (get_transport_start() + 24) * 8; ++bit) {
        Frames frames = make_segments(kProtocolTcp, {100, 100, 100});
        frames[index][bit / 8] ^= 1 << bit % 8;
        if (has_valid_checksum) {
          write_checksums(frames[index], false);
        }
        Frames actual;
        for (const ByteVector& packet : coalesce_frames(frames)) {
          std::ranges::copy(read_tap_packet(packet), std::back_inserter(actual));
        }
        ASSERT_EQ(actual, frames) << "frame " << index << ", bit " << bit;
      }
    }
  }
}

TEST_P(OffloadTest, VxlanInputWithUnfinishedOffloadsIsSegmented) {
  ByteVector syn = build_frame(make_spec(kProtocolTcp, 8).make_reply(kTcpSyn));
  syn[get_transport_start() + 12] = 0x70;
  std::ranges::copy(ByteVector{1, 1, 4, 2, 2, 4, 1460 >> 8, 1460 & 0xff}, syn.end() - 8);
  write_vxlan_frames({syn});
  EXPECT_EQ(read_vxlan_aggregate(encapsulate_frame(oversized), 0),
            make_segments(kProtocolTcp, {1000, 1000, 501}));
  EXPECT_EQ(read_vxlan_aggregate(
                encapsulate_frame(make_partial_frame(make_spec(kProtocolUdp, 1300))), 500),
            make_segments(kProtocolUdp, {500, 500, 300}));
}

TEST_P(OffloadTest, VxlanInputWithAWrongChecksumStaysWrong) {
  ByteVector frame = build_frame(make_spec(kProtocolTcp, 3000));
  frame.back() ^= 1;
  EXPECT_THAT(read_vxlan_aggregate(encapsulate_frame(frame), 0), ElementsAre(frame));
}

TEST_P(OffloadTest, AnOverstatedLengthDoesNotAbsorbTheNextDatagram) {
  ByteVector aggregate = encapsulate_frame(make_partial_frame(make_spec(kProtocolUdp, 300)));
  std::ranges::copy(encapsulate_frame({}), &aggregate[200]);
  const Frames frames = read_vxlan_aggregate(aggregate, 200);
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].size(), 192);
}

TEST_P(OffloadTest, ADatagramNeedsAWholeHeaderWithTheVniFlag) {
  for (ByteVector datagram : {ByteVector(7, 0x08), ByteVector(60, 0xf7)}) {
    MutableBytes remaining = datagram;
    EXPECT_FALSE(take_vxlan_packet(remaining, 0).has_value());
    EXPECT_TRUE(remaining.empty());
  }
}

TEST_P(OffloadTest, VxlanOutputHasOneDatagramPerFrame) {
  const Frames frames = make_segments(kProtocolUdp, {100, 100, 50});
  EXPECT_THAT(write_vxlan_frames(frames),
              ElementsAre(encapsulate_frame(frames[0]), encapsulate_frame(frames[1]),
                          encapsulate_frame(frames[2])));
}

TEST_P(OffloadTest, SegmentsFollowTheMssOptionAndTooBigErrors) {
  ByteVector syn = build_frame(make_spec(kProtocolTcp, 8).make_reply(kTcpSyn));
  syn[get_transport_start() + 12] = 0x70;
  std::ranges::copy(ByteVector{1, 1, 4, 2, 2, 4, 900 >> 8, 900 & 0xff}, syn.end() - 8);
  write_vxlan_frames({syn});
  EXPECT_EQ(read_vxlan_aggregate(encapsulate_frame(oversized), 0),
            make_segments(kProtocolTcp, {900, 900, 701}));

  const size_t header_size = get_transport_start() - 14;
  ByteVector error = build_frame(
      make_spec(GetParam() ? kProtocolIcmpv6 : kProtocolIcmp, header_size).make_reply());
  store_be16(&error[get_transport_start()], GetParam() ? 0x0200 : 0x0304);
  store_be32(&error[get_transport_start() + 4], header_size + 20 + 840);
  std::copy_n(&oversized[14], header_size, &error[get_transport_start() + 8]);
  write_vxlan_frames({error});
  EXPECT_EQ(read_vxlan_aggregate(encapsulate_frame(oversized), 0),
            make_segments(kProtocolTcp, {840, 840, 821}));
}

TEST_P(OffloadTest, ASynWithDataIsNotSplit) {
  const FrameSpec syn = make_spec(kProtocolTcp, 1300, kTcpSyn);
  EXPECT_THAT(read_vxlan_aggregate(encapsulate_frame(make_partial_frame(syn)), 0),
              ElementsAre(build_frame(syn)));
  EXPECT_EQ(codec.get_min_path_mtu(), 0);
}

TEST_P(OffloadTest, ASignedSegmentIsNotSplit) {
  ByteVector frame = build_frame(make_spec(kProtocolTcp, 1200));
  frame[get_transport_start() + 12] = 0xa0;
  std::ranges::copy(ByteVector{1, 1, 19, 18}, &frame[get_transport_start() + 20]);
  write_checksums(frame, true);
  const Frames frames = read_vxlan_aggregate(encapsulate_frame(frame), 0);
  write_checksums(frame, false);
  EXPECT_THAT(frames, ElementsAre(frame));
}

TEST_P(OffloadTest, TheChecksumOfASourceRoutedPacketIsCompleted) {
  const size_t address_size = GetParam() ? 16 : 4;
  // Moves the destination to a routing header or option, and sets another first hop.
  const auto add_route = [&](ByteVector frame) {
    ByteVector route =
        GetParam() ? ByteVector{kProtocolTcp, 2, 4, 1, 0, 0, 0, 0} : ByteVector{1, 131, 7, 4};
    append_bytes(route, Bytes(frame).first(get_transport_start()).last(address_size));
    frame[get_transport_start() - 1] ^= 0x40;
    frame.insert(frame.begin() + static_cast<ptrdiff_t>(get_transport_start()), route.begin(),
                 route.end());
    if (GetParam()) {
      store_be16(&frame[18], frame.size() - 54);
      frame[20] = kIpv6Routing;
    } else {
      frame[14] = 0x47;
      store_be16(&frame[16], frame.size() - 14);
      store_be16(&frame[24], 0);
      store_be16(&frame[24], compute_reference_checksum(Bytes(frame).subspan(14, 28)));
    }
    return frame;
  };
  const FrameSpec spec = make_spec(kProtocolTcp, 100);
  EXPECT_THAT(read_vxlan_aggregate(encapsulate_frame(add_route(make_partial_frame(spec))), 0),
              ElementsAre(add_route(build_frame(spec))));
}

}  // namespace
}  // namespace zinnia::offload_test
