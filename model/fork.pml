/*
 * The design of a split by cloning, for one bucket. The programs do not implement it yet: see
 * journal/split-by-cloning.md.
 *
 * The source's replica set is one log whose uncommitted end an election may discard, as
 * replication.pml shows. The three clones are learners of that log until they apply its fork record,
 * and then the replica set of the new shard. The bucket's state is a count of its packets.
 */
#include "common.pml"

#define PACKET_COUNT 3
#define CLONE_COUNT 3
#define MAX_LOG_LENGTH (PACKET_COUNT + 2)
#define MAX_ELECTIONS 2
#define NO_CLONE CLONE_COUNT

mtype = { DATA, FORK, REFUSAL, ERASURE, COPYING, FOLLOWING, FORKED, GONE };

/* The source. Records below `log_start` are freed. */
mtype log[MAX_LOG_LENGTH];
byte log_length;
byte commit_length;
byte log_start;
byte election_count;
byte source_release_count;

/* Each clone has applied this many of the source's records, or after the fork of its own set. */
mtype stages[CLONE_COUNT] = COPYING;
byte positions[CLONE_COUNT];
byte counts[CLONE_COUNT];
/* The first packet whose output the clone has yet to send. */
byte output_cursors[CLONE_COUNT];
byte new_primary = NO_CLONE;
bool has_new_set_committed;
bool has_crashed;

bool is_abort_requested;
bool is_aborted;
byte delivered_count;

hidden byte self;
hidden byte is_only_owner;
hidden byte is_state_exact;
hidden byte is_abort_final;
hidden byte is_flow_in_order;
hidden byte is_release_consistent;
hidden byte can_continue_split;
byte clone;

#define count_stage(stage) ((stages[0] == stage) + (stages[1] == stage) + (stages[2] == stage))
#define has_record_at(kind, index, length) (index < length && log[index] == kind)
#define count_records(kind, length) \
  (has_record_at(kind, 0, length) + has_record_at(kind, 1, length) + \
   has_record_at(kind, 2, length) + has_record_at(kind, 3, length) + has_record_at(kind, 4, length))
#define is_logged(kind) (count_records(kind, log_length) > 0)
#define is_committed(kind) (count_records(kind, commit_length) > 0)
/* The bucket's state in the source at a position. */
#define get_source_count(length) (count_records(ERASURE, length) > 0 -> 0 : count_records(DATA, length))
#define holds_count(index, count) (stages[index] == FORKED && counts[index] >= count)
#define count_holders(count) (holds_count(0, count) + holds_count(1, count) + holds_count(2, count))

inline finish_step() {
  check_property(is_only_owner, new_primary == NO_CLONE || is_committed(FORK));
  check_property(is_abort_final, !is_aborted || !is_committed(FORK));
  /* Once the source has erased the bucket, one crash must leave a clone with every release. */
  check_property(is_release_consistent,
                 !is_committed(ERASURE) && delivered_count <= count_records(DATA, commit_length) ||
                     count_holders(delivered_count) + has_crashed >= 2)
}

inline append_record(kind) {
  printf("the source appends %e\n", kind);
  log[log_length] = kind;
  log_length++
}

inline deliver_packet(cursor) {
  printf("packet %d is delivered\n", cursor);
  check_property(is_flow_in_order, cursor == delivered_count);
  delivered_count++;
  cursor++
}

/* The successor lacks the last uncommitted record. */
inline discard_last_record() {
  printf("an election discards %e\n", log[log_length - 1]);
  election_count++;
  log_length--;
  log[log_length] = 0
}

#define can_copy(self, index) (stages[index] == COPYING && !is_aborted)
inline copy_snapshot() {
  printf("clone %d copies the state at %d\n", clone, commit_length);
  stages[clone] = FOLLOWING;
  positions[clone] = commit_length;
  counts[clone] = get_source_count(commit_length);
  output_cursors[clone] = source_release_count;
  clone = 0
}

#define can_follow(self, index) \
  ((stages[index] == FOLLOWING || stages[index] == FORKED && FAULT_FOLLOW_BEYOND_FORK) && \
   !is_aborted && positions[index] >= log_start && \
   (positions[index] < commit_length || \
    FAULT_START_ON_UNCOMMITTED_FORK && has_record_at(FORK, positions[index], log_length)))
inline apply_record() {
  printf("clone %d applies %e\n", clone, log[positions[clone]]);
  if
  :: log[positions[clone]] == DATA -> counts[clone]++
  :: log[positions[clone]] == ERASURE -> counts[clone] = 0
  :: log[positions[clone]] == FORK ->
     stages[clone] = FORKED;
     IF !FAULT_CLONE_KEEPS_OUTPUTS THEN output_cursors[clone] = counts[clone] END
  :: else -> skip
  fi;
  positions[clone]++;
  clone = 0
}

