#include "gateway/protocol/offload.h"

#include <array>

#include "gateway/protocol/records.h"
#include "packet/checksum.h"
#include "packet/ip_options.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

constexpr uint8_t kTcpCwr = 0x80;
constexpr size_t kUdpChecksumOffset = 6;
// Bounds the output for one packet. Linux's smallest MSS gives 64 KiB about 1,800 segments.
constexpr size_t kMaxSegmentedSize = 256 << 10;

size_t get_checksum_offset(const PacketView& view) {
  return view.get_protocol() == kProtocolTcp ? kTcpChecksumOffset : kUdpChecksumOffset;
}

// Sets a big-endian field that the checksum at `checksum` covers.
void replace_be16(uint8_t* field, uint16_t value, uint8_t* checksum) {
  const auto before = load<uint16_t>(field);
  store_be16(field, value);
  update_checksum(checksum, view_object(before), {field, 2});
}

// The address that the transport's pseudo-header has (RFC 8200, section 8.1).
Bytes find_final_destination(const PacketView& view) {
  Bytes destination(view.get_destination_address(), view.get_address_size());
  if (!view.is_source_routed()) {
    return destination;
  }
  const MutableBytes headers(view.get_network_header(), view.get_transport_bytes().data());
  if (view.get_network_protocol() == NetworkProtocol::kIpv4) {
    visit_options(headers.subspan(kIpv4HeaderSize), [&](Bytes option) {
      // A pointer beyond the option's end marks a completed route.
      if (is_source_route_option(option) && option.size() >= 7 && option[2] <= option.size()) {
        destination = option.last(4);
      }
    });
    return destination;
  }
  constexpr uint8_t kSegmentRouting = 4;
  uint8_t type = headers[6];
  for (Bytes rest = headers.subspan(kIpv6HeaderSize); !rest.empty();) {
    const Bytes header = rest.first(type == kIpv6Fragment ? 8 : 8 + rest[1] * 8);
    if (type == kIpv6Routing && header[3] != 0 && header.size() >= 24) {
      destination = header[2] == kSegmentRouting ? header.subspan(8, 16) : header.last(16);
    }
    type = header[0];
    rest = rest.subspan(header.size());
  }
  return destination;
}

}  // namespace

size_t get_transport_offset(const PacketView& view) {
  return view.get_transport_bytes().data() - view.get_frame().data();
}

size_t get_payload_offset(const PacketView& view) {
  const bool is_tcp = view.get_protocol() == kProtocolTcp;
  return get_transport_offset(view) + (is_tcp ? (view.get_transport_bytes()[12] >> 4) * 4 : 8);
}

uint16_t compute_partial_checksum(const PacketView& view, size_t transport_size) {
  Checksum checksum;
  checksum.add_bytes({view.get_source_address(), view.get_address_size()});
  checksum.add_bytes(find_final_destination(view));
  checksum.add_be16(view.get_protocol());
  checksum.add_be16(transport_size);
  return ~checksum.get_result();
}

bool has_partial_checksum(const PacketView& view) {
  const Bytes transport = view.get_transport_bytes();
  return view.has_ports() && load<uint16_t>(&transport[get_checksum_offset(view)]) ==
                                 compute_partial_checksum(view, transport.size());
}

void complete_checksum(MutableBytes covered, size_t offset) {
  Checksum checksum;
  checksum.add_bytes(covered);
  const uint16_t result = checksum.get_result();
  // Zero in the field of UDP would mean "no checksum". TCP must not send 0xffff (RFC 1624).
  store<uint16_t>(&covered[offset], result == 0 && offset != kTcpChecksumOffset ? 0xffff : result);
}

void set_ip_packet_size(uint8_t* header, size_t size) {
  if (header[0] >> 4 == 4) {
    replace_be16(header + 2, size, header + 10);
  } else {
    store_be16(header + 4, size - 40);
  }
}

bool append_segments(const PacketView& view, size_t segment_size, ByteVector& records) {
  const size_t network_offset = view.get_network_header() - view.get_frame().data();
  const size_t transport_offset = get_transport_offset(view);
  const size_t checksum_offset = get_checksum_offset(view);
  const Bytes transport = view.get_transport_bytes();
  const Bytes headers = view.get_frame().first(get_payload_offset(view));
  const Bytes payload = transport.subspan(headers.size() - transport_offset);
  if (segment_size == 0 ||
      payload.size() / segment_size * (headers.size() + segment_size) > kMaxSegmentedSize) {
    return false;
  }
  size_t offset = 0;
  uint16_t index = 0;
  do {
    const Bytes part = payload.subspan(offset, std::min(segment_size, payload.size() - offset));
    const MutableBytes frame = append_record(records, headers, part);
    uint8_t* network = &frame[network_offset];
    set_ip_packet_size(network, frame.size() - network_offset);
    if (view.get_network_protocol() == NetworkProtocol::kIpv4) {
      replace_be16(network + 4, load_be16(network + 4) + index, network + 10);
    }
    const MutableBytes segment = frame.subspan(transport_offset);
    if (view.get_protocol() == kProtocolTcp) {
      store_be32(&segment[4], load_be32(&segment[4]) + offset);
      segment[13] &= ~((offset > 0 ? kTcpCwr : 0) |
                       (offset + part.size() < payload.size() ? kTcpFin | kTcpPush : 0));
    } else {
      store_be16(&segment[4], segment.size());
    }
    // The sender's sum is adjusted rather than recomputed, because behind an IPv6 routing header
    // it covers another destination address.
    Checksum partial;
    partial.add_bytes(transport.subspan(checksum_offset, 2));
    partial.add_be16(~transport.size());
    partial.add_be16(segment.size());
    store<uint16_t>(&segment[checksum_offset], ~partial.get_result());
    complete_checksum(segment, checksum_offset);
    offset += part.size();
    ++index;
  } while (offset < payload.size());
  return true;
}

std::optional<proto::DropReason> append_tap_packet(MutableBytes packet, ByteVector& records) {
  if (packet.size() < sizeof(VirtioHeader)) {
    return proto::DROP_REASON_MALFORMED;
  }
  const auto header = load<VirtioHeader>(packet.data());
  const MutableBytes frame = packet.subspan(sizeof(VirtioHeader));
  const bool is_partial = (header.flags & VirtioHeader::kNeedsChecksum) != 0;
  if (header.gso_type == 0) {
    if (is_partial && size_t{header.checksum_start} + header.checksum_offset + 2 > frame.size()) {
      return proto::DROP_REASON_MALFORMED;
    }
    if (is_partial) {
      complete_checksum(frame.subspan(header.checksum_start), header.checksum_offset);
    }
    append_record(records, frame);
    return std::nullopt;
  }
  const uint8_t type = header.gso_type & ~VirtioHeader::kGsoEcn;
  PacketView view;
  if ((type != VirtioHeader::kGsoTcpIpv4 && type != VirtioHeader::kGsoTcpIpv6) || !is_partial ||
      view.parse_frame(frame) != ParseResult::kOk || !view.has_ports() ||
      view.get_protocol() != kProtocolTcp || !append_segments(view, header.segment_size, records)) {
    return proto::DROP_REASON_MALFORMED;
  }
  return std::nullopt;
}

}  // namespace zinnia
