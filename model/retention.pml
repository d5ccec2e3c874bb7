/*
 * Output retention, rules O2 to O5, for one packet on the path gateway, A, B, gateway.
 *
 * Vswitch V reads link V and writes link V + 1. Replication is reduced to what replication.pml
 * checks: a committed record reaches every member and learner that the set had at its append.
 */

#include "common.pml"

/* A set is a bit mask of machine indexes. The gateways are on other machines and do not crash. */
#if defined(SCENARIO_SHARED_MACHINES)
#define MEMBERS_OF_B 7 /* {0, 1, 2} */
#define PRIMARY_OF_B 0
#define SCENARIO_CHANGES 1
#define SCENARIO_CRASHES 2
#elif defined(SCENARIO_SEPARATE_PRIMARIES)
#define MEMBERS_OF_B 14 /* {1, 2, 3} */
#define PRIMARY_OF_B 1
#define SCENARIO_CHANGES 2
#define SCENARIO_CRASHES 1
#else
#error "Define one of the SCENARIO_* macros."
#endif
#define MACHINE_COUNT 4
#define MEMBERS_OF_A 7 /* {0, 1, 2} */
#ifndef MAX_CRASHES
#define MAX_CRASHES SCENARIO_CRASHES
#endif
/* Wrong suspicions and moves together. */
#ifndef MAX_CHANGES
#define MAX_CHANGES SCENARIO_CHANGES
#endif

#define A 0
#define B 1
#define NO_PRIMARY MACHINE_COUNT
#define NO_RECORD 0
#define EDIT_RECORD 1
#define LITERAL_RECORD 2

typedef VSwitch {
  byte members;
  byte learners;
  byte retiring;
  byte primary;
  byte uncommitted_record;
  byte record_recipients;
  /* The machines whose log has the packet's edit record or its literal record. */
  byte edit_holders;
  byte literal_holders;
  /* The present and former primaries that retain the output. */
  byte output_holders;
  bit is_input_committed;
  bit is_output_freed;
  bit is_unsettled;
  /* The primary has received the committed acknowledgement of its output. */
  bit knows_output_committed
}

/* A message that was sent stays deliverable. */
typedef Link {
  /* The machines that have sent the packet. */
  byte senders;
  bit has_committed_acknowledgement;
  bit has_freed_acknowledgement
}

VSwitch vswitches[2];
Link links[3];
bit does_gateway_retain = true;
byte crashed_machines;
byte change_count;
byte crash_count;

hidden byte machine_index, vswitch_index, round_index, checked_machine;

/* The properties. */
hidden byte is_never_skipped, can_continue_delivery, can_continue_settling;

#define FOR_EACH_VSWITCH(index) for (index : A .. B)
#define has_primary(v) (vswitches[v].primary != NO_PRIMARY)
#define primary_holds(v, holders) has_bit(vswitches[v].holders, vswitches[v].primary)
#define has_output(v) (primary_holds(v, output_holders) || primary_holds(v, literal_holders))
#define must_retain(v) (vswitches[v].is_input_committed && !vswitches[v].is_output_freed)
#define has_hole(v) (has_primary(v) && must_retain(v) && !has_output(v))
#define can_append(v) (has_primary(v) && vswitches[v].uncommitted_record == NO_RECORD)
#define is_settled(v) (has_primary(v) && !vswitches[v].is_unsettled)

inline append_record(vswitch_id, record_kind) {
  printf("vswitch %d appends a record of kind %d\n", vswitch_id, record_kind);
  vswitches[vswitch_id].uncommitted_record = record_kind;
  vswitches[vswitch_id].record_recipients =
      vswitches[vswitch_id].members | vswitches[vswitch_id].learners
}

#define can_process(v, machine) \
  (can_append(v) && !vswitches[v].is_input_committed && \
   (v == A -> machine == 0 && does_gateway_retain : has_bit(links[B].senders, machine)))

#define can_commit(v) (vswitches[v].uncommitted_record != NO_RECORD)

