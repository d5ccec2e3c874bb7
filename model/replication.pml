/*
 * Move, abort and recovery of one vswitch, as in src/replication and src/reconciler.
 *
 * Five replicas, three decisions (one move and two seals, or three seals, in any order) and
 * DATA_RECORDS data records. One seal may allow a fallback. Every message may be delayed without bound or lost, and the controller
 * may seal at any time and use any subset of the answers. That covers crashes, pauses, partitions,
 * false suspicions and every timeout. Snapshots, link cursors, store restores, recoveries with state
 * loss and liveness are not modelled.
 *
 * Properties:
 *   1. Committed logs are prefixes of each other, whichever primary committed them.
 *   2. The base of a recovery holds every committed record.
 *   3. A replica never appends to a log that has diverged from its sender's.
 *   4. An epoch starts at most once.
 *
 * Each FAULT_* macro removes one rule. The search must then find a violation.
 */

#define REPLICAS 5
#define EPOCHS 5
/* Two records take five times as long: journal/protocol-model.md. */
#ifndef DATA_RECORDS
#define DATA_RECORDS 1
#endif

/* A log holds four bits per record: data records count from 1, and epoch E begins with 8 + E. */
#define get_record(log, loop_index) (((log) >> (4 * (loop_index))) & 15)
#define get_prefix(log, length) ((log) & ((1 << (4 * (length))) - 1))
#define is_prefix(log, length, other) (get_prefix(other, length) == (log))
#define get_bit(replica) (1 << (replica))
#define has_bit(mask, replica) (((mask) & get_bit(replica)) != 0)
#define get_lowest_bit(mask) ((mask) & -(mask))

mtype = { STABLE, ARMED, ABORTING, SEALING, PROPOSAL, RESUME_CURRENT, RESUME_PENDING };

typedef Replica {
  int log;
  byte length;
  byte epoch = 1;
  byte sealed_epoch;
  bool is_primary;
  mtype vote
}

/* The replica set of an epoch, and all that its primary has sent. */
typedef Epoch {
  byte primary;
  byte backups;
  byte learners;
  /* The replicas that the seal at this epoch is addressed to. */
  byte seal_recipients;
  /* A recovery has recorded this epoch. */
  bool is_recovered;
  bool has_started;
  byte first_record_end;
  int log;
  byte length
}

Replica replicas[REPLICAS];
Epoch epochs[EPOCHS + 1];

/* The controller's record. */
mtype phase = STABLE;
byte current = 1;
byte pending;
byte last_epoch = 1;
byte base_position;

/* The only move. Its messages stay deliverable after the controller has dropped it. */
byte source_epoch;
byte target_epoch;
bool is_abort_sent;
bool is_handoff_refused;

/*
 * The only seal that allows a fallback. Its messages stay deliverable after the controller has
 * moved on. One epoch stands for both fallback epochs, so property 4 shows that they are exclusive.
 */
byte vote_epoch;
byte vote_current;
byte vote_pending;
bool is_vote_open;
bool has_proposal;
byte proposed_position;

byte data_count;
int committed_log;
byte committed_length;

hidden byte loop_index, base_replica, serving, members, eligible;
hidden int temporary;

#define get_members(epoch) (get_bit(epochs[epoch].primary) | epochs[epoch].backups)
#define get_named_replicas() (get_members(current) | (pending != 0 -> get_members(pending) : 0))
#define can_append(r) (replicas[r].is_primary && replicas[r].sealed_epoch <= replicas[r].epoch)
#define source epochs[source_epoch].primary
#define fallback_epoch (vote_epoch + 1)

/* By default a run with a vote has two decisions, not three: journal/protocol-model.md. */
#ifdef LONG_SEARCH
#define may_open_vote() (last_epoch == 1 || (last_epoch == 2 && phase == ARMED))
#define may_move() (vote_epoch == 0)
#define has_free_epoch() (last_epoch < EPOCHS - (vote_epoch == 0))
#else
#define may_open_vote() (last_epoch <= 2)
#define may_move() true
#define has_free_epoch() (last_epoch < EPOCHS - 1)
#endif

#define is_true_for_any(test) (test(0) || test(1) || test(2) || test(3) || test(4))

inline append_record(r, record) {
  replicas[r].log = replicas[r].log | ((record) << (4 * replicas[r].length));
  replicas[r].length++
}

inline send_log(r, e) {
  epochs[e].log = replicas[r].log;
  epochs[e].length = replicas[r].length
}

inline commit_log(r) {
  if
  :: replicas[r].length > committed_length ->
    assert(is_prefix(committed_log, committed_length, replicas[r].log));
    committed_log = replicas[r].log;
    committed_length = replicas[r].length
  :: else -> assert(is_prefix(replicas[r].log, replicas[r].length, committed_log))
  fi
}

