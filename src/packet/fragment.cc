#include "packet/fragment.h"

#include <algorithm>

#include "packet/checksum.h"
#include "packet/ip_options.h"

namespace zinnia {
namespace {

constexpr size_t kFragmentHeaderSize = 8;
constexpr size_t kMaxLength = 0xffff;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint8_t kCopiedOptionFlag = 0x80;

// Offsets from the start of the IPv6 header.
struct Ipv6Split {
  // The end of the headers that every fragment repeats.
  size_t end = kIpv6HeaderSize;
  // The last Next Header field before `end`.
  size_t next_header_field = 6;
};

// In a fragment the repeated headers end at the fragment header. In a whole packet they end after
// the last header that routers read (RFC 8200, section 4.5).
Ipv6Split find_ipv6_split(const PacketView& view) {
  const uint8_t* header = view.get_network_header();
  const size_t chain_end = view.get_transport_bytes().data() - header;
  Ipv6Split result;
  for (Ipv6Split position;
       position.end + (view.is_fragment() ? kFragmentHeaderSize : 0) < chain_end;) {
    const uint8_t type = header[position.next_header_field];
    const size_t size = type == kIpv6Fragment ? 8 : 8 + size_t{8} * header[position.end + 1];
    position = {position.end + size, position.end};
    if (view.is_fragment() || type == kIpv6HopByHop || type == kIpv6Routing) {
      result = position;
    }
  }
  return result;
}

size_t get_ipv4_header_size(const uint8_t* header) { return size_t{4} * (header[0] & 0x0f); }

// Keeps the DF flag.
void finish_ipv4_header(uint8_t* header, size_t total_size, uint16_t fragment_field) {
  store_be16(header + 2, total_size);
  store_be16(header + 6, (load_be16(header + 6) & kDontFragment) | fragment_field);
  store_be16(header + 10, 0);
  Checksum checksum;
  checksum.add_bytes({header, get_ipv4_header_size(header)});
  store(header + 10, checksum.get_result());
}

}  // namespace

FragmentHeader read_fragment_header(const PacketView& view) {
  if (view.get_network_protocol() == NetworkProtocol::kIpv4) {
    const uint8_t* header = view.get_network_header();
    const uint16_t field = load_be16(header + 6);
    return {load_be16(header + 4), (field & 0x1fffU) * 8, (field & kMoreFragments) != 0};
  }
  const uint8_t* header = view.get_transport_bytes().data() - kFragmentHeaderSize;
  const uint16_t field = load_be16(header + 2);
  return {load_be32(header + 4), field & 0xfff8U, (field & 1) != 0};
}

ByteVector make_whole_datagram(const PacketView& first, Bytes payload) {
  const bool is_ipv4 = first.get_network_protocol() == NetworkProtocol::kIpv4;
  const Ipv6Split split = is_ipv4 ? Ipv6Split() : find_ipv6_split(first);
  const size_t header_size = is_ipv4 ? get_ipv4_header_size(first.get_network_header()) : split.end;
  const size_t length = header_size + payload.size() - (is_ipv4 ? 0 : kIpv6HeaderSize);
  if (length > kMaxLength) {
    return {};
  }
  ByteVector frame(first.get_frame().data(), first.get_network_header() + header_size);
  const size_t network_offset = frame.size() - header_size;
  append_bytes(frame, payload);
  uint8_t* header = &frame[network_offset];
  if (is_ipv4) {
    finish_ipv4_header(header, length, 0);
  } else {
    store_be16(header + 4, length);
    header[split.next_header_field] = first.get_protocol();
  }
  return frame;
}

void copy_congestion_mark(const PacketView& fragment, const PacketView& whole) {
  const bool is_ipv4 = whole.get_network_protocol() == NetworkProtocol::kIpv4;
  const uint8_t ecn_mask = is_ipv4 ? 0x03 : 0x30;
  uint8_t* header = whole.get_network_header();
  if ((fragment.get_network_header()[1] & ecn_mask) != ecn_mask || (header[1] & ecn_mask) == 0) {
    return;
  }
  header[1] |= ecn_mask;
  if (is_ipv4) {
    finish_ipv4_header(header, load_be16(header + 2), 0);
  }
}

void split_datagram(const PacketView& view, size_t max_size, uint32_t identification,
                    std::vector<ByteVector>& frames, bool repeats_options) {
  const bool is_ipv4 = view.get_network_protocol() == NetworkProtocol::kIpv4;
  Ipv6Split split = is_ipv4 ? Ipv6Split() : find_ipv6_split(view);
  size_t repeated_size = is_ipv4 ? get_ipv4_header_size(view.get_network_header()) : split.end;
  const uint8_t next_header = view.get_network_header()[split.next_header_field];
  const size_t network_offset = view.get_network_header() - view.get_frame().data();
  const MutableBytes transport = view.get_transport_bytes();
  const Bytes payload(view.get_network_header() + repeated_size,
                      transport.data() + transport.size());
  const FragmentHeader original =
      view.is_fragment() ? read_fragment_header(view) : FragmentHeader();

  for (size_t offset = 0; offset < payload.size();) {
    if (offset != 0 && !repeats_options) {
      split = {};
      repeated_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    }
    const size_t header_size = repeated_size + (is_ipv4 ? 0 : kFragmentHeaderSize);
    const size_t capacity = std::max(max_size, header_size + 8) - header_size;
    const bool is_last = payload.size() - offset <= capacity;
    const size_t size = is_last ? payload.size() - offset : capacity / 8 * 8;
    ByteVector& frame =
        frames.emplace_back(view.get_frame().data(), view.get_network_header() + repeated_size);
    frame.resize(network_offset + header_size);
    append_bytes(frame, payload.subspan(offset, size));
    uint8_t* header = &frame[network_offset];
    if (is_ipv4) {
      header[0] = (header[0] & 0xf0) | header_size / 4;
      visit_options({header + kIpv4HeaderSize, header + header_size}, [&](MutableBytes option) {
        if (offset != 0 && (option[0] & kCopiedOptionFlag) == 0) {
          std::ranges::fill(option, kNoOperationOption);
        }
      });
      finish_ipv4_header(header, header_size + size,
                         (original.offset + offset) / 8 |
                             (is_last && !original.has_more_fragments ? 0 : kMoreFragments));
    } else {
      store_be16(header + 4, header_size + size - kIpv6HeaderSize);
      header[split.end] = next_header;
      header[split.next_header_field] = kIpv6Fragment;
      store_be16(header + split.end + 2, offset | (is_last ? 0 : 1));
      store_be32(header + split.end + 4, identification);
    }
    offset += size;
  }
}

}  // namespace zinnia
