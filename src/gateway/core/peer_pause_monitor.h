#pragma once

#include "base/gateway_timeouts.h"
#include "gateway/core/port_host.h"
#include "link/gateway_message.h"

namespace zinnia {

// Tells whether another gateway is only *paused*: it sends nothing, but its kernel still accepts
// connections for its process. That of a crashed process refuses them, and a failed machine is
// silent. A paused gateway still has the packets that a takeover would discard.
class PeerPauseMonitor {
 public:
  PeerPauseMonitor(const SliceContext& slice, PortHost& host) : slice_(slice), host_(host) {}

  // To be called at least every kMaxRetryInterval while `gateway` is suspected.
  void probe_gateway(Address gateway, Time now);
  // False once the pause has lasted too long to wait for. It stays true for a while after the
  // gateway has resumed, because other switches may hear it later.
  bool is_paused(Address gateway, bool has_floating_address, Time now) const;

 private:
  bool is_only_kernel_answering(Time now) const;

  const SliceContext& slice_;
  PortHost& host_;
  Address gateway_;
  // Of the present series of probes.
  Time first_probe_time_{};
  Time last_probe_time_{};
  Time answer_time_ = Time::min();
  // Of the last probe that found `gateway_` paused.
  Time paused_time_ = Time::min();
};

}  // namespace zinnia
