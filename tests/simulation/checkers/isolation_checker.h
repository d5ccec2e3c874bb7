#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P4. An attachment receives only intact packets that the other side of its own slice sent, a flow
// that another slice opened admits nothing, and a slice's key goes only to switches that serve it.
class IsolationChecker : public Observer {
 public:
  explicit IsolationChecker(Cluster& cluster) : cluster_(cluster) {}

 private:
  void handle_egress(EndpointId attachment_id, Bytes frame) override;
  void handle_update(const SimulatedSwitch& receiver,
                     const proto::ControllerMessage& message) override;

  Cluster& cluster_;
};

}  // namespace zinnia::simulation
