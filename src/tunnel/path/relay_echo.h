#pragma once

#include <map>

#include "tunnel/outbox.h"

namespace zinnia {

// Tests whether other switches run, by having each relay a RouteProbe back to this one. Unlike a
// tunnel, that needs no key which a controller must first give to them.
class RelayEcho {
 public:
  explicit RelayEcho(Outbox& outbox) : outbox_(outbox) {}

  // `tickets` are for a tunnel from this switch to itself. Sends one probe through each.
  void send_probes(const proto::RelayTickets& tickets, Time now);
  // Returns DROP_REASON_UNSPECIFIED if `body` is an authentic probe of send_probes().
  proto::DropReason handle_probe(const RelayHeader& header, Bytes body, Time now);
  // The round trips to the switches that have answered since the last call.
  std::map<Address, Duration> take_rtts() { return std::exchange(rtts_, {}); }

 private:
  Outbox& outbox_;
  std::map<Address, RelayKey> keys_;
  std::map<Address, Duration> rtts_;
};

}  // namespace zinnia
