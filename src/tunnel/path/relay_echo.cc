#include "tunnel/path/relay_echo.h"

#include "tunnel/path/path_timeouts.h"

namespace zinnia {

void RelayEcho::send_probes(const proto::RelayTickets& tickets, Time now) {
  const Address address = outbox_.get_address();
  const RouteProbe probe{.version = kRouteProbeVersion,
                         .port = address.get_port(),
                         .ip = address.get_ip(),
                         .sent_at_ns = now.count()};
  for (const proto::RelayTickets::Ticket& entry : tickets.tickets()) {
    const RelayTicket ticket{{entry.relay_address()}, read_relay_key(view_string(entry.key()))};
    keys_[ticket.relay] = ticket.key;
    outbox_.get_relay_writer().send_datagrams(ticket, address, view_object(probe), sizeof(probe));
  }
}

proto::DropReason RelayEcho::handle_probe(const RelayHeader& header, Bytes body, Time now) {
  const auto key = keys_.find(header.get_address());
  if (key == keys_.end()) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  if (compute_relay_tag(key->second, body) != header.tag) {
    return proto::DROP_REASON_TUNNEL_UNAUTHENTICATED;
  }
  const Duration rtt = now - Time(ByteReader(body).read_object<RouteProbe>().sent_at_ns);
  // A later one may be a replay.
  if (rtt <= 2 * kMaxUsableRtt) {
    rtts_[key->first] = rtt;
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

}  // namespace zinnia
