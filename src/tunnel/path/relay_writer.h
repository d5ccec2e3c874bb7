#pragma once

#include <functional>

#include "tunnel/path/relay_header.h"

namespace zinnia {

// Receives consecutive datagrams of `datagram_size` bytes; the last may be shorter.
using DatagramSink =
    std::function<void(Address destination, Bytes datagrams, size_t datagram_size)>;

// Joins consecutive datagrams that have a RelayHeader and the same next hop into one send.
class RelayWriter {
 public:
  // `sink` outlives the writer.
  explicit RelayWriter(const DatagramSink& sink) : sink_(sink) {}

  void append_datagram(Address next_hop, const RelayHeader& header, Bytes body);
  // Sends `datagrams`, which are as for a DatagramSink, through the relay of `ticket`.
  void send_datagrams(const RelayTicket& ticket, Address destination, Bytes datagrams,
                      size_t datagram_size);
  void flush_datagrams();

 private:
  const DatagramSink& sink_;
  ByteVector bytes_;
  Address next_hop_;
  size_t datagram_size_ = 0;
};

}  // namespace zinnia
