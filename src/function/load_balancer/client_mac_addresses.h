#pragma once

#include <array>

#include "state/table.h"

namespace zinnia {

// The pairs of MAC addresses with which clients' frames arrive, for the segments that a load
// balancer originates. A flow has room only for an index of one byte, so a new pair may replace
// another once there are about 150.
class ClientMacAddresses {
 public:
  using AddressPair = std::array<uint8_t, 12>;

  // Feature level 2 kept the pairs in `identification_table`, under keys that its
  // IdentificationAllocator does not use. The first write moves them all to `id`.
  ClientMacAddresses(StateStore& store, TableId id, TableId identification_table)
      : pairs_(store, id), level_2_pairs_(store, identification_table) {}

  // Returns the index of the addresses of `frame`, or 0 if they are zero.
  uint8_t record_addresses(Bytes frame);
  // Addresses `frame` as a reply to the frames with `index`.
  void write_reply_addresses(uint8_t index, MutableBytes frame) const;
  // Appends the pair with `index`, if there is one.
  void append_addresses(uint8_t index, ByteVector& output) const;

 private:
  using PairTable = Table<uint64_t, AddressPair>;

  PairTable& prepare_table();
  PairTable::Reference find_pair(uint8_t index) const;

  // At most one of the two has pairs.
  PairTable pairs_;
  PairTable level_2_pairs_;
};

}  // namespace zinnia
