#pragma once

// An output that is logged as an edit pins its input, and each direction of a link is freed in
// order. The pins along a closed walk of links would therefore wait for each other. Such a walk
// never leaves a vswitch by the port that it entered, but may use a link in both directions, as it
// does between two rings. Port.closes_cycle interrupts every such walk.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// A vswitch and one of its links.
using CyclePorts = std::set<std::pair<EndpointId, LinkId>>;

// Returns the ports of `slice` that need Port.closes_cycle.
CyclePorts find_cycle_ports(const proto::SliceRecord& slice);

// Sets Port.closes_cycle in `entry` to match `cycle_ports`.
void mark_cycle_ports(const CyclePorts& cycle_ports, proto::SliceRecord::VSwitch& entry);

// Corrects Port.closes_cycle in a slice that an earlier release has compiled.
void reconcile_cycle_ports(Step& step, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
