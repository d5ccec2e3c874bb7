/*
 * One movable attachment with three gateways, and the two successive primaries of its vswitch.
 *
 * The vswitch's log is abstract: only the latest primary commits, and a deposed one keeps running.
 * A takeover may start at any time. Offers and the handoff stay in the network for ever, so they may
 * be lost, delayed and duplicated.
 */
#include "common.pml"

#define PACKET_COUNT 2
#ifdef SCENARIO_STREAM_CLIENT
#define GATEWAY_COUNT 2
#define MAX_RESTARTS 0
#define HAS_CLIENT true
#else
#define GATEWAY_COUNT 3
#define MAX_RESTARTS 1
#define HAS_CLIENT false
#endif
/* The source of the planned move, and its target. */
#define SOURCE 0
#define TARGET 1

#define make_view(generation, term) (2 * (generation) + (term))
#define get_generation(view) ((view) / 2)

typedef Gateway {
  bool is_active;
  /* The latest that it has started. */
  byte view;
  byte token;
  /* What the vswitch has confirmed since the stream client connected, or zero. */
  byte min_generation;
  /* The next output to deliver. */
  byte cursor
}

typedef Message {
  /* Zero until it is sent. */
  byte view;
  byte gateway;
  byte token;
  byte cursor
}

Gateway gateways[GATEWAY_COUNT];
Message handoff;
/* One takeover of each primary. */
Message offers[2];
byte appended_generations[2];
bool is_takeover_committed[2];
byte primary;
byte generation = 1;
byte restart_count;

byte output_count;
byte output_generations[PACKET_COUNT];
byte delivered_mask;

/* One ingress packet, which the source has accepted. */
mtype = { UNCOMMITTED, COMMITTED, FREED };
mtype ingress_state = UNCOMMITTED;
byte ingress_holder_mask = get_bit(SOURCE);
bool is_fetching;
bool is_source_stopped;

/* The start record that the stream client follows, and its connections that were open then. */
byte client_view;
byte client_gateway = GATEWAY_COUNT;
byte older_connection_mask;

hidden byte gateway_index;
hidden byte is_delivered_in_order;
hidden byte is_delivered_once;
hidden byte is_move_lossless;

inline finish_step() {
  check_property(is_move_lossless, generation > 1 || restart_count > 0 || ingress_state == FREED ||
                                       ingress_holder_mask != 0)
}

#define can_start(message) \
  (message.view != 0 && message.gateway == self && \
   (message.token == gateways[self].token || FAULT_IGNORE_TOKEN) && \
   (message.view > gateways[self].view || FAULT_START_VIEW_TWICE))

inline start_view(message) {
  gateways[self].is_active = true;
  gateways[self].view = message.view;
  gateways[self].cursor = message.cursor;
  printf("gateway %d starts view %d\n", self, message.view)
}

#define can_deliver() \
  (gateways[self].is_active && gateways[self].cursor < output_count && \
   ((client_gateway == self && client_view == gateways[self].view) || !HAS_CLIENT) && \
   (output_generations[gateways[self].cursor % PACKET_COUNT] == get_generation(gateways[self].view) || \
    FAULT_TAKEOVER_KEEPS_LINK))

inline deliver_output() {
  printf("gateway %d delivers packet %d\n", self, gateways[self].cursor);
  check_property(is_delivered_once, !has_bit(delivered_mask, gateways[self].cursor));
  check_property(is_move_lossless,
                 generation > 1 || delivered_mask == get_bit(gateways[self].cursor) - 1);
  check_property(is_delivered_in_order,
                 !HAS_CLIENT || delivered_mask < get_bit(gateways[self].cursor));
  add_bits(delivered_mask, get_bit(gateways[self].cursor));
  gateways[self].cursor++
}

inline send_handoff() {
  gateways[self].is_active = false;
  handoff.view = gateways[self].view + 1;
  handoff.gateway = TARGET;
  handoff.token = gateways[TARGET].token;
  handoff.cursor = gateways[self].cursor;
  is_fetching = ingress_state == UNCOMMITTED || !FAULT_FETCH_ONLY_UNCOMMITTED;
  printf("gateway %d hands off\n", self)
}

inline forget_attachment() {
  gateways[self].is_active = false;
  gateways[self].view = 0;
  gateways[self].cursor = 0;
  gateways[self].token++;
  remove_bits(ingress_holder_mask, get_bit(self));
  printf("gateway %d restarts\n", self)
}