inline start_epoch(r, e) {
  assert(!epochs[e].has_started);
  replicas[r].epoch = e;
  replicas[r].is_primary = true;
  epochs[e].has_started = true;
  epochs[e].first_record_end = replicas[r].length;
  send_log(r, e)
}

/* A follower appends the record at its own position, as it does with byte offsets. */
#define can_receive(r, e) (epochs[e].has_started && e >= replicas[r].sealed_epoch && \
  has_bit(epochs[e].backups | epochs[e].learners, r) && \
  (!replicas[r].is_primary || e > replicas[r].epoch))

inline receive_log(r, e) {
  replicas[r].is_primary = false;
  if
  :: replicas[r].length < epochs[e].length ->
    assert(is_prefix(replicas[r].log, replicas[r].length, epochs[e].log));
    temporary = get_record(epochs[e].log, replicas[r].length);
    append_record(r, temporary);
    replicas[r].epoch = (temporary > 8 -> temporary - 8 : replicas[r].epoch);
    if
    :: target_epoch != 0 && temporary == 8 + target_epoch && epochs[target_epoch].primary == r &&
       !epochs[target_epoch].has_started && replicas[r].sealed_epoch <= target_epoch ->
      start_epoch(r, target_epoch)
    :: else
    fi
  :: else
  fi;
  if
  :: has_bit(epochs[e].backups, r) && replicas[r].length >= epochs[e].first_record_end &&
     replicas[r].length <= epochs[e].length ->
    commit_log(r)
  :: else
  fi
}

#define handle_epoch(r, e) \
  :: d_step { can_receive(r, e) -> receive_log(r, e) } \
  :: d_step { has_bit(epochs[e].seal_recipients, r) && e > replicas[r].sealed_epoch && \
              e > replicas[r].epoch -> replicas[r].sealed_epoch = e } \
  :: d_step { epochs[e].is_recovered && epochs[e].primary == r && e > replicas[r].epoch && \
              e >= replicas[r].sealed_epoch -> append_record(r, 8 + e); start_epoch(r, e) }

#define can_vote(r) \
  (vote_epoch != 0 && replicas[r].sealed_epoch == vote_epoch && replicas[r].epoch < vote_epoch)
#define has_voted_for_proposal(r) (replicas[r].vote == PROPOSAL)

/* The target leads if it holds the handoff, and otherwise the source. */
#define vote_target epochs[vote_pending].primary
#ifdef FAULT_FALLBACK_IGNORES_HANDOFF
#define resumes_pending() false
#else
#define resumes_pending() (vote_pending != 0 && replicas[vote_target].epoch == vote_pending)
#endif
#define get_fallback_vote() (resumes_pending() -> RESUME_PENDING : RESUME_CURRENT)
#define get_fallback_set() (resumes_pending() -> vote_pending : vote_current)
#define get_leader() epochs[get_fallback_set()].primary
#define is_target_sealed() (vote_pending == 0 || replicas[vote_target].sealed_epoch >= vote_epoch)

#define has_fallback_vote(r) (replicas[r].vote == get_fallback_vote())
#define withholds_vote(r) \
  (has_bit(epochs[vote_epoch].seal_recipients, r) && r != get_leader() && !has_fallback_vote(r))
#ifdef FAULT_FALLBACK_WITH_ONE_VOTE
#define has_all_votes() is_true_for_any(has_fallback_vote)
#else
#define has_all_votes() !is_true_for_any(withholds_vote)
#endif

/* One vote for the proposal excludes the fallback, and so releases every other vote. */
#ifdef FAULT_VOTE_TWICE
#define is_vote_free(r) true
#else
#define is_vote_free(r) (replicas[r].vote == 0 || is_true_for_any(has_voted_for_proposal))
#endif

