/*
 * Bucket transfers between the two shards of a vswitch, with lanes on either side.
 *
 * A shard's step is one committed record, and a link is a reliable queue: replication.pml and
 * retention.pml check that both hold through failovers and moves. Every step may be delayed for any
 * time, which covers pauses, partitions and stale maps.
 */
#include "common.pml"
#include "shards/scenarios.pml"
#include "shards/state.pml"
#ifdef HAS_EGRESS_LANES
#include "shards/egress_lanes.pml"
#else
#include "shards/receiver.pml"
#endif
#include "shards/transfer.pml"
#include "shards/ingress.pml"

inline stop_events() {
  aborts_left = 0;
  expiries_left = 0;
  route_changes_left = 0;
  lane_changes_left = 0;
  ingress_resets_left = 0;
  egress_resets_left = 0
}

#define has_events_left() \
  (aborts_left + expiries_left + route_changes_left + lane_changes_left + ingress_resets_left + \
   egress_resets_left > 0)

init {
  read_search_options();
#ifdef HAS_HAIRPIN
  if :: outside_bucket = 0 :: outside_bucket = 1 fi;
#endif
  atomic { place_flows_on_ingress_lanes(); place_flows_on_egress_lanes() }
  do
  INGRESS_STEPS
  TRANSFER_STEPS
  EGRESS_STEPS
  /* No further fault or change may be needed to end a wait. */
  :: STEP(has_events_left() && sent_count == PACKET_COUNT, stop_events())
  :: timeout -> break
  od;
  atomic {
    check_property(can_continue_forwarding,
                   !is_progress_checked ||
                       (finished_count == PACKET_COUNT && transfer_version == TRANSFER_COUNT &&
                        is_transfer_finished()))
  }
}
