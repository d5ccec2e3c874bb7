// One tenant frame through src/packet. Without tables it runs far more inputs than `packets`.
#include <algorithm>
#include <functional>

#include "base/protocol.h"
#include "fuzz/pipelines.h"
#include "packet/fragment.h"
#include "packet/reply.h"
#include "packet/rewrite.h"

namespace zinnia::fuzz {
namespace {

struct Options {
  uint8_t keeps_checksums;
  uint8_t fragment_size;
  uint16_t port;
  std::array<uint8_t, 16> address;
};

PacketView parse_output(ByteVector& frame) {
  PacketView view;
  check_invariant(view.parse_frame(frame) == ParseResult::kOk, "an output is well-formed");
  return view;
}

void check_reply(ByteVector frame) {
  check_invariant(parse_output(frame).has_valid_transport_checksum(),
                  "a reply has a valid checksum");
}

void check_replies(const PacketView& view) {
  if (!can_answer_with_error(view)) {
    return;
  }
  check_reply(make_icmp_error(view, IcmpError::kTooBig, {}, kMinIpv6Mtu));
  if (view.has_ports() && view.get_protocol() == kProtocolTcp) {
    check_reply(make_tcp_reset(view));
  } else if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kQuery) {
    check_reply(make_echo_reply(view));
  }
}

void check_fragments(const PacketView& view, size_t max_size) {
  std::vector<ByteVector> frames;
  split_datagram(view, max_size, 1, frames);
  if (frames.size() < 2) {
    return;
  }
  ByteVector payload;
  for (ByteVector& frame : frames) {
    PacketView fragment;
    // The fragment header can be the ninth extension header.
    if (fragment.parse_frame(frame) == ParseResult::kUnsupported) {
      return;
    }
    fragment = parse_output(frame);
    check_invariant(
        fragment.is_fragment() && read_fragment_header(fragment).offset == payload.size(),
        "fragments are contiguous");
    append_bytes(payload, fragment.get_transport_bytes());
  }
  ByteVector whole = make_whole_datagram(parse_output(frames[0]), payload);
  check_invariant(
      std::ranges::equal(parse_output(whole).get_transport_bytes(), view.get_transport_bytes()),
      "fragments join into their datagram");
}

void check_rewrites(ByteVector frame, const Options& options) {
  const PacketView view = parse_output(frame);
  const Bytes address = Bytes(options.address).first(view.get_address_size());
  // An ICMP message of zeros is invalid only because of the sign of its checksum.
  const bool was_valid = view.has_valid_transport_checksum() ||
                         (view.is_icmp() && view.get_address_size() == 4 &&
                          std::ranges::all_of(view.get_transport_bytes(), std::logical_not()));
  for (const PacketEnd end : {PacketEnd::kSource, PacketEnd::kDestination}) {
    rewrite_endpoint(view, end, address, options.port);
  }
  if (get_hop_limit(view) > 0) {
    decrement_hop_limit(view);
  }
  if (view.get_address_size() == 4) {
    set_identification(view, options.port);
  }
  check_invariant(parse_output(frame).has_valid_transport_checksum() == was_valid,
                  "a rewrite keeps a checksum valid or invalid");
}

void run_input(Bytes input) {
  ByteReader reader(input);
  const auto options = reader.read_object<Options>();
  ByteVector frame;
  append_bytes(
      frame, reader.get_remaining().first(std::min(reader.get_remaining().size(), kMaxPacketSize)));
  if (options.keeps_checksums == 0) {
    repair_checksums(frame);
  }
  PacketView view;
  if (view.parse_frame(frame) != ParseResult::kOk ||
      view.get_network_protocol() == NetworkProtocol::kOther) {
    return;
  }
  check_replies(view);
  if (!view.is_fragment()) {
    check_fragments(view, options.fragment_size);
  }
  check_rewrites(frame, options);
  PacketView quoted;
  if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kError &&
      quoted.parse_quoted_packet(view) == ParseResult::kOk) {
    rewrite_endpoint(quoted, PacketEnd::kDestination,
                     Bytes(options.address).first(view.get_address_size()), options.port);
    check_invariant(quoted.parse_quoted_packet(view) == ParseResult::kOk,
                    "a rewritten quote is well-formed");
  }
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds;
  for (const ByteVector& conversation : get_conversations()) {
    for (const Step& step : parse_steps(conversation)) {
      append_object(seeds.emplace_back(), Options{0, 68, 2000, {198, 51, 100, 1}});
      append_bytes(seeds.back(), step.bytes);
    }
  }
  return seeds;
}

}  // namespace

const FuzzTarget kHeadersTarget = {"headers", run_input, make_seeds, 50000};

}  // namespace zinnia::fuzz
