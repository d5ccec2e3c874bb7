#include "traffic/reference_firewall.h"

#include <arpa/inet.h>

namespace zinnia::traffic {
namespace {

constexpr uint8_t kFin = 0x01;
constexpr uint8_t kSyn = 0x02;
constexpr uint8_t kRst = 0x04;
constexpr uint8_t kAck = 0x10;

struct Layers {
  explicit Layers(Bytes frame)
      : is_ipv6(load_be16(&frame[12]) == 0x86dd),
        protocol(frame[is_ipv6 ? 20 : 23]),
        addresses(is_ipv6 ? frame.subspan(22, 32) : frame.subspan(26, 8)),
        transport(frame.subspan(is_ipv6 ? 54 : 34)) {}

  bool is_ipv6;
  uint8_t protocol;
  Bytes addresses;
  Bytes transport;
};

uint32_t add_words(Bytes bytes, uint32_t sum) {
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return sum;
}

proto::Flow describe_flow(const Layers& layers, bool is_reverse) {
  const auto format_ip = [&](size_t index) {
    std::array<char, INET6_ADDRSTRLEN> text{};
    return std::string(inet_ntop(layers.is_ipv6 ? AF_INET6 : AF_INET,
                                 &layers.addresses[index * layers.addresses.size() / 2],
                                 text.data(), text.size()));
  };
  const size_t client = is_reverse ? 1 : 0;
  proto::Flow flow;
  flow.set_protocol(layers.protocol == 6 ? "tcp" : layers.protocol == 17 ? "udp" : "icmp");
  flow.set_source(format_ip(client));
  flow.set_destination(format_ip(1 - client));
  if (flow.protocol() == "icmp") {
    flow.set_source_port(load_be16(&layers.transport[4]));
  } else {
    flow.set_source_port(load_be16(&layers.transport[2 * client]));
    flow.set_destination_port(load_be16(&layers.transport[2 - 2 * client]));
  }
  return flow;
}

bool track_segment(Bytes segment, ReferenceFirewall::Direction& own,
                   ReferenceFirewall::Direction& other) {
  const uint8_t flags = segment[13];
  const uint32_t sequence = load_be32(&segment[4]);
  const uint32_t acknowledgment = load_be32(&segment[8]);
  const uint32_t end =
      sequence + segment.size() - (segment[12] >> 4) * 4 + ((flags & (kSyn | kFin)) != 0 ? 1 : 0);
  const bool is_syn = (flags & kSyn) != 0;
  if (is_syn != (own.window_scale < 0) ||
      (!is_syn && (sequence != own.end || static_cast<int32_t>(own.limit - end) < 0)) ||
      ((flags & kAck) != 0 && other.end - acknowledgment > 1U << 30)) {
    return false;
  }
  own.end = end;
  other.limit = acknowledgment + (load_be16(&segment[14]) << (is_syn ? 0 : own.window_scale));
  own.window_scale = is_syn ? segment[23] : own.window_scale;
  return true;
}

}  // namespace

bool has_valid_checksums(Bytes frame) {
  const Layers layers(frame);
  const size_t size = layers.transport.size();
  if (layers.is_ipv6
          ? load_be16(&frame[18]) != size
          : load_be16(&frame[16]) != size + 20 || add_words(frame.subspan(14, 20), 0) != 0xffff) {
    return false;
  }
  const uint32_t pseudo_header =
      layers.protocol == 1 ? 0 : add_words(layers.addresses, layers.protocol + size);
  return add_words(layers.transport, pseudo_header) == 0xffff;
}

bool ReferenceFirewall::allow_frame(Bytes frame, bool is_reverse) {
  const bool is_allowed = has_valid_checksums(frame) && check_frame(frame, is_reverse);
  denied_count_ += is_allowed ? 0 : 1;
  return is_allowed;
}

bool ReferenceFirewall::check_frame(Bytes frame, bool is_reverse) {
  const Layers layers(frame);
  const bool is_tcp = layers.protocol == 6;
  const proto::Flow flow = describe_flow(layers, is_reverse);
  const std::string key = flow.SerializeAsString();
  if (!entries_.contains(key) && (is_reverse || (is_tcp && layers.transport[13] != kSyn))) {
    return false;
  }
  Entry& entry = entries_.try_emplace(key, Entry{flow}).first->second;
  if (is_tcp) {
    if (entry.is_reset || !track_segment(layers.transport, entry.directions[is_reverse ? 1 : 0],
                                         entry.directions[is_reverse ? 0 : 1])) {
      return false;
    }
    entry.is_reset = (layers.transport[13] & kRst) != 0;
  }
  ++entry.totals.packets;
  entry.totals.bytes += frame.size();
  return true;
}

}  // namespace zinnia::traffic
