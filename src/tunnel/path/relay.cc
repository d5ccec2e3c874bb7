#include "tunnel/path/relay.h"

namespace zinnia {

bool Relay::forward_datagram(const RelayHeader& header, Address sender, Bytes body) {
  const Address destination = header.get_address();
  const auto known = keys_.find(std::pair(sender, destination));
  const RelayKey key = known != keys_.end()
                           ? known->second
                           : derive_relay_key(outbox_.get_relay_secret(), sender, destination);
  if (compute_relay_tag(key, body) != header.tag) {
    return false;
  }
  if (known == keys_.end()) {
    keys_.emplace(std::pair(sender, destination), key);
  }
  forward_time_ = outbox_.get_time();
  outbox_.get_relay_writer().append_datagram(
      destination, make_relay_header(RelayHeader::Hop::kLast, outbox_.get_address(), header.tag),
      body);
  return true;
}

}  // namespace zinnia