/* An election of the new set needs two forked clones, and chooses the one with the longer log. */
#define outranks(index, other) (index != other && stages[other] == FORKED && counts[index] >= counts[other])
#define can_lead(self, index) \
  (new_primary == NO_CLONE && stages[index] == FORKED && \
   (index == 0 || stages[0] == GONE && (outranks(index, 1) || outranks(index, 2))))
inline become_primary() {
  printf("clone %d is the new shard's primary\n", clone);
  new_primary = clone;
  IF clone != 0 THEN raise_to(output_cursors[clone], get_minimum(delivered_count, counts[clone])) END;
  clone = 0
}

#define can_replicate(self, index) \
  (new_primary != NO_CLONE && stages[index] == FORKED && counts[index] < counts[new_primary])
inline replicate_record() {
  counts[clone]++;
  clone = 0
}

#define can_crash(self, index) (!has_crashed && stages[index] != GONE)
inline crash_clone() {
  printf("clone %d crashes\n", clone);
  has_crashed = true;
  stages[clone] = GONE;
  IF new_primary == clone THEN new_primary = NO_CLONE END;
  clone = 0
}

#define have_live_clones_applied(position) \
  ((stages[0] != FOLLOWING || positions[0] > position) && \
   (stages[1] != FOLLOWING || positions[1] > position) && \
   (stages[2] != FOLLOWING || positions[2] > position))

init {
  read_search_options();
  do
  /* The source. */
  :: STEP(count_records(DATA, log_length) < PACKET_COUNT &&
              (!is_logged(FORK) || FAULT_PROCESS_AFTER_FORK && !is_logged(ERASURE)),
          check_property(is_only_owner, !is_committed(FORK));
          check_property(is_state_exact, !is_logged(ERASURE));
          append_record(DATA))
  :: STEP(commit_length < log_length, commit_length++)
  :: STEP(commit_length < log_length && election_count < MAX_ELECTIONS, discard_last_record())
  :: STEP(source_release_count < count_records(DATA, commit_length),
          deliver_packet(source_release_count))
  :: STEP(!is_logged(FORK) && (!is_logged(REFUSAL) || FAULT_FORK_IGNORES_REFUSAL) &&
              log_length < MAX_LOG_LENGTH &&
              (count_stage(FOLLOWING) == CLONE_COUNT ||
               FAULT_FORK_BEFORE_COPY && count_stage(FOLLOWING) > 0) &&
              (source_release_count == count_records(DATA, log_length) ||
               FAULT_FORK_BEFORE_OUTPUTS_LEAVE),
          append_record(FORK))
  :: STEP(is_abort_requested && !is_logged(FORK) && !is_logged(REFUSAL), append_record(REFUSAL))
  :: STEP(is_committed(FORK) && !is_logged(ERASURE) &&
              (has_new_set_committed || FAULT_ERASE_BEFORE_NEW_SET_COMMITS),
          append_record(ERASURE))
  :: STEP(log_start < commit_length &&
              (have_live_clones_applied(log_start) || is_aborted ||
               FAULT_FREE_LOG_AT_FORK && is_committed(FORK)),
          log_start++)

  /* The controller. It aborts when a clone is lost, or at any other time. */
  :: STEP(!is_abort_requested, is_abort_requested = true)
  :: STEP(!is_aborted && (is_committed(REFUSAL) || FAULT_ABORT_WITHOUT_REFUSAL && is_abort_requested &&
                                                       !is_committed(FORK)),
          is_aborted = true)

  /* The clones. */
  :: INDEXED_STEP(can_copy, clone, CLONE_COUNT, copy_snapshot())
  :: INDEXED_STEP(can_follow, clone, CLONE_COUNT, apply_record())
  :: INDEXED_STEP(can_lead, clone, CLONE_COUNT, become_primary())
  :: INDEXED_STEP(can_replicate, clone, CLONE_COUNT, replicate_record())
  :: INDEXED_STEP(can_crash, clone, CLONE_COUNT, crash_clone())
  :: STEP(!has_new_set_committed && new_primary != NO_CLONE && count_stage(FORKED) >= 2,
          has_new_set_committed = true)
  :: STEP(new_primary != NO_CLONE && counts[new_primary] < PACKET_COUNT,
          check_property(is_state_exact, counts[new_primary] >= delivered_count);
          counts[new_primary]++)
  :: STEP(new_primary != NO_CLONE && output_cursors[new_primary] < counts[new_primary] &&
              (count_holders(output_cursors[new_primary] + 1) >= 2 || FAULT_CLONE_RELEASES_ALONE),
          deliver_packet(output_cursors[new_primary]))
  :: timeout -> break
  od;
  atomic {
    check_property(can_continue_split,
                   delivered_count == PACKET_COUNT && (is_aborted || is_committed(ERASURE)))
  }
}
