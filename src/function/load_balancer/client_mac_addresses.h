#pragma once

#include <array>

#include "state/table.h"

namespace zinnia {

// The pairs of MAC addresses with which clients' frames arrive, for the segments that a load
// balancer originates. A flow has room only for an index of one byte, so a new pair may replace
// another once there are about 150.
class ClientMacAddresses {
 public:
  // `id` is that of an IdentificationAllocator, which uses other keys. Replicas of release 0.2.0
  // would refuse a further table.
  ClientMacAddresses(StateStore& store, TableId id) : pairs_(store, id) {}

  // Returns the index of the addresses of `frame`, or 0 if they are zero.
  uint8_t record_addresses(Bytes frame);
  // Addresses `frame` as a reply to the frames with `index`.
  void write_reply_addresses(uint8_t index, MutableBytes frame) const;

 private:
  using AddressPair = std::array<uint8_t, 12>;

  Table<uint64_t, AddressPair> pairs_;
};

}  // namespace zinnia
