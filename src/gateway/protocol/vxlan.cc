#include "gateway/protocol/vxlan.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "gateway/protocol/offload.h"
#include "gateway/protocol/records.h"
#include "packet/address_hash.h"
#include "packet/checksum.h"
#include "packet/ip_options.h"
#include "packet/traffic_class.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

constexpr uint8_t kVniFlag = 0x08;
constexpr size_t kMinPathMtu = 296;
// The packet sizes for a peer whose MSS option is unknown (RFC 9293, section 3.7.1).
constexpr size_t kDefaultIpv4PathMtu = 576;
constexpr size_t kDefaultIpv6PathMtu = 1280;
constexpr uint8_t kTcpMssOption = 2;
constexpr uint8_t kTcpMd5Option = 19;
constexpr uint8_t kTcpAuthenticationOption = 29;
constexpr uint8_t kEcnCapable1 = 1;
constexpr uint8_t kEcnCapable0 = 2;
// CS6 and above are for the underlay's routing protocols (RFC 4594).
constexpr uint8_t kMinNetworkControlDscp = 48;

void lower_path_mtu(uint16_t& entry, size_t mtu) {
  entry = std::min<size_t>(entry, std::max(mtu, kMinPathMtu));
}

// Whether `aggregate` is one packet with an unsegmented UDP packet inside.
bool is_unsegmented_udp(MutableBytes aggregate, size_t segment_size) {
  PacketView view;
  if (view.parse_frame(aggregate.subspan(kVxlanHeaderSize)) != ParseResult::kOk ||
      view.get_protocol() != kProtocolUdp || !has_partial_checksum(view) ||
      kVxlanHeaderSize + get_transport_offset(view) + view.get_transport_bytes().size() !=
          aggregate.size()) {
    return false;
  }
  // A frame that overstates its length must not absorb the following datagrams, which may belong
  // to another VNI.
  const Bytes next = aggregate.subspan(segment_size);
  return next.size() < kVxlanHeaderSize || load_be32(next.data()) != kVniFlag << 24 || next[7] != 0;
}

// Returns the value of the option `kind` of the TCP segment `view`, or nothing.
Bytes find_tcp_option(const PacketView& view, uint8_t kind) {
  const size_t start = get_transport_offset(view) + 20;
  Bytes value;
  visit_options(view.get_frame().subspan(start, get_payload_offset(view) - start),
                [&](Bytes option) { value = option[0] == kind ? option.subspan(2) : value; });
  return value;
}

// Returns zero if the TCP segment `view` has no MSS option.
size_t find_mss_option(const PacketView& view) {
  const Bytes value = find_tcp_option(view, kTcpMssOption);
  return value.size() == 2 ? load_be16(value.data()) : 0;
}

// A signature covers its whole segment, so no sender leaves the segmentation to an offload.
bool is_signed(const PacketView& view) {
  return !find_tcp_option(view, kTcpMd5Option).empty() ||
         !find_tcp_option(view, kTcpAuthenticationOption).empty();
}

// RFC 6040, section 4.2. Returns false if the packet must be dropped.
bool merge_outer_ecn(const PacketView& view, uint8_t outer_ecn) {
  if (outer_ecn == 0 || view.get_network_protocol() == NetworkProtocol::kOther) {
    return true;
  }
  const uint8_t traffic_class = get_traffic_class(view);
  const uint8_t inner_ecn = traffic_class & kEcnMask;
  if (inner_ecn == 0) {
    return outer_ecn != kEcnCongestionExperienced;
  }
  if (outer_ecn == kEcnCongestionExperienced ||
      (outer_ecn == kEcnCapable1 && inner_ecn == kEcnCapable0)) {
    set_traffic_class(view, traffic_class - inner_ecn + outer_ecn);
  }
  return true;
}

// The same in both directions. `view` has ports.
uint32_t hash_connection(const PacketView& view, bool is_from_peer) {
  const Bytes source(view.get_source_address(), view.get_address_size());
  const Bytes destination(view.get_destination_address(), view.get_address_size());
  const std::pair sender(source, view.get_source_port());
  const std::pair recipient(destination, view.get_destination_port());
  uint32_t hash = 0;
  for (const auto& [address, port] :
       {is_from_peer ? sender : recipient, is_from_peer ? recipient : sender}) {
    for (size_t offset = 0; offset < address.size(); offset += sizeof(uint32_t)) {
      hash = extend_hash(hash, &address[offset]);
    }
    hash = extend_hash(hash, std::bit_cast<std::array<uint8_t, 4>>(uint32_t{port}).data());
  }
  return hash;
}

}  // namespace

