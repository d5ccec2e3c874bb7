#include "packet/rewrite.h"

#include <cstring>

namespace zinnia {
namespace {

constexpr size_t kIpv4ChecksumOffset = 10;
constexpr size_t kMinTransportSize = 8;

size_t get_checksum_offset(uint8_t protocol) {
  if (protocol == kProtocolTcp) {
    return 16;
  }
  return protocol == kProtocolUdp ? 6 : 2;
}

// The one's complement sum of `after` minus `before`, not yet folded to 16 bits.
uint32_t compute_difference(Bytes before, Bytes after) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < before.size(); offset += 2) {
    sum += (load<uint16_t>(&before[offset]) ^ 0xffffU) + load<uint16_t>(&after[offset]);
  }
  return sum;
}

void apply_difference(uint8_t* field, uint32_t difference) {
  uint32_t sum = (load<uint16_t>(field) ^ 0xffffU) + difference;
  sum = (sum >> 16) + (sum & 0xffff);
  store(field, static_cast<uint16_t>(~(sum + (sum >> 16))));
}

// Stores `value` at `target`, and returns the difference for the checksums that cover it.
template <size_t kSize>
uint32_t replace_bytes(uint8_t* target, const uint8_t* value) {
  const uint32_t difference = compute_difference({target, kSize}, {value, kSize});
  std::memmove(target, value, kSize);
  return difference;
}

// A UDP checksum field of zero means that there is no checksum (RFC 768).
void encode_zero_udp_checksum(uint8_t* field) {
  if (load<uint16_t>(field) == 0) {
    store<uint16_t>(field, 0xffff);
  }
}

}  // namespace

void update_checksum(uint8_t* field, Bytes before, Bytes after) {
  apply_difference(field, compute_difference(before, after));
}

void rewrite_endpoint(const HeaderPointers& headers, PacketEnd end, Bytes address, uint16_t port) {
  const bool is_ipv4 = address.size() == 4;
  const bool is_source = end == PacketEnd::kSource;
  uint8_t* network = headers.network_header;
  uint32_t difference = 0;
  if (is_ipv4) {
    difference = replace_bytes<4>(network + (is_source ? 12 : 16), address.data());
    apply_difference(network + kIpv4ChecksumOffset, difference);
  } else {
    difference = replace_bytes<16>(network + (is_source ? 8 : 24), address.data());
  }
  if (headers.transport.size() < kMinTransportSize) {
    return;
  }

  uint8_t* transport = headers.transport.data();
  const uint16_t network_order_port = __builtin_bswap16(port);
  const uint8_t* port_bytes = view_object(network_order_port).data();
  if (headers.protocol == kProtocolTcp || headers.protocol == kProtocolUdp) {
    difference += replace_bytes<2>(transport + (is_source ? 0 : 2), port_bytes);
  } else if (headers.protocol == (is_ipv4 ? kProtocolIcmp : kProtocolIcmpv6)) {
    // The checksum of ICMP, unlike that of ICMPv6, does not cover the addresses.
    difference = is_ipv4 ? 0 : difference;
    const uint8_t type = transport[0];
    if (is_ipv4 ? (type == 0 || type == 8) : (type == 128 || type == 129)) {
      difference += replace_bytes<2>(transport + 4, port_bytes);
    }
  } else {
    return;
  }

  const size_t offset = get_checksum_offset(headers.protocol);
  if (offset + 2 > headers.transport.size()) {
    return;
  }
  if (headers.protocol != kProtocolUdp) {
    apply_difference(transport + offset, difference);
  } else if (load<uint16_t>(transport + offset) != 0) {
    apply_difference(transport + offset, difference);
    encode_zero_udp_checksum(transport + offset);
  }
}

void recompute_transport_checksum(const PacketView& view) {
  uint8_t* field = &view.get_transport_bytes()[get_checksum_offset(view.get_protocol())];
  store<uint16_t>(field, 0);
  store(field, view.compute_transport_checksum());
  if (view.get_protocol() == kProtocolUdp) {
    encode_zero_udp_checksum(field);
  }
}

void set_identification(const PacketView& view, uint16_t identification) {
  uint8_t* header = view.get_network_header();
  const uint16_t field = __builtin_bswap16(identification);
  apply_difference(header + kIpv4ChecksumOffset,
                   replace_bytes<2>(header + 4, view_object(field).data()));
}

void decrement_hop_limit(const PacketView& view) {
  uint8_t* header = view.get_network_header();
  if (view.get_address_size() == 4) {
    --header[8];
    // The TTL is the low byte of its word in memory order, so the word falls by 1.
    apply_difference(header + kIpv4ChecksumOffset, 0xfffe);
  } else {
    --header[7];
  }
}

}  // namespace zinnia
