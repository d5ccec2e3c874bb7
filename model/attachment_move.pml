/*
 * The ingress of a floating address during one planned move.
 *
 * Every step may be delayed for any time, which covers all pauses and partitions, and a fault switch
 * lets a timeout expire at any time. The vswitch may declare either gateway lost at any time. A
 * stream client is the case in which the target holds no frame.
 */
#include "common.pml"

#define PACKET_COUNT 4
#define SOURCE 0
#define TARGET 1

mtype = { IDLE, ATTRACTING, HANDED_OFF, REFUSED, VACANT, FETCHING, ACTIVE };
mtype source_stage = ATTRACTING;
mtype target_stage = IDLE;
/* Where the underlay sends the tenant's packets. */
byte route = SOURCE;
byte sent_count;
/* The packets in each gateway's link, and those that the target holds before the handoff. */
byte queue_masks[2];
byte held_mask;
/* The vswitch takes the packets in order, and passes over those that are discarded. */
byte cursor;
byte discarded_mask;
byte verdict_mask;
bool is_link_reset;

hidden byte is_lost_only_with_gateway;
hidden byte is_route_live;
hidden byte can_continue_move;

inline finish_step() {
  check_property(is_route_live, source_stage != REFUSED || route == SOURCE)
}

inline discard_packets(mask, gateway) {
  printf("gateway %d discards the packets %d\n", gateway, mask);
  check_property(is_lost_only_with_gateway, mask >> cursor == 0 || has_bit(verdict_mask, gateway));
  add_bits(discarded_mask, mask);
  mask = 0
}

inline send_packet() {
  if
  :: route == TARGET && target_stage == ATTRACTING -> add_bits(held_mask, get_bit(sent_count))
  :: else -> add_bits(queue_masks[route], get_bit(sent_count))
  fi;
  sent_count++
}

/* The source takes over. */
inline reset_link() {
  is_link_reset = true;
  discard_packets(queue_masks[SOURCE], SOURCE);
  discard_packets(queue_masks[TARGET], TARGET);
  source_stage = REFUSED;
  route = SOURCE
}

#define is_lost(gateway) has_bit(verdict_mask, gateway)
#define is_source_drained() (queue_masks[SOURCE] >> cursor == 0)

init {
  read_search_options();
  do
  :: STEP(sent_count < PACKET_COUNT, send_packet())

  /* The source. It refuses only after the target's lease has expired. */
  :: STEP(source_stage == ATTRACTING && route == TARGET, source_stage = HANDED_OFF)
  :: STEP(source_stage == ATTRACTING && (is_lost(TARGET) || FAULT_ATTRACTION_TIMEOUT),
          source_stage = REFUSED; route = SOURCE)
  :: STEP(source_stage == HANDED_OFF && (is_lost(TARGET) || FAULT_HANDOFF_TIMEOUT),
          source_stage = VACANT)

  /* The target. */
  :: STEP(target_stage == IDLE && (source_stage == ATTRACTING || FAULT_ATTRACT_WITHOUT_LEASE),
          target_stage = ATTRACTING; route = TARGET)
  :: STEP(held_mask != 0 && (source_stage == REFUSED || FAULT_HOLD_TIMEOUT),
          discard_packets(held_mask, TARGET))
  :: STEP(target_stage == ATTRACTING && (source_stage == HANDED_OFF || source_stage == VACANT),
          target_stage = FETCHING; queue_masks[TARGET] = held_mask; held_mask = 0)
  :: STEP(target_stage == FETCHING && !is_link_reset,
          target_stage = ACTIVE; add_bits(queue_masks[TARGET], queue_masks[SOURCE]);
          queue_masks[SOURCE] = 0)
  :: STEP(target_stage == FETCHING && !is_link_reset && (is_lost(SOURCE) || FAULT_FETCH_TIMEOUT),
          target_stage = ACTIVE; discard_packets(queue_masks[SOURCE], SOURCE))

  /* The vswitch. */
  :: STEP(has_bit(queue_masks[SOURCE] | queue_masks[TARGET] | discarded_mask, cursor), cursor++)
#ifndef SCENARIO_WITHOUT_TAKEOVER
  :: STEP(!is_lost(SOURCE), add_bits(verdict_mask, get_bit(SOURCE)))
  :: STEP(!is_lost(TARGET), add_bits(verdict_mask, get_bit(TARGET)))
#endif
  :: STEP(source_stage == VACANT &&
              (is_source_drained() || is_lost(SOURCE) || FAULT_RESET_BEFORE_SOURCE_DRAINS),
          reset_link())
  :: timeout -> break
  od;
  atomic {
    check_property(can_continue_move,
                   cursor == PACKET_COUNT && (source_stage == REFUSED || target_stage == ACTIVE))
  }
}
