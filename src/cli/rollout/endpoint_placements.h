#pragma once

#include <map>
#include <string>

#include "cli/rollout/inventory.h"

namespace zinnia::cli {

// A vswitch, a shard or an attachment.
struct EndpointPlacement {
  bool uses_machine(const Machine& machine) const;

  bool is_attachment = false;
  // Those with a replica, an open port or a lane.
  NameSet switches;
  // Empty if it is protected.
  std::string problem;
};

// By SLICE/NAME.
using EndpointPlacements = std::map<std::string, EndpointPlacement>;

EndpointPlacements list_endpoint_placements(const proto::SliceList& slices);

// Returns UNAVAILABLE if a vswitch on `machine` is not protected, or an endpoint on it also uses
// one of `busy_machines`.
absl::Status check_redundancy(const EndpointPlacements& placements, const Machine& machine,
                              const std::vector<Machine>& busy_machines);

// Returns UNAVAILABLE until each endpoint that was protected in `former_placements` is so again,
// and each attachment has got back those of `returning_gateways` that no other has replaced.
absl::Status check_protection(const EndpointPlacements& placements,
                              const EndpointPlacements& former_placements,
                              const NameSet& returning_gateways);

}  // namespace zinnia::cli
