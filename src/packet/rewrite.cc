#include "packet/rewrite.h"

#include <algorithm>
#include <functional>

#include "packet/checksum.h"

namespace zinnia {
namespace {

constexpr size_t kIpv4ChecksumOffset = 10;

size_t get_checksum_offset(const PacketView& view) {
  // TCP has it at 16, UDP at 6 and ICMP at 2.
  return view.has_ports() ? 6 + (view.get_tcp_mask() & 10) : 2;
}

// A difference is the one's complement sum of the new bytes minus the old, not yet folded.
void apply_difference(uint8_t* field, uint64_t difference) {
  store(field, Checksum((load<uint16_t>(field) ^ 0xffffU) + difference).get_result());
}

// Stores `value` at `target`, and returns the difference for the checksums that cover it.
template <typename Word>
uint64_t replace_word(uint8_t* target, Word value) {
  const auto complement = static_cast<Word>(~load<Word>(target));
  store(target, value);
  return uint64_t{complement} + value;
}

// A UDP checksum field of zero means that there is no checksum (RFC 768). One comparison, because a
// separate one for the protocol would be mispredicted.
bool is_absent_udp_checksum(uint8_t protocol, const uint8_t* field) {
  return (load<uint16_t>(field) + (uint32_t{protocol} << 16)) == uint32_t{kProtocolUdp} << 16;
}

void encode_zero_udp_checksum(uint8_t protocol, uint8_t* field) {
  if (is_absent_udp_checksum(protocol, field)) {
    store<uint16_t>(field, 0xffff);
  }
}

}  // namespace

void update_checksum(uint8_t* field, Bytes before, Bytes after) {
  uint64_t difference = 0;
  for (size_t offset = 0; offset < before.size(); offset += 2) {
    difference += (load<uint16_t>(&before[offset]) ^ 0xffffU) + load<uint16_t>(&after[offset]);
  }
  apply_difference(field, difference);
}

[[gnu::flatten]] void rewrite_endpoint(const PacketView& view, PacketEnd end, Bytes address,
                                       uint16_t port) {
  const bool is_ipv4 = address.size() == 4;
  const bool is_source = end == PacketEnd::kSource;
  uint8_t* network = view.get_network_header();
  const MutableBytes transport = view.get_transport_bytes();
  uint64_t difference = 0;
  if (is_ipv4) {
    difference = replace_word(network + (is_source ? 12 : 16), load<uint32_t>(address.data()));
    apply_difference(network + kIpv4ChecksumOffset, difference);
  } else {
    for (size_t offset = 0; offset < 16; offset += 4) {
      difference +=
          replace_word(network + (is_source ? 8 : 24) + offset, load<uint32_t>(&address[offset]));
    }
  }

  if (view.has_ports()) [[likely]] {
    difference += replace_word(&transport[is_source ? 0 : 2], __builtin_bswap16(port));
  } else if (view.is_icmp()) {
    // The checksum of ICMP, unlike that of ICMPv6, does not cover the addresses.
    difference = is_ipv4 ? 0 : difference;
    const uint8_t type = transport[0];
    if (is_ipv4 ? (type == 0 || type == 8) : (type == 128 || type == 129)) {
      difference += replace_word(&transport[4], __builtin_bswap16(port));
    }
  } else {
    return;
  }

  const size_t offset = get_checksum_offset(view);
  const uint8_t protocol = view.get_protocol();
  if (offset + 2 > transport.size() || is_absent_udp_checksum(protocol, &transport[offset])) {
    return;
  }
  apply_difference(&transport[offset], difference);
  encode_zero_udp_checksum(protocol, &transport[offset]);
  // Only ICMP has no pseudo-header, so only its data can be all zeros. An incremental update then
  // yields the checksum 0, which is invalid for that data alone.
  if (protocol == kProtocolIcmp && std::ranges::all_of(transport, std::logical_not()))
      [[unlikely]] {
    store<uint16_t>(&transport[offset], 0xffff);
  }
}

void recompute_transport_checksum(const PacketView& view) {
  uint8_t* field = &view.get_transport_bytes()[get_checksum_offset(view)];
  store<uint16_t>(field, 0);
  store(field, view.compute_transport_checksum());
  encode_zero_udp_checksum(view.get_protocol(), field);
}

void set_identification(const PacketView& view, uint16_t identification) {
  uint8_t* header = view.get_network_header();
  const uint16_t field = __builtin_bswap16(identification);
  apply_difference(header + kIpv4ChecksumOffset, replace_word(header + 4, field));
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
