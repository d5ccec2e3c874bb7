#pragma once

#include <absl/container/flat_hash_map.h>

#include "tunnel/outbox.h"

namespace zinnia {

// Forwards the datagrams of other switches' tunnels, which it cannot decrypt.
class Relay {
 public:
  explicit Relay(Outbox& outbox) : outbox_(outbox) {}

  // `header` is of a first hop, and `sender` is the address in `body`. Returns false unless the tag
  // is authentic.
  bool forward_datagram(const RelayHeader& header, Address sender, Bytes body);
  // Of the latest datagram, or Time::min().
  Time get_forward_time() const { return forward_time_; }

 private:
  Outbox& outbox_;
  // By sender and destination. Only keys that have authenticated a datagram.
  absl::flat_hash_map<std::pair<Address, Address>, RelayKey> keys_;
  Time forward_time_ = Time::min();
};

}  // namespace zinnia
