#pragma once

// What contracts commit of a packet thread.

#include "planner/placement.h"
#include "zinnia/control.pb.h"

namespace zinnia::reconciler {

// The packets per second that an endpoint's thread processes, in all directions together.
uint64_t sum_committed_packets(const proto::VSwitchConfig& config);
uint64_t sum_committed_packets(const proto::AttachmentUpdate& update);

// The switch's packet capacity, or a default if it declares none.
uint64_t get_committable_packets(const proto::Hello& identity);

// What `packets_per_s` use of a switch like `identity`. Plans count at least that for an endpoint.
Resources get_committed_demand(uint64_t packets_per_s, const proto::Hello& identity);

}  // namespace zinnia::reconciler
