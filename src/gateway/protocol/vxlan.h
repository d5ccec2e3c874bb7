#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/saved_state.h"
#include "gateway/protocol/flow_classifier.h"
#include "packet/packet_view.h"
#include "zinnia/function.pb.h"

namespace zinnia {
namespace proto {
class SavedPort;
}  // namespace proto

inline constexpr size_t kVxlanHeaderSize = 8;
// The outer IPv4, UDP and VXLAN headers.
inline constexpr size_t kVxlanOverhead = 28 + kVxlanHeaderSize;

inline uint32_t get_vni(Bytes header) { return load_be32(&header[4]) >> 8; }

struct VxlanPacket {
  uint32_t vni = 0;
  MutableBytes frame;
  // Non-zero if `frame` is a UDP packet that the sender left to be segmented to this size.
  size_t udp_segment_size = 0;
  // Of the outer IP header.
  uint8_t traffic_class = 0;
};

// Removes the first packet from `aggregate`, which one read returned along with `segment_size`.
// Returns nothing if that packet has no valid VXLAN header. Only a read with UDP_GRO has further
// packets, and a tenant may have written their headers.
std::optional<VxlanPacket> take_vxlan_packet(MutableBytes& aggregate, size_t segment_size);

inline constexpr size_t kVxlanSourcePortCount = 8;

// What a frame decides about its outer headers.
struct OuterFields {
  size_t get_source_port_index() const { return uint64_t{flow_hash} * kVxlanSourcePortCount >> 32; }

  // Of the two IP addresses, and for TCP of the ports, which a later fragment takes from the first.
  uint32_t flow_hash = 0;
  uint8_t traffic_class = 0;
  // A TCP fragment whose first fragment is unknown. It may belong to any connection of its hosts.
  bool has_unknown_flow = false;
};

// Translates between the frames of a virtual link and the packets of one VNI.
//
// A kernel VXLAN device on the same machine hands over packets with its offloads unfinished, and a
// UDP socket does not say so. A partial checksum is recognized by its value. The segment size of an
// oversized TCP packet is lost, so it is derived from what the sender has been told.
class VxlanCodec {
 public:
  VxlanCodec(uint32_t vni, uint16_t mtu);

  // An MSS option at or above the former MTU has left no entry, so that MTU still limits every
  // connection but those that begin later.
  void set_mtu(uint16_t mtu);

  // Appends the frames of `packet`, or returns why it is dropped.
  std::optional<proto::DropReason> append_frames(const VxlanPacket& packet, ByteVector& records);

  // Learns from an egress frame. Its ECN field is copied (RFC 6040), and so is its DSCP, unless
  // `fixed_dscp` is present.
  OuterFields inspect_frame(Bytes frame, std::optional<uint8_t> fixed_dscp = std::nullopt);
  void append_datagram(Bytes frame, ByteVector& datagrams) const;

  // For a restart in place, a move or a takeover.
  void save_state(proto::SavedAttachment& saved) const;
  // For a restart in place, whose restore_state() then still recognizes the connections that are
  // older than the port.
  void save_used_slots(proto::SavedPort& saved) const;
  void restore_state(const proto::SavedAttachment& saved);
  // The least size that applies to any peer, or zero if that is the configured MTU.
  uint32_t get_min_path_mtu() const;
  // Counts the changes of what save_state() writes.
  uint32_t get_state_version() const { return state_version_; }

 private:
  static constexpr size_t kPeerCount = 1024;
  static constexpr size_t kConnectionCount = 4096;

  // The IP packet size that the MSS option of a connection's peer allows.
  struct Connection {
    uint32_t hash = 0;
    uint16_t mtu = 0;
  };

  static size_t get_peer_index(Bytes address);
  // For the tenant's TCP segment `view`.
  size_t find_segment_mtu(const PacketView& view);
  Connection& find_connection_slot(uint32_t hash);
  void learn_path_mtu(const PacketView& view);
  void lower_entry(uint16_t& entry, size_t mtu);

  uint32_t vni_;
  uint16_t mtu_;
  // Applies to every peer. See SavedAttachment::min_path_mtu.
  uint16_t path_mtu_limit_ = mtu_;
  // By a hash of the peer's address: the least size that an MSS option or an ICMP error has
  // allowed, and from kPeerCount on the same for the ICMP errors alone. Entries only fall, since
  // segments that are too small merely cost throughput.
  std::array<uint16_t, 2 * kPeerCount> path_mtus_{};
  // By their hash, those whose SYN has last passed. The MSS options of other connections do not
  // apply to them. Empty until the first use.
  std::vector<Connection> connections_;
  FlowClassifier classifier_;
  // restore_state() has provided the entries for the SYNs that passed another codec.
  bool has_restored_state_ = false;
  uint16_t min_learned_mtu_ = mtu_;
  uint32_t state_version_ = 0;
};

}  // namespace zinnia
