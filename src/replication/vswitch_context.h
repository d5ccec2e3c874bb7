#pragma once

#include "function/compiled_config.h"
#include "link/link_end.h"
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
  // Of the last of `configs`, or zero.
  uint64_t desired_config_version = 0;
  // From the controller, ascending by version: the newest, and those that the log may still bring.
  std::vector<ConfigPointer> configs;
  // See proto::LinkClosure.
  struct LinkClosure {
    Time expiry;
    uint32_t next_peer_generation;
  };
  std::map<LinkId, LinkClosure> link_closures;

  bool is_link_closing(const LinkEnd& end) const {
    const auto entry = link_closures.find(end.link_id);
    return entry != link_closures.end() &&
           (entry->second.next_peer_generation == 0 ||
            end.peer_generation < entry->second.next_peer_generation);
  }
};

}  // namespace zinnia
