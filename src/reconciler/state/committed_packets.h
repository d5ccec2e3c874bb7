#pragma once

// What contracts commit of a packet thread.

#include "planner/placement.h"
#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// The packets per second that an endpoint's thread processes, in all directions together.
uint64_t sum_committed_packets(const proto::VSwitchConfig& config);
uint64_t sum_committed_packets(const proto::AttachmentUpdate& update);

// The setting `committable_packets_per_s`, or the switch's packet capacity if that is lower.
uint64_t get_committable_packets(const StoreCache& store, const proto::Hello& identity);

// What `packets_per_s` use of a switch like `identity`. Plans count at least that for an endpoint.
Resources get_committed_demand(const StoreCache& store, uint64_t packets_per_s,
                               const proto::Hello& identity);

}  // namespace zinnia::reconciler
