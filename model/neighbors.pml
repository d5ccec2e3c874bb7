/*
 * Rule F3 (b) for two adjacent vswitches, each with a gateway as its other neighbor.
 *
 * Each vswitch has two branches of history: that of its first primary, which the controller can
 * fence, and that of a successor, which its unreachable backups may have elected. Naming the first
 * primary as the survivor discards the successor's branch.
 */

#include "common.pml"

#if !defined(SCENARIO_ADJACENT_VSWITCHES)
#error "Define SCENARIO_ADJACENT_VSWITCHES."
#endif

/* An odd placement version is a fence, and the next withdraws it. Vswitch 1 has one more. */
#ifndef MAX_VERSION
#define MAX_VERSION 1
#endif
#define is_fence(version) ((version) % 2 == 1)

#define FIRST 0
#define SUCCESSOR 1
#define get_neighbor(v) (1 - (v))

/* What a log records about the neighboring vswitch. */
typedef LinkState {
  byte version;
  bit has_accepted_successor;
  /* History variable: the state depends on a message from the neighbor's successor. */
  bit depends_on_successor
}

typedef Branch {
  LinkState appended;
  LinkState committed
}

typedef VSwitch {
  Branch branches[2];
  byte version;
  byte gateway_version;
  bit has_gateway_accepted_successor;
  bit has_successor;
  bit is_recovered;
  /* History variable: a packet that a gateway accepted depends on the successor's branch. */
  bit is_successor_released
}

VSwitch vswitches[2];

hidden byte branch_index;

/* The property. */
hidden byte is_no_release_discarded;

#define get_branch(v, b) vswitches[v].branches[b]
#define has_branch(v, b) (b == FIRST || vswitches[v].has_successor)
#define is_new_epoch(v, b) (b == FIRST && vswitches[v].is_recovered)
#define can_commit(v, b) ((b == SUCCESSOR) == vswitches[v].has_successor || is_new_epoch(v, b))
#define passes_fence(v, b, version) (!is_fence(version) || is_new_epoch(v, b))

#define copy_link_state(target, source) \
  target.version = source.version; \
  target.has_accepted_successor = source.has_accepted_successor; \
  target.depends_on_successor = source.depends_on_successor

/* The successor starts with the committed log and a forwarding entry that may be stale. */
inline elect_successor() {
  printf("vswitch %d elects a successor\n", self);
  vswitches[self].has_successor = true;
  copy_link_state(get_branch(self, SUCCESSOR).appended, get_branch(self, FIRST).committed);
  copy_link_state(get_branch(self, SUCCESSOR).committed, get_branch(self, FIRST).committed);
  IF FAULT_FENCE_WITHOUT_VERSION THEN get_branch(self, SUCCESSOR).appended.version = 0 END
}

/* F2: the log holds the version of the fence, so that a stale entry cannot withdraw it. */
#define can_log_entry(v, b) \
  (has_branch(v, b) && get_branch(v, b).appended.version < vswitches[get_neighbor(v)].version)

inline log_entry() {
  get_branch(self, branch_index).appended.version++;
  printf("vswitch %d, branch %d logs version %d\n", self, branch_index,
         get_branch(self, branch_index).appended.version)
}

/* F2. A deposed primary also takes input, but cannot commit it. */
#define can_accept_successor(v, b) \
  (has_branch(v, b) && vswitches[get_neighbor(v)].has_successor && \
   !is_fence(get_branch(v, b).appended.version))

inline accept_successor() {
  printf("vswitch %d, branch %d accepts its neighbor's successor\n", self, branch_index);
  get_branch(self, branch_index).appended.has_accepted_successor = true;
  get_branch(self, branch_index).appended.depends_on_successor = true
}

inline commit_log() {
  printf("vswitch %d, branch %d commits\n", self, branch_index);
  copy_link_state(get_branch(self, branch_index).committed,
                  get_branch(self, branch_index).appended);
  IF FAULT_ACCEPTED_VIEW_IS_NOT_LOGGED THEN
    get_branch(self, branch_index).committed.has_accepted_successor = false
  END
}