inline commit_record(vswitch_id) {
  printf("vswitch %d commits\n", vswitch_id);
  vswitches[vswitch_id].is_input_committed = true;
  add_bits(vswitches[vswitch_id].output_holders, get_bit(vswitches[vswitch_id].primary));
  if
  :: vswitches[vswitch_id].uncommitted_record == EDIT_RECORD ->
    vswitches[vswitch_id].edit_holders = vswitches[vswitch_id].record_recipients
  :: else ->
    add_bits(vswitches[vswitch_id].literal_holders, vswitches[vswitch_id].record_recipients);
    /* A record that precedes a learner does not settle the output. */
    IF (vswitches[vswitch_id].learners & ~vswitches[vswitch_id].record_recipients) == 0 THEN
      vswitches[vswitch_id].is_unsettled = false
    END
  fi;
  vswitches[vswitch_id].uncommitted_record = NO_RECORD;
  vswitches[vswitch_id].record_recipients = 0
}

#define can_send(v) (must_retain(v) && has_output(v))

/* The egress gateway writes the packet to the tenant and acknowledges both offsets. */
inline send_output(vswitch_id) {
  printf("vswitch %d sends from machine %d\n", vswitch_id, vswitches[vswitch_id].primary);
  if
  :: vswitch_id == A ->
    add_bits(links[B].senders, get_bit(vswitches[A].primary))
  :: else ->
    links[B + 1].has_committed_acknowledgement = true;
    links[B + 1].has_freed_acknowledgement = true
  fi
}

/* O2 */
#define can_acknowledge(v) (has_primary(v) && vswitches[v].is_input_committed)
#define may_free_input(v) \
  (vswitches[v].is_output_freed || primary_holds(v, literal_holders) || \
   FAULT_FREE_INPUT_ONE_HOP_ON && vswitches[v].knows_output_committed || \
   FAULT_FREE_INPUT_AT_COMMIT || \
   FAULT_FREE_INPUT_AT_LITERAL_APPEND && vswitches[v].uncommitted_record == LITERAL_RECORD)

inline acknowledge_input(vswitch_id) {
  printf("vswitch %d acknowledges its input, freed = %d\n", vswitch_id, may_free_input(vswitch_id));
  /* The gateway frees nothing at the committed offset. */
  links[vswitch_id].has_committed_acknowledgement = (vswitch_id == B);
  IF may_free_input(vswitch_id) THEN links[vswitch_id].has_freed_acknowledgement = true END;
  /* The earliest time at which the gateway can free the packet is the worst. */
  does_gateway_retain = !links[A].has_freed_acknowledgement
}

#define can_receive_acknowledgement(v) \
  (has_primary(v) && links[v + 1].has_committed_acknowledgement)

inline receive_acknowledgement(vswitch_id) {
  printf("vswitch %d receives an acknowledgement\n", vswitch_id);
  vswitches[vswitch_id].knows_output_committed = FAULT_FREE_INPUT_ONE_HOP_ON;
  IF links[vswitch_id + 1].has_freed_acknowledgement THEN
    vswitches[vswitch_id].is_output_freed = true;
    vswitches[vswitch_id].is_unsettled = false;
    vswitches[vswitch_id].uncommitted_record = NO_RECORD;
    vswitches[vswitch_id].record_recipients = 0;
    vswitches[vswitch_id].edit_holders = 0;
    vswitches[vswitch_id].literal_holders = 0;
    vswitches[vswitch_id].output_holders = 0
  END
}

/* O3 */
#define can_fetch(v) (vswitches[v].output_holders != 0)
#define can_rebuild(v) \
  (primary_holds(v, edit_holders) && (v == A -> does_gateway_retain : can_send(A)) && \
   !FAULT_NO_REBUILD)
#define can_fill_hole(v) (has_hole(v) && (can_fetch(v) || can_rebuild(v)))

inline fill_hole(vswitch_id) {
  printf("vswitch %d fills its hole\n", vswitch_id);
  add_bits(vswitches[vswitch_id].output_holders, get_bit(vswitches[vswitch_id].primary))
}

/* O5. A live holder answers before the timeout; one that does not counts as the crash. */
#define does_upstream_lack_input(v) \
  (v == A -> !does_gateway_retain : \
   vswitches[A].is_output_freed || \
   has_hole(A) && (!can_fill_hole(A) || FAULT_DENY_BEFORE_OWN_SEARCH))