std::optional<VxlanPacket> take_vxlan_packet(MutableBytes& aggregate, size_t segment_size) {
  const bool is_split = segment_size > 0 && segment_size < aggregate.size();
  const bool is_unsegmented = is_split && aggregate.size() > kVxlanHeaderSize &&
                              is_unsegmented_udp(aggregate, segment_size);
  const MutableBytes datagram =
      is_split && !is_unsegmented ? aggregate.first(segment_size) : aggregate;
  aggregate = aggregate.subspan(datagram.size());
  if (datagram.size() < kVxlanHeaderSize || (datagram[0] & kVniFlag) == 0) {
    return std::nullopt;
  }
  return VxlanPacket{get_vni(datagram), datagram.subspan(kVxlanHeaderSize),
                     is_unsegmented ? segment_size : 0};
}

VxlanCodec::VxlanCodec(uint32_t vni, uint16_t mtu) : vni_(vni), mtu_(mtu) { path_mtus_.fill(mtu); }

void VxlanCodec::set_mtu(uint16_t mtu) {
  const uint16_t former_mtu = std::exchange(mtu_, mtu);
  const auto update_limit = [&](uint16_t& limit) {
    limit = limit == former_mtu ? mtu : std::min(limit, mtu);
  };
  update_limit(path_mtu_limit_);
  for (size_t index = 0; index < kPeerCount; ++index) {
    path_mtus_[index] = std::min(path_mtus_[index], mtu);
    update_limit(path_mtus_[kPeerCount + index]);
  }
  min_learned_mtu_ = std::min(min_learned_mtu_, mtu);
  state_version_ += mtu > former_mtu ? 1 : 0;
}

void VxlanCodec::save_state(proto::SavedAttachment& saved) const {
  for (uint32_t index = 0; index < path_mtus_.size(); ++index) {
    if (path_mtus_[index] < mtu_) {
      (*saved.mutable_path_mtus())[index] = path_mtus_[index];
    }
  }
}

void VxlanCodec::save_used_slots(proto::SavedPort& saved) const {
  if (has_restored_state_) {
    return;
  }
  ByteVector slots(connections_.size() / 8);
  for (size_t index = 0; index < connections_.size(); ++index) {
    slots[index / 8] |= (connections_[index].mtu != 0 ? 1 : 0) << index % 8;
  }
  saved.mutable_used_connection_slots()->assign(slots.begin(), slots.end());
}

void VxlanCodec::restore_state(const proto::SavedAttachment& saved) {
  has_restored_state_ = !saved.port().has_used_connection_slots();
  const std::string& slots = saved.port().used_connection_slots();
  for (size_t index = 0; index < std::min(8 * slots.size(), kConnectionCount); ++index) {
    if ((static_cast<uint8_t>(slots[index / 8]) >> index % 8 & 1) != 0) {
      connections_.resize(kConnectionCount);
      connections_[index] = {.mtu = kMinPathMtu};
    }
  }
  path_mtu_limit_ = mtu_;
  lower_path_mtu(path_mtu_limit_, saved.min_path_mtu() != 0 ? saved.min_path_mtu() : mtu_);
  for (const auto& [index, mtu] : saved.path_mtus()) {
    lower_entry(path_mtus_[index % path_mtus_.size()], mtu);
  }
}

void VxlanCodec::lower_entry(uint16_t& entry, size_t mtu) {
  const uint16_t former_mtu = entry;
  lower_path_mtu(entry, mtu);
  lower_path_mtu(min_learned_mtu_, mtu);
  state_version_ += entry != former_mtu ? 1 : 0;
}

uint32_t VxlanCodec::get_min_path_mtu() const {
  const uint16_t mtu = std::min(path_mtu_limit_, min_learned_mtu_);
  return mtu < mtu_ ? mtu : 0;
}

std::optional<proto::DropReason> VxlanCodec::append_frames(const VxlanPacket& packet,
                                                           ByteVector& records) {
  PacketView view;
  const bool is_parsed = view.parse_frame(packet.frame) == ParseResult::kOk;
  if (is_parsed && !merge_outer_ecn(view, packet.traffic_class & kEcnMask)) {
    return proto::DROP_REASON_MALFORMED;
  }
  // A complete checksum that happens to look partial is recomputed to the same value.
  if (!is_parsed || !has_partial_checksum(view)) {
    append_record(records, packet.frame);
    return std::nullopt;
  }
  size_t segment_size = packet.udp_segment_size > 0 ? packet.udp_segment_size : UINT16_MAX;
  // No sender aggregates a SYN, which may have data and precedes the peer's MSS option.
  if (view.get_protocol() == kProtocolTcp && (view.get_tcp_flags() & kTcpSyn) == 0 &&
      !is_signed(view)) {
    const size_t mtu = find_segment_mtu(view);
    const size_t header_size =
        packet.frame.data() + get_payload_offset(view) - view.get_network_header();
    segment_size = mtu - std::min(mtu, header_size);
  }
  if (!append_segments(view, segment_size, records)) {
    return proto::DROP_REASON_MALFORMED;
  }
  return std::nullopt;
}