proctype run_replica(byte r) {
end:
  do
  handle_epoch(r, 1)
  handle_epoch(r, 2)
  handle_epoch(r, 3)
  handle_epoch(r, 4)
  handle_epoch(r, 5)
  /* After the first vote for the proposal, only that of its primary has an effect. */
  :: d_step {
    can_vote(r) && has_proposal && is_vote_free(r) &&
    (epochs[vote_epoch].primary == r || !is_true_for_any(has_voted_for_proposal)) ->
    replicas[r].vote = PROPOSAL;
    if
    :: epochs[vote_epoch].primary == r -> append_record(r, 8 + vote_epoch); start_epoch(r, vote_epoch)
    :: else
    fi
  }
  :: d_step {
    can_vote(r) && replicas[r].vote == 0 && is_target_sealed() && r != get_leader() ->
    replicas[r].vote = get_fallback_vote()
  }
  :: d_step {
    can_vote(r) && replicas[r].vote == 0 && r == get_leader() && has_all_votes() ->
    replicas[r].vote = get_fallback_vote();
    epochs[fallback_epoch].primary = r;
    epochs[fallback_epoch].backups = epochs[get_fallback_set()].backups;
    append_record(r, 8 + fallback_epoch);
    start_epoch(r, fallback_epoch)
  }
  :: d_step {
    can_append(r) && data_count < DATA_RECORDS ->
    data_count++;
    append_record(r, data_count);
    loop_index = replicas[r].epoch;
    send_log(r, loop_index);
#ifdef FAULT_RELEASE_BEFORE_COMMIT
    commit_log(r)
#endif
  }
  :: d_step {
    target_epoch != 0 && source == r && replicas[r].epoch == source_epoch && can_append(r) &&
    !is_handoff_refused ->
    append_record(r, 8 + target_epoch);
    if
    :: epochs[target_epoch].primary == r -> start_epoch(r, target_epoch)
    :: else ->
      send_log(r, source_epoch);
      replicas[r].epoch = target_epoch;
      replicas[r].is_primary = false
    fi
  }
  :: d_step {
    is_abort_sent && source == r && replicas[r].epoch == source_epoch && can_append(r) ->
    is_handoff_refused = true
  }
  od
}

/* Copying changes no authority, so a move starts armed, with learners that are far behind. */
inline arm_move(target, target_backups) {
  last_epoch++;
  epochs[last_epoch].primary = target;
  epochs[last_epoch].backups = target_backups;
  epochs[current].learners = get_members(last_epoch) & ~get_members(current);
  source_epoch = current;
  target_epoch = last_epoch;
  pending = last_epoch;
  phase = ARMED
}

#define can_move() (may_move() && phase == STABLE && target_epoch == 0 && has_free_epoch())
#define holds_handoff(r) (replicas[r].epoch == pending)
#define is_ready(r) (!has_bit(get_members(pending), r) || holds_handoff(r))
#define allows_fallback() (is_vote_open && last_epoch == fallback_epoch)
#define seal_epoch (allows_fallback() -> vote_epoch : last_epoch)
#define is_sealed(r) (has_bit(get_named_replicas(), r) && replicas[r].sealed_epoch == seal_epoch)

#ifdef FAULT_ONE_BACKUP_OF_TWO
#define has_backup_quorum(e) ((answers & epochs[e].backups) != 0)
#else
#define has_backup_quorum(e) \
  (epochs[e].backups != 0 && (answers & epochs[e].backups) == epochs[e].backups)
#endif
#define has_quorum(e) (has_bit(answers, epochs[e].primary) || has_backup_quorum(e))

#ifdef FAULT_IGNORE_PENDING_SET
#define has_pending_quorum() true
#else
#define has_pending_quorum() (pending == 0 || has_quorum(pending) || \
  (has_bit(answers, source) && !holds_handoff(source)))
#endif

#ifdef FAULT_IGNORE_BASE_POSITION
#define reaches_base_position() true
#else
#define reaches_base_position() (replicas[base_replica].length >= base_position)
#endif

/* Backups that did not answer stay in the set if the base wrote the newest epoch. */
#ifdef FAULT_KEEP_UNSEALED_BACKUPS
#define is_log_author() true
#else
#define is_log_author() ((!is_vote_open || allows_fallback()) && \
  base_replica == epochs[serving].primary && (serving == current || holds_handoff(base_replica)))
#endif

#define get_rank(r) (replicas[r].epoch * 32 + replicas[r].length * 2 + (r == epochs[serving].primary))
#define choose_answer(r) \
  if :: is_sealed(r) -> answers = answers | get_bit(r) :: true fi
#define has_answered_handoff(r) (has_bit(answers, r) && holds_handoff(r))
#define shows_proposal(r) (replicas[r].vote == PROPOSAL || replicas[r].epoch == vote_epoch)
#define shows_fallback(r) (replicas[r].epoch == fallback_epoch)
#define has_answered_outcome(r) (has_bit(answers, r) && (shows_proposal(r) || shows_fallback(r)))

#ifdef FAULT_IGNORE_PROPOSED_SET
#define has_proposed_quorum() true
#else
#define has_proposed_quorum() (!is_vote_open || !has_proposal || has_quorum(vote_epoch))
#endif

inline install_epoch(e, position) {
  epochs[e].is_recovered = true;
  base_position = position;
  current = e;
  pending = 0;
  is_vote_open = false;
  phase = STABLE
}

