#include "traffic/frame.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/protocol.h"
#include "traffic/random.h"

namespace zinnia::traffic {
namespace {

constexpr size_t kEthernetSize = 14;
constexpr size_t kIpv4Size = 20;
constexpr size_t kIpv6Size = 40;
constexpr size_t kTcpSize = 20;
constexpr size_t kTcpOptionsSize = 4;
constexpr size_t kUdpOrIcmpSize = 8;
constexpr size_t kTagSize = 14;
constexpr size_t kTagBytesInHeaders = 4;
constexpr uint16_t kEtherTypeIpv4 = 0x0800;
constexpr uint16_t kEtherTypeIpv6 = 0x86dd;
constexpr uint8_t kIcmpv6 = 58;
constexpr uint8_t kHopLimit = 64;
constexpr std::array<uint8_t, 12> kIpv6Prefix = {0xfd};
// Destination and source MAC addresses, indexed by Packet::is_reverse.
constexpr std::array<std::array<uint8_t, 12>, 2> kMacAddresses = {{
    {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1},
    {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2},
}};

// Random bytes with the running sums of their 16-bit words, so the checksum of any payload takes
// constant time.
class PayloadPattern {
 public:
  PayloadPattern() noexcept {
    for (size_t word = 0; word < kWordCount; ++word) {
      store(&bytes_[2 * word], static_cast<uint16_t>(mix_bits(word + 1)));
      sums_[word + 1] = sums_[word] + load<uint16_t>(&bytes_[2 * word]);
    }
  }
  const uint8_t* get_bytes(uint32_t sequence) const {
    return &bytes_[2 * (sequence % kOffsetCount)];
  }
  uint32_t get_sum(uint32_t sequence, size_t size) const {
    const size_t begin = sequence % kOffsetCount;
    const size_t end = begin + size / 2;
    return sums_[end] - sums_[begin] + (size % 2 == 1 ? bytes_[2 * end] : 0);
  }

 private:
  static constexpr size_t kOffsetCount = 256;
  static constexpr size_t kWordCount = kOffsetCount + kMaxPacketSize / 2;

