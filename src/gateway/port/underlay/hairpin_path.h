#pragma once

#include "gateway/port/underlay/next_hop.h"
#include "io/file_descriptor.h"

namespace zinnia {

// The way to hand one router a UDP datagram that this machine would not route to it.
struct HairpinPath {
  auto operator<=>(const HairpinPath&) const = default;

  // Sends `payload` from `own_ip`, with the don't-fragment flag. `socket` is a packet socket of the
  // type SOCK_DGRAM. Never blocks.
  void send_datagram(const FileDescriptor& socket, uint16_t source_port, Address destination,
                     Bytes payload) const;

  int interface_index = 0;
  ByteVector link_address;
  uint32_t own_ip = 0;
  uint32_t mtu = 0;
};

// One for each resolved Ethernet router among the next hops towards `remote`. Blocks.
std::vector<HairpinPath> list_hairpin_paths(const NextHopState& next_hop, Address remote);

}  // namespace zinnia