#define can_release(v, b) (has_branch(v, b) && passes_fence(v, b, vswitches[v].gateway_version))

inline release_outputs() {
  printf("vswitch %d, branch %d releases to its gateway\n", self, branch_index);
  IF branch_index == SUCCESSOR THEN
    vswitches[self].has_gateway_accepted_successor = true;
    vswitches[self].is_successor_released = true
  END;
  IF get_branch(self, branch_index).committed.depends_on_successor THEN
    vswitches[get_neighbor(self)].is_successor_released = true
  END
}

#define is_fence_open(v) (is_fence(vswitches[v].version) && !vswitches[v].is_recovered)
#define is_gateway_proof(v) \
  (is_fence_open(v) && vswitches[v].gateway_version == vswitches[v].version && \
   !vswitches[v].has_gateway_accepted_successor)
#define is_link_proof(v, link) \
  (link.version == vswitches[v].version && !link.has_accepted_successor)

/* The first primary's log has input from a branch that its neighbor has discarded. */
#define has_discarded_input(v) \
  (vswitches[get_neighbor(v)].is_recovered && get_branch(v, FIRST).appended.has_accepted_successor)

/* F3 (b) on the report of the neighbor's primary in branch `b`. */
#define can_recover_alone(v, b) \
  (is_gateway_proof(v) && has_branch(get_neighbor(v), b) && \
   (b == FIRST || !vswitches[get_neighbor(v)].is_recovered || FAULT_COUNT_DISCARDED_PRIMARY) && \
   (!has_discarded_input(v) || FAULT_SURVIVOR_HAS_DISCARDED_INPUT) && \
   (is_link_proof(v, get_branch(get_neighbor(v), b).committed) || \
    FAULT_REPORT_UNCOMMITTED_FENCE && is_link_proof(v, get_branch(get_neighbor(v), b).appended)))

/* F3 (b) on the reports of both survivors. */
#define can_recover_group() \
  (is_gateway_proof(0) && is_gateway_proof(1) && \
   (!get_branch(0, FIRST).appended.has_accepted_successor && \
        !get_branch(1, FIRST).appended.has_accepted_successor || \
    FAULT_GROUP_IGNORES_ACCEPTED_VIEW))

/* The update that names the survivor also carries its neighbor's present forwarding entry. */
inline name_survivor(vswitch_id) {
  printf("the controller names the survivor of vswitch %d\n", vswitch_id);
  vswitches[vswitch_id].is_recovered = true;
  IF !FAULT_SURVIVOR_HAS_STALE_ENTRY THEN
    get_branch(vswitch_id, FIRST).appended.version = vswitches[get_neighbor(vswitch_id)].version
  END
}

#define is_release_discarded(v) (vswitches[v].is_recovered && vswitches[v].is_successor_released)

inline finish_step() {
  check_property(is_no_release_discarded, !is_release_discarded(0) && !is_release_discarded(1))
}

#define BRANCH_STEP(predicate, action) INDEXED_STEP(predicate, branch_index, 2, action)

proctype run_vswitch(byte self) {
  do
  :: STEP(!vswitches[self].has_successor, elect_successor())
  :: BRANCH_STEP(can_log_entry, log_entry())
  :: BRANCH_STEP(can_accept_successor, accept_successor())
  :: BRANCH_STEP(can_commit, commit_log())
  :: BRANCH_STEP(can_release, release_outputs())
  :: STEP(vswitches[self].gateway_version < vswitches[self].version,
          vswitches[self].gateway_version++)
  :: STEP(vswitches[self].version < MAX_VERSION + self && !vswitches[self].is_recovered,
          vswitches[self].version++;
          printf("vswitch %d gets placement version %d\n", self, vswitches[self].version))
  :: BRANCH_STEP(can_recover_alone, name_survivor(self))
  :: STEP(can_recover_group(),
          name_survivor(self);
          IF !FAULT_GROUP_IN_SEPARATE_TRANSACTIONS THEN name_survivor(get_neighbor(self)) END)
  od
}

init {
  atomic {
    read_search_options();
    run run_vswitch(0);
    run run_vswitch(1)
  }
}