#define can_follow_start_record() \
  (gateways[self].is_active && \
   ((gateways[self].min_generation != 0 && \
     get_generation(gateways[self].view) >= gateways[self].min_generation) || \
    FAULT_SERVE_UNCONFIRMED_CLIENT) && \
   (gateways[self].view >= client_view || !has_bit(older_connection_mask, self) || \
    FAULT_FOLLOW_LOWER_START_RECORD))

inline reset_connection() {
  gateways[self].min_generation = 0;
  remove_bits(older_connection_mask, get_bit(self));
  client_gateway = (client_gateway == self -> GATEWAY_COUNT : client_gateway)
}

proctype run_gateway(byte self) {
  do
  :: STEP(HAS_CLIENT, reset_connection())
  :: STEP(HAS_CLIENT && gateways[self].min_generation == 0,
          gateways[self].min_generation = generation)
  :: STEP(HAS_CLIENT && appended_generations[0] == 0 && FAULT_CONFIRM_WITHOUT_COMMIT,
          gateways[self].min_generation = 1)
  :: STEP(HAS_CLIENT && can_follow_start_record(),
          client_view = gateways[self].view; client_gateway = self;
          older_connection_mask = get_bit(GATEWAY_COUNT) - 1)
  :: STEP(can_deliver(), deliver_output())
  :: STEP(can_start(handoff), start_view(handoff))
  :: STEP(can_start(offers[0]), start_view(offers[0]))
  :: STEP(can_start(offers[1]), start_view(offers[1]))
  :: STEP(self == SOURCE && gateways[self].is_active && handoff.view == 0, send_handoff())
  :: STEP(self == SOURCE && handoff.view == gateways[self].view + 1 && FAULT_RESUME_AFTER_HANDOFF,
          gateways[self].is_active = true)
  :: STEP(self == TARGET && is_fetching && gateways[self].view == handoff.view &&
              has_bit(ingress_holder_mask, SOURCE),
          is_fetching = false; add_bits(ingress_holder_mask, get_bit(self)))
  /* The drain has said "safe to stop". */
  :: STEP(self == SOURCE && !is_source_stopped && handoff.view != 0 &&
              gateways[TARGET].view == handoff.view && (!is_fetching || FAULT_COMMIT_BEFORE_FETCH),
          is_source_stopped = true; forget_attachment())
  :: STEP(restart_count < MAX_RESTARTS, restart_count++; forget_attachment())
  od
}

#define can_offer(self, gateway) \
  (offers[self].view == 0 && \
   (is_takeover_committed[self] || (appended_generations[self] != 0 && FAULT_OFFER_BEFORE_COMMIT)))

inline send_offer() {
  offers[self].view = make_view(appended_generations[self], 0);
  offers[self].gateway = gateway_index;
  offers[self].token = gateways[gateway_index].token;
  printf("primary %d offers view %d to gateway %d\n", self, offers[self].view, gateway_index)
}

proctype run_primary(byte self) {
  do
  :: STEP(primary < self, primary = self; printf("primary %d is elected\n", self))
  :: STEP(primary == self && output_count < PACKET_COUNT,
          output_generations[output_count] = generation; output_count++)
  :: STEP(primary == self && ingress_state != FREED && !HAS_CLIENT,
          ingress_state = (ingress_state == UNCOMMITTED -> COMMITTED : FREED))
  :: STEP(primary == self && appended_generations[self] == 0,
          appended_generations[self] = generation + 1)
  :: STEP(primary == self && appended_generations[self] > generation,
          generation++; is_takeover_committed[self] = true; offers[self].cursor = output_count)
  :: STEP(primary == self && self == 1 && appended_generations[self] == 0 && generation > 1 &&
              FAULT_SUCCESSOR_REPEATS_OFFER,
          appended_generations[self] = generation; is_takeover_committed[self] = true;
          offers[self].cursor = offers[0].cursor)
  :: INDEXED_STEP(can_offer, gateway_index, GATEWAY_COUNT, send_offer())
  od
}

init {
  atomic {
    read_search_options();
    gateways[SOURCE].is_active = true;
    gateways[SOURCE].view = make_view(1, 0);
    run run_gateway(0);
    run run_gateway(1);
#if GATEWAY_COUNT > 2
    run run_gateway(2);
#endif
    run run_primary(0);
    run run_primary(1)
  }
}