OuterFields VxlanCodec::inspect_frame(Bytes frame, std::optional<uint8_t> fixed_dscp) {
  PacketView view;
  if (!parse_constant_frame(frame, view) ||
      view.get_network_protocol() == NetworkProtocol::kOther) {
    return {.traffic_class = static_cast<uint8_t>(fixed_dscp.value_or(0) << 2)};
  }
  learn_path_mtu(view);
  const uint8_t inner = get_traffic_class(view);
  const uint8_t dscp = fixed_dscp.value_or(inner >> 2 < kMinNetworkControlDscp ? inner >> 2 : 0);
  const auto traffic_class = static_cast<uint8_t>(dscp << 2 | (inner & kEcnMask));
  if (view.get_protocol() != kProtocolTcp) {
    return {hash_addresses(view), traffic_class};
  }
  const FlowQueueKey key = classifier_.classify_packet(view);
  const bool is_unknown = key.flow_hash == FlowQueueKey::kUnknownFlow;
  return {is_unknown ? key.host_hash : key.flow_hash, traffic_class, is_unknown};
}

void VxlanCodec::append_datagram(Bytes frame, ByteVector& datagrams) const {
  append_object(datagrams, std::array<uint32_t, 2>{kVniFlag, __builtin_bswap32(vni_ << 8)});
  append_bytes(datagrams, frame);
}

size_t VxlanCodec::get_peer_index(Bytes address) {
  Checksum hash;
  hash.add_bytes(address);
  return hash.get_result() * 40503U / 64 % kPeerCount;
}

VxlanCodec::Connection& VxlanCodec::find_connection_slot(uint32_t hash) {
  connections_.resize(kConnectionCount);
  return connections_[scale_hash(hash, kConnectionCount)];
}

size_t VxlanCodec::find_segment_mtu(const PacketView& view) {
  const size_t index = get_peer_index({view.get_destination_address(), view.get_address_size()});
  const size_t default_mtu =
      view.get_address_size() == 4 ? kDefaultIpv4PathMtu : kDefaultIpv6PathMtu;
  // An unused slot shows that the connection's SYN has not passed, as after a crash.
  if (!has_restored_state_ && view.get_frame().size() > default_mtu &&
      find_connection_slot(hash_connection(view, /*is_from_peer=*/false)).mtu == 0) {
    lower_entry(path_mtus_[index], default_mtu);
  }
  uint16_t mtu = path_mtus_[index];
  if (const uint16_t icmp_mtu = path_mtus_[kPeerCount + index]; mtu < icmp_mtu) {
    const uint32_t hash = hash_connection(view, /*is_from_peer=*/false);
    const Connection& connection = find_connection_slot(hash);
    mtu = connection.hash == hash ? std::clamp(connection.mtu, mtu, icmp_mtu) : mtu;
  }
  return std::min(path_mtu_limit_, mtu);
}

void VxlanCodec::learn_path_mtu(const PacketView& view) {
  const size_t address_size = view.get_address_size();
  const bool is_ipv4 = address_size == 4;
  const size_t ip_header_size = is_ipv4 ? 20 : 40;
  const Bytes transport = view.get_transport_bytes();
  if (view.has_ports() && view.get_protocol() == kProtocolTcp &&
      (view.get_tcp_flags() & kTcpSyn) != 0) {
    if (const size_t mss = find_mss_option(view); mss > 0) {
      const auto mtu = static_cast<uint16_t>(std::min<size_t>(ip_header_size + 20 + mss, mtu_));
      lower_entry(path_mtus_[get_peer_index({view.get_source_address(), address_size})], mtu);
      const uint32_t hash = hash_connection(view, /*is_from_peer=*/true);
      find_connection_slot(hash) = {hash, mtu};
    }
  } else if (view.is_icmp() && transport.size() >= 8 + ip_header_size &&
             load_be16(transport.data()) == (is_ipv4 ? 0x0304 : 0x0200)) {
    // The quoted header ends with its destination address.
    const size_t index = get_peer_index(transport.first(8 + ip_header_size).last(address_size));
    for (const size_t offset : {size_t{0}, kPeerCount}) {
      lower_entry(path_mtus_[offset + index], load_be32(&transport[4]));
    }
  }
}

}  // namespace zinnia
