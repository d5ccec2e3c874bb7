#include "packet/rewrite.h"

namespace zinnia {

using rewrite_internal::apply_difference;
using rewrite_internal::kIpv4ChecksumOffset;

void update_checksum(uint8_t* field, Bytes before, Bytes after) {
  uint64_t difference = 0;
  for (size_t offset = 0; offset < before.size(); offset += 2) {
    difference += (load<uint16_t>(&before[offset]) ^ 0xffffU) + load<uint16_t>(&after[offset]);
  }
  apply_difference(field, difference);
}

void recompute_transport_checksum(const PacketView& view) {
  uint8_t* field = &view.get_transport_bytes()[rewrite_internal::get_checksum_offset(view)];
  store<uint16_t>(field, 0);
  store(field, view.compute_transport_checksum());
  rewrite_internal::encode_zero_udp_checksum(view.get_protocol(), field);
}

void set_identification(const PacketView& view, uint16_t identification) {
  uint8_t* header = view.get_network_header();
  const uint16_t field = __builtin_bswap16(identification);
  apply_difference(header + kIpv4ChecksumOffset, rewrite_internal::replace_word(header + 4, field));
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
