#pragma once

#include "base/bytes.h"
#include "base/protocol.h"
#include "zinnia/store.pb.h"

namespace zinnia::simulation {

class SimulatedSwitch;

// One record of a committed transaction. An absent record is an empty message.
struct RecordWrite {
  proto::StoreRecord before;
  const proto::StoreRecord& after;
};

// The events that checkers, clients and targeted faults react to. An observer must not call into a
// process from a handler; it schedules an action instead.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual void handle_poll(const SimulatedSwitch& /*polled*/) {}
  // Called while the switch still has its state.
  virtual void handle_crash(const SimulatedSwitch& /*crashing*/) {}
  virtual void handle_report(const SimulatedSwitch& /*sender*/, const proto::SwitchMessage&) {}
  virtual void handle_update(const SimulatedSwitch& /*receiver*/, const proto::ControllerMessage&) {
  }
  virtual void handle_egress(EndpointId /*attachment_id*/, Bytes /*frame*/) {}
  virtual void handle_transaction(const std::vector<RecordWrite>& /*writes*/) {}
  // Called every 10 ms.
  virtual void handle_tick() {}
  // Called once the cluster has converged and the traffic has stopped.
  virtual void check_final_state() {}
};

}  // namespace zinnia::simulation
