#pragma once

#include "base/bytes.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// Tests this machine's input rules with a datagram from `config.remote` to `config.local`.
// The datagram arrives on the interface towards `config.remote` without
// leaving the machine. Returns false if it cannot be sent. Blocks, and needs CAP_NET_RAW.
bool send_ingress_probe(const VxlanConfig& config);

// A probe is a VXLAN header that has a VNI and no flags.
bool is_ingress_probe(Bytes datagram);

}  // namespace zinnia
