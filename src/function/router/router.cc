#include "function/router/router.h"

#include <limits>

#include "packet/rewrite.h"

namespace zinnia {
namespace {

// Link-local addresses are 169.254.0.0/16 and fe80::/10.
bool is_routable_address(Bytes address) {
  const uint16_t leading_bits = load_be16(address.data());
  return is_unicast_address(address) &&
         (address.size() == 4 ? leading_bits != 0xa9fe : (leading_bits & 0xffc0) != 0xfe80);
}

bool is_routable(const PacketView& view) {
  return view.get_network_protocol() != NetworkProtocol::kOther &&
         is_routable_address({view.get_source_address(), view.get_address_size()}) &&
         is_routable_address({view.get_destination_address(), view.get_address_size()});
}

// Fills each empty element of `sources` with the first address of its family on `port`.
void add_error_sources(const proto::RouterPort& port, std::array<ByteVector, 2>& sources) {
  for (const std::string& text : port.addresses()) {
    const InterfaceAddress address = *parse_interface_address(text);
    ByteVector& source = sources[address.prefix.is_ipv6 ? 1 : 0];
    if (source.empty()) {
      source = address.bytes;
    }
  }
}

}  // namespace

void Router::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  const proto::RouterSpec& router = spec.router();
  icmp_sender_ =
      router.has_icmp_errors_per_s() ? IcmpSender(router.icmp_errors_per_s()) : IcmpSender();
  ErrorSources default_sources;
  for (const proto::RouterPort& port : router.ports()) {
    add_error_sources(port, default_sources);
  }
  ports_.clear();
  inside_port_ = kNoPort;
  error_sources_.assign(config.ports_size(), {});
  for (const proto::RouterPort& settings : router.ports()) {
    Port& port = ports_.emplace_back();
    port.mtu = settings.mtu() == 0 ? std::numeric_limits<uint16_t>::max() : settings.mtu();
    port.is_inside = settings.name() == "inside";
    const auto link = std::ranges::find(config.ports(), settings.name(), &proto::Port::name);
    if (link == config.ports().end()) {
      continue;
    }
    port.vswitch_port = link - config.ports().begin();
    inside_port_ = port.is_inside ? port.vswitch_port : inside_port_;
    ErrorSources& sources = error_sources_[port.vswitch_port];
    add_error_sources(settings, sources);
    for (size_t family = 0; family < sources.size(); ++family) {
      if (sources[family].empty()) {
        sources[family] = default_sources[family];
      }
    }
  }
}

void Router::process_batch(PacketBatch& batch) {
  for (std::span<Packet> rest = batch.get_packets(); !rest.empty();) {
    const std::span<Packet> packets = rest.first(std::min(rest.size(), kMaxRouteLookupCount));
    rest = rest.subspan(packets.size());
    route_packets(batch, packets);
  }
}

void Router::route_packets(PacketBatch& batch, std::span<Packet> packets) {
  std::array<uint32_t, kMaxRouteLookupCount> ipv4_addresses;
  std::array<absl::uint128, kMaxRouteLookupCount> ipv6_addresses;
  size_t ipv4_count = 0;
  size_t ipv6_count = 0;
  for (Packet& packet : packets) {
    const PacketView& view = packet.view;
    if (!is_routable(view)) {
      batch.drop_packet(packet, proto::DROP_REASON_NOT_ROUTABLE);
    } else if (view.get_address_size() == 4) {
      ipv4_addresses[ipv4_count++] = load_be32(view.get_destination_address());
    } else {
      ipv6_addresses[ipv6_count++] = load_be128(view.get_destination_address());
    }
  }
  // The IPv6 targets follow the IPv4 ones.
  std::array<RouteTarget, kMaxRouteLookupCount> targets;
  std::array<const RouteTarget*, 2> next_targets = {targets.data(), targets.data() + ipv4_count};
  routes_->ipv4.find_targets({ipv4_addresses.data(), ipv4_count}, targets.data());
  routes_->ipv6.find_targets({ipv6_addresses.data(), ipv6_count}, targets.data() + ipv4_count);
  for (Packet& packet : packets) {
    if (packet.is_removed) {
      continue;
    }
    const RouteTarget target = *next_targets[packet.view.get_address_size() == 4 ? 0 : 1]++;
    if (target == kLocalTarget) {
      deliver_locally(batch, packet);
    } else if (target == kUnreachableTarget || ports_[target].vswitch_port == kNoPort) {
      reject_packet(batch, packet, proto::DROP_REASON_NO_ROUTE, IcmpError::kNetworkUnreachable);
    } else {
      forward_packet(batch, packet, ports_[target]);
    }
  }
}

inline void Router::forward_packet(PacketBatch& batch, Packet& packet, const Port& port) {
  const PacketView& view = packet.view;
  if (get_hop_limit(view) <= 1) {
    reject_packet(batch, packet, proto::DROP_REASON_TTL_EXCEEDED, IcmpError::kTimeExceeded);
    return;
  }
  const size_t size =
      packet.max_fragment_size != 0 ? packet.max_fragment_size : get_ip_packet_size(view);
  if (size > port.mtu) {
    if (!can_router_fragment(view)) {
      reject_packet(batch, packet, proto::DROP_REASON_TOO_BIG, IcmpError::kTooBig, port.mtu);
      return;
    }
    packet.max_fragment_size = port.mtu;
  }
  decrement_hop_limit(view);
  if (!port.is_inside) {
    packet.output_port = port.vswitch_port;
  } else if (batch.get_side() == Side::kInside) {
    batch.reverse_packet(packet);
  }
}

void Router::deliver_locally(PacketBatch& batch, Packet& packet) {
  const PacketView& view = packet.view;
  if (!view.has_valid_transport_checksum()) {
    batch.drop_packet(packet, proto::DROP_REASON_BAD_CHECKSUM);
  } else if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kQuery) {
    batch.answer_packet(packet, make_echo_reply(view));
    ++echo_reply_count_;
  } else {
    icmp_sender_.refuse_port(batch, packet);
    batch.drop_packet(packet, proto::DROP_REASON_NO_SERVICE);
  }
}

void Router::reject_packet(PacketBatch& batch, Packet& packet, proto::DropReason reason,
                           IcmpError error, uint32_t mtu) {
  const uint32_t input_port =
      batch.get_side() == Side::kInside ? inside_port_ : batch.get_outside_port();
  Bytes source;
  if (input_port != kNoPort) {
    source = error_sources_[input_port][packet.view.get_address_size() == 4 ? 0 : 1];
  }
  icmp_sender_.send_error(batch, packet, error, source, mtu);
  batch.drop_packet(packet, reason);
}

void Router::read_statistics(proto::FunctionStatistics& statistics) const {
  auto& counters = *statistics.mutable_counters();
  counters["echo_replies"] = echo_reply_count_;
  counters["icmp_errors_suppressed"] = icmp_sender_.get_suppressed_count();
}

}  // namespace zinnia