#define can_skip_hole(v) \
  (has_hole(v) && (does_upstream_lack_input(v) || FAULT_SKIP_WITHOUT_ASKING_UPSTREAM) && \
   vswitches[v].output_holders == 0 && \
   !links[v + 1].has_committed_acknowledgement)

/* O4 */
inline require_literals(vswitch_id) {
  IF must_retain(vswitch_id) || can_commit(vswitch_id) THEN
    vswitches[vswitch_id].is_unsettled = true
  END
}

#define can_settle(v) (vswitches[v].is_unsettled && can_append(v) && can_send(v))

/* A record that the successor commits equals one that was committed before this step. */
inline end_term(vswitch_id) {
  vswitches[vswitch_id].primary = NO_PRIMARY;
  vswitches[vswitch_id].uncommitted_record = NO_RECORD;
  vswitches[vswitch_id].record_recipients = 0;
  vswitches[vswitch_id].knows_output_committed = false
}

#define can_elect(v, machine) \
  (has_bit(vswitches[v].members, machine) && \
   (!has_primary(v) || change_count < MAX_CHANGES))

inline elect_primary(vswitch_id, elected_machine) {
  printf("vswitch %d elects machine %d\n", vswitch_id, elected_machine);
  change_count = change_count + has_primary(vswitch_id);
  end_term(vswitch_id);
  vswitches[vswitch_id].primary = elected_machine;
  vswitches[vswitch_id].is_unsettled = false;
  IF !FAULT_SETTLED_AFTER_NEW_TERM THEN require_literals(vswitch_id) END
}

#define can_add_learner(v, machine) \
  (change_count < MAX_CHANGES && has_primary(v) && vswitches[v].learners == 0 && \
   !has_bit(vswitches[v].members | vswitches[v].retiring | crashed_machines, machine))

inline add_learner(vswitch_id, learner_machine) {
  printf("vswitch %d adds a learner on machine %d\n", vswitch_id, learner_machine);
  change_count++;
  vswitches[vswitch_id].learners = get_bit(learner_machine);
  IF !FAULT_SETTLED_AFTER_NEW_LEARNER THEN require_literals(vswitch_id) END
}

/* H1. The learner replaces a live or a crashed member. Any new member may be the next primary. */
#define can_hand_off(v, machine) \
  (vswitches[v].learners != 0 && can_append(v) && \
   (is_settled(v) || FAULT_HANDOFF_WHILE_UNSETTLED) && \
   has_bit(vswitches[v].members | crashed_machines, machine))

inline apply_handoff(vswitch_id, replaced_machine) {
  printf("vswitch %d replaces machine %d\n", vswitch_id, replaced_machine);
  add_bits(vswitches[vswitch_id].retiring, get_bit(replaced_machine) & ~crashed_machines);
  remove_bits(vswitches[vswitch_id].members, get_bit(replaced_machine));
  add_bits(vswitches[vswitch_id].members, vswitches[vswitch_id].learners);
  vswitches[vswitch_id].learners = 0;
  end_term(vswitch_id)
}

inline destroy_replica(vswitch_id, destroyed_machine) {
  remove_bits(vswitches[vswitch_id].members, get_bit(destroyed_machine));
  remove_bits(vswitches[vswitch_id].learners, get_bit(destroyed_machine));
  remove_bits(vswitches[vswitch_id].retiring, get_bit(destroyed_machine));
  remove_bits(vswitches[vswitch_id].record_recipients, get_bit(destroyed_machine));
  remove_bits(vswitches[vswitch_id].edit_holders, get_bit(destroyed_machine));
  remove_bits(vswitches[vswitch_id].literal_holders, get_bit(destroyed_machine));
  remove_bits(vswitches[vswitch_id].output_holders, get_bit(destroyed_machine));
  IF vswitches[vswitch_id].primary == destroyed_machine THEN end_term(vswitch_id) END
}

/* H7 */
#define can_free_replica(v, machine) \
  (has_bit(vswitches[v].retiring, machine) && has_primary(v) && \
   is_settled(v))

/* A crash after both vswitches have settled is a single fault again. */
#define can_crash(v, machine) \
  (v == A && crash_count < MAX_CRASHES && !has_bit(crashed_machines, machine) && \
   (crash_count == 0 || is_settled(A) && is_settled(B)))

