// What TAP, VXLAN and routed attachments parse. The low two bits of a control byte select the
// parser, and the others are a segment size or a delay.
#include "fuzz/pipelines.h"
#include "gateway/protocol/offload.h"
#include "gateway/protocol/records.h"
#include "gateway/protocol/routed_interface.h"
#include "gateway/protocol/tcp_coalescer.h"
#include "gateway/protocol/vxlan.h"
#include "packet/rewrite.h"

namespace zinnia::fuzz {
namespace {

// Far below the smallest valid setting, so that short inputs exceed it.
constexpr uint32_t kMtu = 68;

enum Parser : uint8_t { kTap, kVxlan, kRoutedIngress, kEgress };

void check_records(Bytes records) {
  while (!records.empty()) {
    check_invariant(records.size() >= kRecordHeaderSize &&
                        load_be32(records.data()) <= records.size() - kRecordHeaderSize,
                    "the output consists of whole records");
    take_record(records);
  }
}

void check_mtu(Bytes records) {
  while (!records.empty()) {
    const Bytes record = take_record(records);
    ByteVector frame(record.begin(), record.end());
    PacketView view;
    check_invariant(view.parse_frame(frame) != ParseResult::kOk || get_ip_packet_size(view) <= kMtu,
                    "a routed packet fits the MTU");
  }
}

void run_egress(ByteVector records, VxlanCodec& codec, RoutedInterface& interface, Time now) {
  TcpCoalescer coalescer;
  ByteVector segmented;
  for (Bytes rest = records; !rest.empty();) {
    ByteVector packet;
    for (const Bytes piece : coalescer.take_packet(rest).pieces) {
      append_bytes(packet, piece);
    }
    append_tap_packet(packet, segmented);
  }
  check_invariant(segmented == records, "coalesced packets segment into their frames");
  for (Bytes rest = records; !rest.empty();) {
    codec.inspect_frame(take_record(rest));
  }
  const Bytes routed = interface.route_egress(records, now);
  check_records(routed);
  check_mtu(routed);
  for (ByteVector& error : interface.take_errors()) {
    check_invariant(PacketView().parse_frame(error) == ParseResult::kOk, "an error is well-formed");
  }
}

void run_input(Bytes input) {
  static const RoutingConfig config = parse_routing_config(parse_text<proto::AttachmentSpec>(R"(
          addresses: ["192.0.2.1/24", "10.0.0.254/24", "2001:db8::1/64", "fd00::fe/64"]
          next_hops: "10.0.0.1" proxy_prefixes: "198.51.100.0/24"
          mac_address: "02:02:02:02:02:02")"),
                                                           1)
                                          .value();
  DropCounters drops;
  RoutingConfig small_config = config;
  small_config.mtu = kMtu;
  RoutedInterface interface(small_config, drops);
  VxlanCodec codec(1, 1450);
  ByteVector ingress;
  ByteVector egress;
  Time now{};
  for (Step& step : parse_steps(input)) {
    const int parser = step.control % 4;
    if (parser == kTap) {
      append_tap_packet(step.bytes, ingress);
    } else if (parser == kVxlan) {
      const size_t segment_size = step.control < 4 ? step.bytes.size() : step.control;
      for (MutableBytes rest = step.bytes; !rest.empty();) {
        if (const std::optional<VxlanPacket> packet = take_vxlan_packet(rest, segment_size)) {
          codec.append_frames(*packet, ingress);
        }
      }
    } else if (step.bytes.size() >= kMinPacketSize && step.bytes.size() <= kMaxPacketSize) {
      repair_checksums(step.bytes);
      if (parser == kRoutedIngress) {
        now += 100ms * (step.control / 4);
        interface.run_timers(now);
        interface.filter_ingress(step.bytes, now);
      } else {
        append_record(egress, step.bytes);
      }
    }
  }
  run_egress(egress, codec, interface, now);
  interface.run_timers(now + 1s);
  check_records(ingress);
  check_records(interface.get_output());
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds;
  for (const ByteVector& conversation : get_conversations()) {
    ByteVector& input = seeds.emplace_back();
    const std::vector<Step> steps = parse_steps(conversation);
    for (const size_t index : {0, 2, 4}) {
      const ByteVector& frame = steps[index].bytes;
      const bool is_ipv6 = frame[12] == 0x86;
      ByteVector tap;
      append_object(
          tap, VirtioHeader{VirtioHeader::kNeedsChecksum,
                            is_ipv6 ? VirtioHeader::kGsoTcpIpv6 : VirtioHeader::kGsoTcpIpv4, 0, 8,
                            static_cast<uint16_t>(is_ipv6 ? 62 : 34), kTcpChecksumOffset});
      append_bytes(tap, frame);
      ByteVector vxlan = {8, 0, 0, 0, 0, 0, 1, 0};
      append_bytes(vxlan, frame);
      append_step(input, kTap, tap);
      append_step(input, kVxlan, vxlan);
      append_step(input, kRoutedIngress, frame);
      append_step(input, kEgress, frame);
    }
    // An ICMP error and a fragment that exceed kMtu or come close to it.
    append_step(input, kEgress, steps[5].bytes);
    append_step(input, kEgress, steps[6].bytes);
    // The segments of a TAP packet are what the coalescer merges.
    ByteVector segments;
    ByteVector tap = parse_steps(input)[4].bytes;
    append_tap_packet(tap, segments);
    for (Bytes rest = segments; !rest.empty();) {
      append_step(input, kEgress, take_record(rest));
    }
  }
  // These teach the interface its neighbors, without which it only queues packets.
  ByteVector announcements;
  const absl::uint128 ipv6_network = absl::uint128(0xfd00) << 112;
  for (const HostAddress host :
       {HostAddress{0x0a000001, false}, HostAddress{ipv6_network + 1, true}}) {
    for (const bool is_request : {false, true}) {
      const NeighborMessage message{
          is_request, host, {2, 0, 0, 0, 0, 1}, {host.value + 253, host.is_ipv6}};
      append_step(announcements, kRoutedIngress, make_neighbor_frame(message, kBroadcastAddress));
    }
  }
  for (ByteVector& seed : seeds) {
    append_bytes(seed, announcements);
  }
  return seeds;
}

}  // namespace

const FuzzTarget kAttachmentsTarget = {"attachments", run_input, make_seeds, 5000};

}  // namespace zinnia::fuzz
