#pragma once

#include "simulation/profile.h"

namespace zinnia::simulation {

// A slice with three or more attachments. Attachment N has the network 10.N.0.0/16, and is linked
// to router N modulo `router_count`. Several routers form a ring, and route in one direction.
struct MeshOptions {
  size_t router_count = 1;
  // By attachment index.
  std::vector<size_t> gateway_indexes{0, 1, 1};
};

// Replaces the attachments, vswitches and links of `spec`. Link N is that of attachment N.
void set_mesh_topology(proto::SliceSpec& spec, const MeshOptions& options);

// Appends a vswitch with two ports, and splits link `link_index` with it.
void insert_vswitch(proto::SliceSpec& spec, int link_index);

void draw_mesh_topology(Random& random, proto::SliceSpec& spec);

}  // namespace zinnia::simulation
