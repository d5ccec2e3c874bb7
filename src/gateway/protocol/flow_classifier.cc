#include "gateway/protocol/flow_classifier.h"

#include "packet/address_hash.h"
#include "packet/fragment.h"

namespace zinnia {
namespace {

constexpr size_t kDatagramCount = 1024;

uint32_t extend_hash_by_value(uint32_t hash, uint32_t value) {
  return extend_hash(hash, view_object(value).data());
}

FlowQueueKey make_key(uint32_t host_hash, uint8_t protocol, uint32_t ports) {
  return {host_hash, extend_hash_by_value(extend_hash_by_value(host_hash, protocol), ports) | 1};
}

}  // namespace

FlowQueueKey FlowClassifier::classify_frame(Bytes frame) {
  PacketView view;
  if (!parse_constant_frame(frame, view)) {
    return make_key(0, 0, 0);
  }
  if (view.get_network_protocol() == NetworkProtocol::kOther) {
    uint32_t hash = uint32_t{view.get_vlan_id()} << 16 | view.get_ether_type();
    for (const size_t offset : {0, 4, 8}) {
      hash = extend_hash(hash, &frame[offset]);
    }
    return make_key(hash, 0, 0);
  }
  return classify_packet(view);
}

FlowQueueKey FlowClassifier::classify_packet(const PacketView& view) {
  const uint32_t host_hash = extend_hash_by_value(hash_addresses(view), view.get_vlan_id());
  const uint8_t protocol = view.get_protocol();
  const Bytes transport = view.get_transport_bytes();
  const bool has_ports =
      (protocol == kProtocolTcp || protocol == kProtocolUdp) && transport.size() >= 4;
  const FlowQueueKey key =
      make_key(host_hash, protocol, has_ports ? load_be32(transport.data()) : 0);
  if (!view.is_fragment()) {
    return key;
  }
  const FragmentHeader header = read_fragment_header(view);
  datagrams_.resize(kDatagramCount);
  Datagram& datagram = datagrams_[scale_hash(extend_hash_by_value(host_hash, header.identification),
                                             datagrams_.size())];
  // Any other protocol may be an extension header that precedes the ports.
  if (header.offset == 0 && has_ports) {
    datagram = {generation_, header.identification, protocol, key};
  }
  if (datagram.generation != generation_ || datagram.identification != header.identification ||
      datagram.protocol != protocol || datagram.key.host_hash != host_hash) {
    return key.get_unknown_key();
  }
  datagram.generation = header.has_more_fragments ? generation_ : 0;
  return datagram.key;
}

}  // namespace zinnia
