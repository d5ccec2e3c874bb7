#pragma once

#include <array>

#include "base/bytes.h"

namespace zinnia {

// The addresses of the packets that use an entry, which determine its bucket. An entry that needs
// only the inside address, as a subscriber's does, leaves the other zero.
struct EntryAddresses {
  // `outside` is empty, or as long as `inside`.
  EntryAddresses(Bytes inside, Bytes outside) : address_size(inside.size()) {
    std::ranges::copy(outside, std::ranges::copy(inside, bytes.begin()).out);
  }

  // As in the header of a packet from the inside.
  std::array<uint8_t, 32> bytes{};
  size_t address_size;
  // A static mapping of an earlier NAT may have them.
  uint16_t inside_port = 0;
  uint8_t protocol = 0;
};

}  // namespace zinnia
