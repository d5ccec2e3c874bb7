#pragma once

#include "function/compiled_config.h"
#include "link/link_closures.h"
#include "link/range_fetch.h"
#include "replication/state_reclaimer.h"

namespace zinnia {

class CopyWorker;

// What the parts of one vswitch on one switch share.
struct VSwitchContext {
  SliceContext& slice;
  RangeFetches& transfers;
  EndpointId id;
  EndpointCounters& counters;
  StateReclaimer& reclaimer;
  // Handles packets and the log.
  Task& task;
  // Changes roles and reports the status. It is woken by whatever may affect either.
  Task& control_task;
  // Null if the packet thread builds the tables of learners.
  CopyWorker* copy_worker = nullptr;
  // Of the last of `configs`, or zero.
  uint64_t desired_config_version = 0;
  // From the controller, ascending by version: the newest, and those that the log may still bring.
  std::vector<ConfigPointer> configs;
  // The primary records the progress of their drains.
  mutable LinkClosures link_closures;
};

}  // namespace zinnia
