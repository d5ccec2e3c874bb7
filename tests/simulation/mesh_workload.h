#pragma once

#include "simulation/mesh_tenant.h"

namespace zinnia::simulation {

// Random traffic between all attachments of a MeshTenant, with jumbo frames. Less than one queue's
// limit is ever undelivered, so no queue may drop a packet.
class MeshWorkload {
 public:
  MeshWorkload(Environment& environment, MeshTenant& tenant);

  void stop_traffic() { is_stopped_ = true; }

 private:
  void send_packets();

  Environment& environment_;
  Random random_;
  MeshTenant& tenant_;
  bool is_stopped_ = false;
};

}  // namespace zinnia::simulation
