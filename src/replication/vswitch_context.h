#pragma once

#include "link/range_transfer.h"
#include "replication/state_reclaimer.h"

namespace zinnia {

// What the parts of one vswitch on one switch share.
struct VSwitchContext {
  SliceContext& slice;
  RangeTransfers& transfers;
  EndpointId id;
  EndpointCounters& counters;
  StateReclaimer& reclaimer;
  // Handles packets and the log.
  Task& task;
  // Changes roles and reports the status. It is woken by whatever may affect either.
  Task& control_task;
};

}  // namespace zinnia
