#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "packet/packet_view.h"

namespace zinnia {

struct FlowQueueKey {
  // Of a fragment whose ports are unknown. It may belong to any flow of its `host_hash`.
  static constexpr uint32_t kUnknownFlow = 0;

  auto operator<=>(const FlowQueueKey&) const = default;
  FlowQueueKey get_unknown_key() const { return {host_hash, kUnknownFlow}; }

  // Of the VLAN ID and the two IP addresses. Without IP, the EtherType and MAC addresses count.
  uint32_t host_hash = 0;
  // Of `host_hash`, the protocol and the ports.
  uint32_t flow_hash = kUnknownFlow;
};

// Finds the flow of each frame of a sequence. A later fragment has that of its first fragment.
class FlowClassifier {
 public:
  FlowQueueKey classify_frame(Bytes frame);
  // `view` is an IP packet.
  FlowQueueKey classify_packet(const PacketView& view);
  // Call if frames may pass unclassified. An identification could repeat unnoticed.
  void forget_datagrams() { ++generation_; }

 private:
  struct Datagram {
    uint64_t generation = 0;
    uint32_t identification = 0;
    uint8_t protocol = 0;
    FlowQueueKey key;
  };

  // By a hash of the addresses and the identification. Empty until the first fragment.
  std::vector<Datagram> datagrams_;
  uint64_t generation_ = 1;
};

}  // namespace zinnia