inline crash_machine(crashed_machine) {
  printf("machine %d crashes\n", crashed_machine);
  crash_count++;
  add_bits(crashed_machines, get_bit(crashed_machine));
  FOR_EACH_VSWITCH(vswitch_index) { destroy_replica(vswitch_index, crashed_machine) }
  skip
}

#define RECOVERY_ROUND_COUNT 3

/* Runs every protocol step in turn. Only the present primary of A transmits to B. */
inline run_recovery(is_egress_open) {
  for (round_index : 1 .. RECOVERY_ROUND_COUNT) {
    FOR_EACH_VSWITCH(vswitch_index) {
      for (checked_machine : 0 .. MACHINE_COUNT - 1) {
        IF !has_primary(vswitch_index) && can_elect(vswitch_index, checked_machine) THEN
          elect_primary(vswitch_index, checked_machine)
        END
      }
      checked_machine = (vswitch_index == A -> 0 : vswitches[A].primary);
      IF can_process(vswitch_index, checked_machine) && (vswitch_index == A || can_send(A)) THEN
        append_record(vswitch_index, EDIT_RECORD)
      END;
      IF can_fill_hole(vswitch_index) THEN fill_hole(vswitch_index) END;
      IF can_settle(vswitch_index) THEN append_record(vswitch_index, LITERAL_RECORD) END;
      IF can_commit(vswitch_index) THEN commit_record(vswitch_index) END;
      IF can_send(vswitch_index) && (vswitch_index == A || is_egress_open) THEN
        send_output(vswitch_index)
      END;
      IF can_receive_acknowledgement(vswitch_index) THEN receive_acknowledgement(vswitch_index) END;
      IF can_acknowledge(vswitch_index) THEN acknowledge_input(vswitch_index) END
    }
  }
  skip
}

/* Properties: both vswitches settle while the egress is blocked, and the packet then arrives. */
inline check_progress() {
  save_state();
  printf("progress check\n");
  run_recovery(false);
  can_continue_settling = is_settled(A) && is_settled(B);
  run_recovery(true);
  check_property(can_continue_delivery, links[B + 1].has_freed_acknowledgement);
  assert(can_continue_settling);
  restore_state()
}

/* Merges states that differ only in duplicates that B would discard. */
inline finish_step() {
  IF vswitches[B].is_input_committed THEN links[B].senders = 0 END
}

#define MACHINE_STEP(predicate, action) \
  INDEXED_STEP(predicate, machine_index, MACHINE_COUNT, action)

proctype run_vswitch(byte self) {
  do
  :: MACHINE_STEP(can_process, append_record(self, EDIT_RECORD))
  :: STEP(can_commit(self), commit_record(self))
  /* A delivered packet cannot be lost, so only the progress check opens the egress. */
  :: STEP(self == A && can_send(A), send_output(A))
  :: STEP(can_acknowledge(self), acknowledge_input(self))
  :: STEP(can_receive_acknowledgement(self), receive_acknowledgement(self))
  :: STEP(can_fill_hole(self), fill_hole(self))
  :: STEP(can_settle(self), append_record(self, LITERAL_RECORD))
  :: MACHINE_STEP(can_elect, elect_primary(self, machine_index))
  :: MACHINE_STEP(can_add_learner, add_learner(self, machine_index))
  :: MACHINE_STEP(can_hand_off, apply_handoff(self, machine_index))
  :: MACHINE_STEP(can_free_replica,
                  printf("vswitch %d frees its replica on machine %d\n", self, machine_index);
                  destroy_replica(self, machine_index))
  :: MACHINE_STEP(can_crash, crash_machine(machine_index))
  od
}

init {
  atomic {
    d_step {
      read_search_options();
      vswitches[A].members = MEMBERS_OF_A;
      vswitches[B].members = MEMBERS_OF_B;
      vswitches[B].primary = PRIMARY_OF_B
    }
    run run_vswitch(A);
    run run_vswitch(B)
  }
  do
  :: d_step {
      IF is_progress_checked THEN check_progress() END;
      check_property(is_never_skipped, !can_skip_hole(A) && !can_skip_hole(B))
    }
  od
}
