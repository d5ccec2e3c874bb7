#pragma once

#include <cstdint>
#include <vector>

#include "packet/packet_view.h"

namespace zinnia {

struct FragmentHeader {
  uint32_t identification = 0;
  // Of the fragment's data in the datagram, in bytes.
  uint32_t offset = 0;
  bool has_more_fragments = false;
};

// Requires view.is_fragment(). The fragment's data is view.get_transport_bytes().
FragmentHeader read_fragment_header(const PacketView& view);

// Returns the frame of the whole datagram that has the headers of the fragment `first` and the data
// `payload`, or an empty frame if it would exceed the range of the IP length field.
ByteVector make_whole_datagram(const PacketView& first, Bytes payload);

// If `fragment` has the ECN mark "congestion experienced", gives it to `whole`, its datagram,
// unless that is not ECN-capable (RFC 3168, section 5.3).
void copy_congestion_mark(const PacketView& fragment, const PacketView& whole);

// Appends to `frames` the fragments of `view`, a whole IP packet or an IPv4 fragment, each of at
// most `max_size` IP bytes if that leaves room for 8 bytes of data. `identification` applies to
// IPv6 only. Without `repeats_options`, only the first fragment has options or extension headers.
void split_datagram(const PacketView& view, size_t max_size, uint32_t identification,
                    std::vector<ByteVector>& frames, bool repeats_options = true);

}  // namespace zinnia