  std::array<uint8_t, 2 * kWordCount> bytes_{};
  std::array<uint32_t, kWordCount + 1> sums_{};
};

const PayloadPattern kPattern;

// Sums are in memory byte order, which RFC 1071 allows. `size` is even.
uint64_t sum_words(const uint8_t* data, size_t size) {
  uint64_t sum = size % 4 == 2 ? load<uint16_t>(data + size - 2) : 0;
  for (size_t offset = 0; offset + 4 <= size; offset += 4) {
    sum += load<uint32_t>(data + offset);
  }
  return sum;
}

uint16_t finish_checksum(uint64_t sum) {
  // The one's complement sum is the remainder modulo 65,535, with 65,535 instead of zero.
  const auto remainder = static_cast<uint16_t>(sum % 0xffff);
  return remainder == 0 ? 0 : static_cast<uint16_t>(~remainder);
}

size_t get_transport_offset(const Tuple& tuple) {
  return kEthernetSize + (tuple.is_ipv6 ? kIpv6Size : kIpv4Size);
}

bool has_split_tag(const Tuple& tuple) {
  return tuple.protocol == Protocol::kTcp && !tuple.is_ipv6;
}

size_t get_pattern_offset(const Packet& packet) {
  return packet.get_header_size() + kTagSize -
         (has_split_tag(packet.tuple) ? kTagBytesInHeaders : 0);
}

uint8_t get_protocol_number(const Tuple& tuple) {
  return tuple.is_ipv6 && tuple.protocol == Protocol::kIcmp ? kIcmpv6
                                                            : static_cast<uint8_t>(tuple.protocol);
}

// Zero if the checksum field is right. The pattern is taken as intact.
uint16_t compute_transport_checksum(const Packet& packet, const uint8_t* frame) {
  const Tuple& tuple = packet.tuple;
  const size_t offset = get_transport_offset(tuple);
  const size_t pattern_offset = get_pattern_offset(packet);
  uint64_t sum = sum_words(frame + offset, pattern_offset - offset) +
                 kPattern.get_sum(packet.tag.sequence, packet.frame_size - pattern_offset);
  if (tuple.is_ipv6 || tuple.protocol != Protocol::kIcmp) {
    sum += tuple.is_ipv6 ? sum_words(frame + offset - 32, 32) : sum_words(frame + offset - 8, 8);
    sum += __builtin_bswap16(get_protocol_number(tuple));
    sum += __builtin_bswap16(static_cast<uint16_t>(packet.frame_size - offset));
  }
  return finish_checksum(sum);
}

// The tag's fields are 96 bits. A 16-bit check covers them, the frame size and the direction.
struct TagBits {
  uint64_t low = 0;
  uint32_t high = 0;
};

uint16_t compute_tag_check(TagBits bits, const Packet& packet) {
  const uint64_t context = packet.frame_size * 2 + (packet.is_reverse ? 1 : 0);
  return static_cast<uint16_t>(mix_bits(bits.low + mix_bits(context << 32 | bits.high)));
}

void write_tag(const Packet& packet, uint8_t* frame) {
  const Tag& tag = packet.tag;
  const TagBits bits = {tag.tenant | uint64_t{tag.flow} << kTenantBits |
                            uint64_t{tag.sequence} << (kTenantBits + kFlowBits),
                        tag.time << (32 - kTimeBits) | static_cast<uint32_t>(tag.kind)};
  uint8_t* payload = frame + packet.get_header_size();
  store(payload, bits.low);
  store(payload + 8, compute_tag_check(bits, packet));
  if (has_split_tag(packet.tuple)) {
    store(frame + kEthernetSize + 4, static_cast<uint16_t>(bits.high));
    store(frame + kEthernetSize + kIpv4Size + 18, static_cast<uint16_t>(bits.high >> 16));
  } else {
    store(payload + 10, bits.high);
  }
}

bool read_tag(const uint8_t* frame, Packet& packet) {
  const uint8_t* payload = frame + packet.get_header_size();
  TagBits bits = {load<uint64_t>(payload)};
  if (has_split_tag(packet.tuple)) {
    bits.high = load<uint16_t>(frame + kEthernetSize + 4) |
                uint32_t{load<uint16_t>(frame + kEthernetSize + kIpv4Size + 18)} << 16;
  } else {
    bits.high = load<uint32_t>(payload + 10);
  }
  packet.tag.tenant = bits.low % (1U << kTenantBits);
  packet.tag.flow = (bits.low >> kTenantBits) % (1U << kFlowBits);
  packet.tag.sequence = bits.low >> (kTenantBits + kFlowBits);
  packet.tag.time = bits.high >> (32 - kTimeBits);
  packet.tag.kind = static_cast<PacketKind>(bits.high % (1U << (32 - kTimeBits)));
  return load<uint16_t>(payload + 8) == compute_tag_check(bits, packet);
}

void write_network_header(const Packet& packet, uint8_t* frame) {
  const Tuple& tuple = packet.tuple;
  const uint32_t source = packet.is_reverse ? tuple.server_address : tuple.client_address;
  const uint32_t destination = packet.is_reverse ? tuple.client_address : tuple.server_address;
  store(frame, kMacAddresses[packet.is_reverse ? 1 : 0]);
  store_be16(frame + 12, tuple.is_ipv6 ? kEtherTypeIpv6 : kEtherTypeIpv4);
  uint8_t* header = frame + kEthernetSize;
  if (tuple.is_ipv6) {
    store_be32(header, 6U << 28);
    store_be16(header + 4, packet.frame_size - kEthernetSize - kIpv6Size);
    header[6] = get_protocol_number(tuple);
    header[7] = kHopLimit;
    store(header + 8, kIpv6Prefix);
    store_be32(header + 20, source);
    store(header + 24, kIpv6Prefix);
    store_be32(header + 36, destination);
  } else {
    constexpr uint32_t kDontFragment = 0x4000;
    store_be32(header, 0x45U << 24 | (packet.frame_size - kEthernetSize));
    store_be32(header + 4, kDontFragment);
    store_be32(header + 8, uint32_t{kHopLimit} << 24 | get_protocol_number(tuple) << 16);
    store_be32(header + 12, source);
    store_be32(header + 16, destination);
  }
}

// Returns the offset of the checksum field, which is left zero.
size_t write_transport_header(const Packet& packet, uint8_t* header) {
  const Tuple& tuple = packet.tuple;
  if (tuple.protocol == Protocol::kIcmp) {
    const uint32_t request_type = tuple.is_ipv6 ? 128 : 8;
    const uint32_t reply_type = tuple.is_ipv6 ? 129 : 0;
    store_be32(header, (packet.is_reverse ? reply_type : request_type) << 24);
    store_be32(header + 4, uint32_t{tuple.client_port} << 16 | (packet.tag.sequence & 0xffff));
    return 2;
  }
  const uint32_t ports = uint32_t{tuple.client_port} << 16 | tuple.server_port;
  store_be32(header, packet.is_reverse ? std::rotl(ports, 16) : ports);
  if (tuple.protocol == Protocol::kUdp) {
    store_be32(header + 4, (packet.frame_size - get_transport_offset(tuple)) << 16);
    return 6;
  }
  const uint32_t word_count = (packet.get_header_size() - get_transport_offset(tuple)) / 4;
  store_be32(header + 4, packet.tcp_sequence);
  store_be32(header + 8, packet.tcp_acknowledgment);
  store_be32(header + 12, word_count << 28 | uint32_t{packet.tcp_flags} << 16 | kTcpWindow);
  store_be32(header + 16, 0);
  if ((packet.tcp_flags & kTcpSyn) != 0) {
    constexpr uint32_t kNoOperationThenWindowScale = 0x01030300;
    store_be32(header + kTcpSize, kNoOperationThenWindowScale | kTcpWindowScale);
  }
  return 16;
}

// `frame` has at least kMinFrameSize bytes.
bool read_headers(Bytes frame, Packet& packet) {
  Tuple& tuple = packet.tuple;
  const uint16_t ether_type = load_be16(&frame[12]);
  tuple.is_ipv6 = ether_type == kEtherTypeIpv6;
  const uint8_t* network = &frame[kEthernetSize];
  const uint8_t number = network[tuple.is_ipv6 ? 6 : 9];
  tuple.protocol = tuple.is_ipv6 && number == kIcmpv6 ? Protocol::kIcmp : Protocol{number};
  const bool is_tcp = tuple.protocol == Protocol::kTcp;
  const size_t offset = get_transport_offset(tuple);
  if ((!tuple.is_ipv6 && ether_type != kEtherTypeIpv4) ||
      (!is_tcp && tuple.protocol != Protocol::kUdp && tuple.protocol != Protocol::kIcmp) ||
      frame.size() < offset + kTcpSize) {
    return false;
  }
  const uint8_t* transport = &frame[offset];
  uint32_t source = load_be32(network + (tuple.is_ipv6 ? 20 : 12));
  uint32_t destination = load_be32(network + (tuple.is_ipv6 ? 36 : 16));
  uint32_t ports = load_be32(transport);
  if (packet.is_reverse) {
    std::swap(source, destination);
    ports = std::rotl(ports, 16);
  }
  if (tuple.protocol == Protocol::kIcmp) {
    ports = uint32_t{load_be16(transport + 4)} << 16;
  }
  tuple.client_address = source;
  tuple.server_address = destination;
  tuple.client_port = ports >> 16;
  tuple.server_port = ports & 0xffff;
  packet.tcp_flags = is_tcp ? transport[13] : 0;
  packet.tcp_sequence = load_be32(transport + 4);
  packet.tcp_acknowledgment = load_be32(transport + 8);
  return true;
}

bool verify_network_header(const Packet& packet, const uint8_t* header) {
  const size_t size = packet.frame_size - kEthernetSize;
  if (packet.tuple.is_ipv6) {
    return load_be32(header) == 6U << 28 && load_be16(header + 4) == size - kIpv6Size;
  }
  return load_be16(header + 2) == size && finish_checksum(sum_words(header, kIpv4Size)) == 0;
}

// `frame` has at least kMinFrameSize bytes.
bool is_icmp_error(Bytes frame) {
  const uint8_t* network = &frame[kEthernetSize];
  if (load_be16(&frame[12]) == kEtherTypeIpv6) {
    return network[6] == kIcmpv6 && network[kIpv6Size] >= 1 && network[kIpv6Size] <= 3;
  }
  return load_be16(&frame[12]) == kEtherTypeIpv4 && Protocol{network[9]} == Protocol::kIcmp &&
         (network[kIpv4Size] == 3 || network[kIpv4Size] == 11);
}

[[gnu::noinline]] FrameStatus parse_icmp_error(Bytes frame, Packet& packet) {
  const Packet error = {.tuple = {.is_ipv6 = load_be16(&frame[12]) == kEtherTypeIpv6},
                        .frame_size = static_cast<uint32_t>(frame.size())};
  const bool is_ipv6 = error.tuple.is_ipv6;
  const size_t offset = get_transport_offset(error.tuple);
  const Bytes message = frame.subspan(offset);
  uint64_t sum = sum_words(message.data(), message.size() & ~size_t{1}) +
                 (message.size() % 2 == 1 ? message.back() : 0);
  if (is_ipv6) {
    sum += sum_words(&frame[offset - 32], 32) + __builtin_bswap16(kIcmpv6) +
           __builtin_bswap16(static_cast<uint16_t>(message.size()));
  }
  // The quoted packet gets the error's Ethernet header, and travelled in the other direction.
  const Bytes quote = message.subspan(kUdpOrIcmpSize);
  ByteVector quoted(frame.begin(), frame.begin() + kEthernetSize);
  append_bytes(quoted, quote);
  packet.is_reverse = !packet.is_reverse;
  if (finish_checksum(sum) != 0 || !verify_network_header(error, &frame[kEthernetSize]) ||
      quoted.size() < kMinFrameSize || !read_headers(quoted, packet)) {
    return FrameStatus::kUnreadable;
  }
  packet.frame_size =
      is_ipv6 ? offset + load_be16(&quote[4]) : kEthernetSize + load_be16(&quote[2]);
  const size_t address_size = is_ipv6 ? 16 : 4;
  const bool is_to_sender = std::memcmp(&frame[offset - address_size],
                                        &quoted[offset - 2 * address_size], address_size) == 0;
  return is_to_sender && quoted.size() >= get_pattern_offset(packet) &&
                 read_tag(quoted.data(), packet) && verify_network_header(packet, quote.data())
             ? FrameStatus::kIcmpError
             : FrameStatus::kUnreadable;
}

}  // namespace

uint32_t Packet::get_header_size() const {
  if (tuple.protocol != Protocol::kTcp) {
    return get_transport_offset(tuple) + kUdpOrIcmpSize;
  }
  return get_transport_offset(tuple) + kTcpSize +
         ((tcp_flags & kTcpSyn) != 0 ? kTcpOptionsSize : 0);
}

void Packet::set_frame_size(uint32_t size) {
  frame_size = std::max({size_t{size}, kMinFrameSize, get_pattern_offset(*this)});
}

uint32_t Packet::get_tcp_length() const {
  return frame_size - get_header_size() + ((tcp_flags & (kTcpSyn | kTcpFin)) != 0 ? 1 : 0);
}

[[gnu::flatten]] void build_frame(const Packet& packet, uint8_t* frame) {
  uint8_t* transport = frame + get_transport_offset(packet.tuple);
  write_network_header(packet, frame);
  const size_t checksum_offset = write_transport_header(packet, transport);
  write_tag(packet, frame);
  const size_t pattern_offset = get_pattern_offset(packet);
  std::memcpy(frame + pattern_offset, kPattern.get_bytes(packet.tag.sequence),
              packet.frame_size - pattern_offset);
  const uint16_t checksum = compute_transport_checksum(packet, frame);
  // Zero in a UDP header means that there is no checksum.
  const bool needs_nonzero = checksum == 0 && packet.tuple.protocol == Protocol::kUdp;
  store(transport + checksum_offset, needs_nonzero ? uint16_t{0xffff} : checksum);
  if (!packet.tuple.is_ipv6) {
    store(frame + kEthernetSize + 10, finish_checksum(sum_words(frame + kEthernetSize, kIpv4Size)));
  }
}

void invalidate_ipv4_checksum(uint8_t* frame) { frame[kEthernetSize + 10] ^= 1; }

void invalidate_ipv4_length(uint8_t* frame) {
  uint8_t* header = frame + kEthernetSize;
  store_be16(header + 2, load_be16(header + 2) + 100);
  store_be16(header + 10, 0);
  store(header + 10, finish_checksum(sum_words(header, kIpv4Size)));
}

[[gnu::flatten]] FrameStatus parse_frame(Bytes frame, Packet& packet) {
  if (frame.size() < kMinFrameSize || frame.size() > kMaxPacketSize) {
    return FrameStatus::kUnreadable;
  }
  packet.frame_size = frame.size();
  packet.is_reverse = frame[5] == kMacAddresses[1][5];
  if (!read_headers(frame, packet)) {
    return FrameStatus::kUnreadable;
  }
  if (packet.tuple.protocol == Protocol::kIcmp && is_icmp_error(frame)) {
    return parse_icmp_error(frame, packet);
  }
  const size_t pattern_offset = get_pattern_offset(packet);
  if (frame.size() < pattern_offset || !read_tag(frame.data(), packet)) {
    return FrameStatus::kUnreadable;
  }
  const auto& mac_addresses = kMacAddresses[packet.is_reverse ? 1 : 0];
  const bool is_intact =
      std::memcmp(frame.data(), mac_addresses.data(), mac_addresses.size()) == 0 &&
      verify_network_header(packet, &frame[kEthernetSize]) &&
      compute_transport_checksum(packet, frame.data()) == 0 &&
      std::memcmp(frame.data() + pattern_offset, kPattern.get_bytes(packet.tag.sequence),
                  frame.size() - pattern_offset) == 0;
  return is_intact ? FrameStatus::kIntact : FrameStatus::kDamaged;
}

}  // namespace zinnia::traffic
