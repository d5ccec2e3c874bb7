#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P4. An attachment receives only intact packets that the other side of its own slice sent, and a
// flow that another slice opened admits nothing.
class IsolationChecker : public Observer {
 public:
  explicit IsolationChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

 private:
  void handle_egress(EndpointId attachment_id, Bytes frame) override;

  Cluster& cluster_;
};

}  // namespace zinnia::simulation
