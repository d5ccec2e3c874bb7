#pragma once

#include <array>

#include "packet/packet_view.h"
#include "state/table.h"

namespace zinnia {

// Identifies an incomplete datagram, or one of its chunks.
struct DatagramKey {
  // The source, then the destination, then zeros for IPv4.
  std::array<uint8_t, 32> addresses;
  uint32_t identification;
  // See Reassembler::port_ids_.
  uint32_t port;
  // Zero in the key of a datagram.
  uint32_t chunk_index;
  uint16_t vlan_id;
  NetworkProtocol network_protocol;
  // Zero for IPv6, where only the first fragment's protocol counts.
  uint8_t protocol;

  bool operator==(const DatagramKey&) const = default;
};

// A busy sender repeats an IPv4 identification long before a datagram's timeout (RFC 4963). The
// *distance* of an incomplete datagram is the number of datagrams that its sender has started since
// its latest fragment. A *sender* is a DatagramKey without the identification.
class DatagramDistances {
 private:
  struct Count {
    // The sender's started datagrams: now, or at the latest fragment of a datagram.
    uint32_t started_count;
    // Of a sender, whose entry exists while it has incomplete datagrams.
    uint32_t incomplete_count;
    uint32_t reserved;
  };

 public:
  static constexpr size_t kMaxBytesPerDatagram = 2 * sizeof(TableEntry<DatagramKey, Count>);

  DatagramDistances(StateStore& store, TableId id) : store_(store), counts_(store, id) {}

  // Zero for IPv6, and for a datagram from below feature level 5.
  uint32_t get_distance(const DatagramKey& key) const;
  // Adds 1 to the distances of all datagrams of the sender of `key`.
  void count_started_datagram(const DatagramKey& key);
  // The datagram of `key` has stored a fragment. Sets its distance to zero.
  void record_fragment(const DatagramKey& key);
  void erase_datagram(const DatagramKey& key);

 private:
  const StateStore& store_;
  Table<DatagramKey, Count> counts_;
};

}  // namespace zinnia