inline seal_replicas() {
  last_epoch++;
  epochs[last_epoch].seal_recipients = get_named_replicas();
  phase = SEALING
}

inline record_recovery() {
  serving = (is_handoff_observed -> pending : current);
  base_replica = REPLICAS;
  for (loop_index : 0 .. REPLICAS - 1) {
    if
    :: has_bit(answers, loop_index) && (base_replica == REPLICAS || get_rank(loop_index) > get_rank(base_replica)) ->
      base_replica = loop_index
    :: else
    fi
  }
  if
  :: has_quorum(current) && has_pending_quorum() && has_proposed_quorum() &&
     reaches_base_position() && !(is_vote_open && is_true_for_any(has_answered_outcome)) ->
    assert(is_prefix(committed_log, committed_length, replicas[base_replica].log));
    eligible = (answers | (is_log_author() -> epochs[serving].backups : 0)) & ~get_bit(base_replica);
    members = 0;
    for (loop_index : 1 .. backup_count) {
      temporary = eligible & ~members;
      temporary = ((temporary & get_members(serving)) != 0 -> temporary & get_members(serving) : temporary);
      members = members | get_lowest_bit(temporary)
    }
    epochs[seal_epoch].primary = base_replica;
    epochs[seal_epoch].backups = members;
    if
    :: allows_fallback() -> has_proposal = true; proposed_position = replicas[base_replica].length
    :: else -> install_epoch(last_epoch, replicas[base_replica].length)
    fi
  :: else
  fi
}

init {
  byte answers, backup_count;
  bool is_handoff_observed;
  atomic {
    epochs[1].backups = get_bit(1) | get_bit(2);
    start_epoch(0, 1);
    run run_replica(0); run run_replica(1); run run_replica(2); run run_replica(3);
    run run_replica(4)
  }
end:
  do
  /* Within a site, between sites, to replace a backup, and to a backup. */
  :: d_step { can_move() && epochs[current].backups != 0 -> arm_move(3, epochs[current].backups) }
  :: d_step { can_move() -> arm_move(3, get_bit(4)) }
  :: d_step {
    can_move() ->
    arm_move(epochs[current].primary, get_lowest_bit(epochs[current].backups) | get_bit(3))
  }
  :: d_step {
    can_move() && has_bit(epochs[current].backups, 1) ->
    arm_move(1, get_members(current) & ~get_bit(1))
  }
  :: d_step {
    (phase == ARMED || phase == ABORTING) &&
    is_ready(0) && is_ready(1) && is_ready(2) && is_ready(3) && is_ready(4) ->
    base_position = epochs[pending].first_record_end;
    current = pending;
    pending = 0;
    phase = STABLE
  }
  :: d_step { phase == ARMED -> phase = ABORTING; is_abort_sent = true }
#ifdef FAULT_ABORT_WITHOUT_SOURCE
  :: d_step { phase == ABORTING -> pending = 0; phase = STABLE }
#else
  :: d_step { phase == ABORTING && is_handoff_refused -> pending = 0; phase = STABLE }
#endif
  :: d_step {
    (phase != SEALING || allows_fallback()) && has_free_epoch() -> seal_replicas()
  }
  :: d_step {
    phase != SEALING && vote_epoch == 0 && has_free_epoch() && may_open_vote() ->
    seal_replicas();
    vote_epoch = last_epoch;
    vote_current = current;
    vote_pending = pending;
    is_vote_open = true;
    last_epoch++
  }
  :: d_step {
    is_vote_open && is_true_for_any(shows_proposal) -> install_epoch(vote_epoch, proposed_position)
  }
  :: d_step {
    is_vote_open && is_true_for_any(shows_fallback) ->
    install_epoch(fallback_epoch, epochs[fallback_epoch].first_record_end - 1)
  }
  /* A proposal from answers that precede the fallback equals one that is delivered after it. */
  :: atomic {
    phase == SEALING && !(allows_fallback() && (has_proposal || epochs[fallback_epoch].has_started)) ->
    choose_answer(0); choose_answer(1); choose_answer(2); choose_answer(3); choose_answer(4);
    /* A replica that has not answered may have reported the handoff earlier. */
    if
    :: is_true_for_any(holds_handoff) -> is_handoff_observed = true
    :: !is_true_for_any(has_answered_handoff)
    fi;
    /* A lagging backup, or one on the machine of another, is left out. */
    if :: backup_count = 1 :: backup_count = 2 fi;
    d_step {
      if :: answers != 0 -> record_recovery() :: else fi;
      answers = 0;
      backup_count = 0;
      is_handoff_observed = false
    }
  }
  od
}
