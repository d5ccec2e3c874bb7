#pragma once

#include "base/bytes.h"
#include "base/protocol.h"
#include "reconciler/reconciler.h"

namespace zinnia::simulation {

class SimulatedSwitch;
struct PacketTag;
struct Slice;

// The events of the clients' record and of the injected faults. An observer must not call into a
// process from a handler; it schedules an action instead.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual void handle_crash(const SimulatedSwitch& /*crashing*/) {}
  // A gateway of a movable attachment has crashed, or another has taken over from it.
  virtual void handle_gateway_loss(EndpointId /*attachment_id*/, size_t /*gateway_index*/) {}
  // A takeover has restarted the attachment's link.
  virtual void handle_link_reset(EndpointId /*attachment_id*/) {}
  // The target of a move reports that it needs nothing more from the source.
  virtual void handle_ingress_transfer(EndpointId /*attachment_id*/, size_t /*gateway_index*/) {}
  // The start of a packet has reached a switch that is no gateway.
  virtual void handle_gateway_transmission(const PacketTag& /*tag*/) {}
  virtual void handle_egress(EndpointId /*attachment_id*/, Bytes /*frame*/) {}
  // Slice::view and the moves have just been read from `api`.
  virtual void handle_views(const Reconciler& /*api*/) {}
  // `before` is empty for a new move.
  virtual void handle_move_change(const proto::MoveView& /*before*/,
                                  const proto::MoveView& /*after*/) {}
  // The API has raised StateLost.
  virtual void handle_state_loss(const Slice& /*slice*/, int /*vswitch_index*/) {}
  // A step of a move or a failover; `actor` is null for a controller's step. It only times faults
  // and traffic, and no checker uses it.
  virtual void handle_protocol_step(EndpointId /*vswitch_id*/, SimulatedSwitch* /*actor*/) {}
  // Called every kTickInterval.
  virtual void handle_tick() {}
  // Called once the cluster has converged and the traffic has stopped.
  virtual void check_final_state() {}
};

inline constexpr Duration kTickInterval = 10ms;

}  // namespace zinnia::simulation
