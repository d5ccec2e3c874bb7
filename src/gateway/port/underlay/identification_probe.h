#pragma once

#include <optional>

namespace zinnia {

// Whether the kernel reserves an IPv4 identification for each datagram of a UDP_SEGMENT send. Some
// kernels reserve one for the whole send, so later sends repeat the others, and a receiver can join
// the fragments of different datagrams. Measures that on the loopback interface, and returns
// nullopt if it cannot.
std::optional<bool> probe_segment_identifications();

}  // namespace zinnia
