#include "gateway/protocol/tcp_coalescer.h"

#include <algorithm>

#include "gateway/protocol/offload.h"
#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

constexpr size_t kMaxMergedFrameSize = 65535;
constexpr size_t kMaxMergedFrameCount = 64;
// Linux raises a smaller segment size to this one.
constexpr size_t kMinMergedPayloadSize = 8;
// Linux knows no such VLAN tag, and drops an aggregate that it cannot split.
constexpr uint16_t kLegacyVlanType = 0x9100;
constexpr size_t kEtherTypeOffset = 12;

// Succeeds for a TCP segment with payload, no padding, no IP options and no flag but ACK and PSH.
bool parse_data_segment(Bytes frame, PacketView& view) {
  // PacketView does not write to the frame.
  if (view.parse_frame({const_cast<uint8_t*>(frame.data()), frame.size()}) != ParseResult::kOk ||
      !view.has_ports() || view.get_protocol() != kProtocolTcp) {
    return false;
  }
  const Bytes transport = view.get_transport_bytes();
  return (view.get_tcp_flags() & ~kTcpPush) == kTcpAck && get_payload_offset(view) < frame.size() &&
         get_transport_offset(view) + transport.size() == frame.size() &&
         transport.data() == view.get_destination_address() + view.get_address_size();
}

// Whether `next` is what segmentation would make of `first` at position `index`, after
// `payload_size` bytes.
bool is_continuation(const PacketView& first, const PacketView& next, size_t index,
                     size_t payload_size) {
  const uint8_t* left = first.get_frame().data();
  const uint8_t* right = next.get_frame().data();
  const auto is_equal = [&](size_t begin, size_t end) {
    return std::equal(left + begin, left + end, right + begin);
  };
  const size_t network = first.get_network_header() - left;
  const size_t transport = get_transport_offset(first);
  const size_t payload = get_payload_offset(first);
  if (next.get_frame().size() > first.get_frame().size() || get_payload_offset(next) != payload) {
    return false;
  }
  const bool has_same_network_header =
      first.get_network_protocol() == NetworkProtocol::kIpv4
          ? is_equal(0, network + 2) && is_equal(network + 6, network + 10) &&
                is_equal(network + 12, transport) &&
                load_be16(right + network + 4) ==
                    static_cast<uint16_t>(load_be16(left + network + 4) + index)
          : is_equal(0, network + 4) && is_equal(network + 6, transport);
  return has_same_network_header && is_equal(transport, transport + 4) &&
         load_be32(right + transport + 4) ==
             static_cast<uint32_t>(load_be32(left + transport + 4) + payload_size) &&
         is_equal(transport + 8, transport + 13) && is_equal(transport + 14, transport + 16) &&
         is_equal(transport + 18, payload);
}

}  // namespace

TcpCoalescer::Packet TcpCoalescer::take_packet(Bytes& records) {
  const Bytes frame = take_record(records);
  headers_.assign(sizeof(VirtioHeader), 0);
  pieces_ = {headers_, frame};
  PacketView first;
  if (records.empty() || !parse_data_segment(frame, first) ||
      load_be16(&frame[kEtherTypeOffset]) == kLegacyVlanType ||
      frame.size() - get_payload_offset(first) < kMinMergedPayloadSize) {
    return {pieces_, 1};
  }
  const size_t payload_offset = get_payload_offset(first);
  size_t size = frame.size();
  size_t count = 1;
  PacketView last = first;
  while (!records.empty() && count < kMaxMergedFrameCount && last.get_tcp_flags() == kTcpAck &&
         last.get_frame().size() == frame.size()) {
    Bytes remaining = records;
    PacketView next;
    if (!parse_data_segment(take_record(remaining), next) ||
        !is_continuation(first, next, count, size - payload_offset) ||
        size + next.get_frame().size() - payload_offset > kMaxMergedFrameSize ||
        (count == 1 && !first.has_valid_transport_checksum()) ||
        !next.has_valid_transport_checksum()) {
      break;
    }
    pieces_.emplace_back(next.get_frame().subspan(payload_offset));
    size += pieces_.back().size();
    records = remaining;
    last = next;
    ++count;
  }
  if (count == 1) {
    return {pieces_, 1};
  }
  const size_t network_offset = first.get_network_header() - frame.data();
  const size_t transport_offset = get_transport_offset(first);
  const bool is_ipv4 = first.get_network_protocol() == NetworkProtocol::kIpv4;
  store(headers_.data(),
        VirtioHeader{.flags = VirtioHeader::kNeedsChecksum,
                     .gso_type = is_ipv4 ? VirtioHeader::kGsoTcpIpv4 : VirtioHeader::kGsoTcpIpv6,
                     .header_size = static_cast<uint16_t>(payload_offset),
                     .segment_size = static_cast<uint16_t>(frame.size() - payload_offset),
                     .checksum_start = static_cast<uint16_t>(transport_offset),
                     .checksum_offset = kTcpChecksumOffset});
  append_bytes(headers_, frame.first(payload_offset));
  uint8_t* merged = &headers_[sizeof(VirtioHeader)];
  set_ip_packet_size(merged + network_offset, size - network_offset);
  merged[transport_offset + 13] = last.get_tcp_flags();
  store(merged + transport_offset + kTcpChecksumOffset,
        compute_partial_checksum(first, size - transport_offset));
  pieces_[0] = headers_;
  pieces_[1] = frame.subspan(payload_offset);
  return {pieces_, count};
}

}  // namespace zinnia
