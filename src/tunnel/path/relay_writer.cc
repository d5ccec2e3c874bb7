#include "tunnel/path/relay_writer.h"

#include <algorithm>

#include "base/udp_segmentation.h"

namespace zinnia {

void RelayWriter::append_datagram(Address next_hop, const RelayHeader& header, Bytes body) {
  const size_t size = sizeof(header) + body.size();
  if (bytes_.empty() || next_hop != next_hop_ || size > datagram_size_ ||
      bytes_.size() % datagram_size_ != 0 ||
      bytes_.size() + size > std::min(kMaxBytesPerSend, kMaxDatagramsPerSend * datagram_size_)) {
    flush_datagrams();
    next_hop_ = next_hop;
    datagram_size_ = size;
  }
  append_object(bytes_, header);
  append_bytes(bytes_, body);
}

void RelayWriter::send_datagrams(const RelayTicket& ticket, Address destination, Bytes datagrams,
                                 size_t datagram_size) {
  for (ByteReader reader(datagrams); !reader.is_empty();) {
    const Bytes body = reader.read_bytes(std::min(datagram_size, reader.get_remaining().size()));
    append_datagram(ticket.relay,
                    make_relay_header(RelayHeader::Hop::kFirst, destination,
                                      compute_relay_tag(ticket.key, body)),
                    body);
  }
  flush_datagrams();
}

void RelayWriter::flush_datagrams() {
  if (!bytes_.empty()) {
    sink_(next_hop_, bytes_, datagram_size_);
    bytes_.clear();
  }
}

}  // namespace zinnia
