#pragma once

// What the controller reserves on a link between sites for a commitment, and what the switches
// therefore send regardless of congestion control.

#include <cstdint>

namespace zinnia {

// Of a link's stream. The margin is for headers and repairs.
constexpr uint64_t compute_reserved_link_bits_per_s(uint64_t committed_bits_per_s) {
  return committed_bits_per_s + committed_bits_per_s / 8;
}

// Of the log to each backup, to which a packet adds 64 bytes.
constexpr uint64_t compute_reserved_log_bits_per_s(uint64_t committed_packets_per_s) {
  return committed_packets_per_s * 64 * 8;
}

}  // namespace zinnia
