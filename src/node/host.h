#pragma once

#include "base/address.h"
#include "base/function_guard.h"
#include "gateway/core/port_host.h"
#include "tunnel/cipher/plaintext_datagrams.h"

namespace zinnia {

// Everything that a Node does to the outside. The daemon implements it with sockets and the
// simulator with queues. No method may block or call back into the node, except
// for Node::count_ingress_drop(), Node::record_egress() and Node::get_slice_id().
class Host : public FunctionGuard, public PortHost {
 public:
  // Sends `datagrams`, which holds consecutive datagrams of `datagram_size` bytes of which only the
  // last may be shorter: at most 64 datagrams and 65,000 bytes, as UDP_SEGMENT takes them. The host
  // may drop them.
  virtual void send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) = 0;

  // Is offered the datagrams before they are encrypted. Returns true if the host has copied them,
  // to encrypt and send them on another thread. Otherwise send_datagrams() follows.
  virtual bool defer_datagrams(const PlaintextDatagrams& /*datagrams*/) { return false; }

  // Sends `message` to every connected controller.
  virtual void send_report(proto::SwitchMessage message) = 0;
};

}  // namespace zinnia
