#pragma once

#include "gateway/port/underlay/hairpin_path.h"
#include "gateway/protocol/echo_state.h"

namespace zinnia {

// Tests the links and the filters between this machine and its routers, before any route leads
// here. Like BFD's echo function (RFC 5881), it sends each router datagrams to the machine's own
// address and to `port`, which the router returns. The machine discards them as martians.
//
// Returns EchoState::hairpin_reply for IP packets of up to `full_size` bytes, or the interface's
// MTU. The result for a router is at most `max_age` old. Blocks, and needs CAP_NET_RAW.
std::optional<EchoReply> probe_hairpins(const NextHopState& next_hop, Address remote, uint16_t port,
                                        size_t full_size, Duration max_age);

}  // namespace zinnia
