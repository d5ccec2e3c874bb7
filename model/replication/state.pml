/* The state of the replicas, the network, the controller and the gateway. */

/*
 * Epoch 1 is the first set, later odd epochs are fences, and a move from epoch E creates E + 1.
 * The progress check may add one fence.
 */
#define EPOCH_COUNT (5 + 2 * MAX_FENCES)
#define is_handoff_epoch(epoch) ((epoch) % 2 == 0)
#define make_view(epoch, term) (16 * (epoch) + (term))
#define get_epoch(view) ((view) / 16)
#define get_term(view) ((view) % 16)

/* A checkpoint record is stored as its view, and a handoff as the view (new epoch, 0). */
#define DATA_RECORD 1
#define REFUSAL_RECORD 2
#define GENERATION_RECORD 3
#define CONFIG_RECORD 4
#define starts_view(record) (get_epoch(record) > 0)
#define is_handoff(record) (starts_view(record) && get_term(record) == 0)
#define LOG_CAPACITY \
  (7 + MAX_DATA_RECORDS + MAX_ELECTIONS + 3 * MAX_FENCES + MAY_RESTART_GATEWAY + MAY_REPLACE_LINK)

#define count_bits(mask) \
  (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4) + \
   has_bit(mask, 5))

#define FOLLOWER 0
#define CANDIDATE 1
#define PRIMARY 2

typedef Log {
  byte records[LOG_CAPACITY];
  byte length;
  /* The prefix that the owner knows to be committed. */
  byte commit_position
}

typedef Replica {
  Log log;
  byte view;
  byte log_view;
  /* The view of its latest vote in an epoch whose handoff it has not applied. */
  byte early_vote_view;
  /* The view of a vote that is in flight to this replica. */
  byte granted_view;
  /* For each epoch, a bit mask of the terms in which this replica was the primary. */
  byte authored_terms[EPOCH_COUNT];
  byte placement_version;
  byte role;
  bit has_voted;
  bit is_complete
}

/* All that a replica sent in its latest term as primary. It stays deliverable after a crash. */
typedef Stream {
  Log log;
  byte view;
  byte sync_position;
  /* The highest acknowledgement in flight to the primary. */
  byte acknowledged_position
}

typedef ReplicaSet {
  /* Excludes destroyed members, so an index that is used again is a new replica ID. */
  byte members;
  /* Includes destroyed members. */
  byte size;
  byte planned_primary
}

Replica replicas[REPLICA_COUNT];
Stream streams[REPLICA_COUNT];
ReplicaSet sets[EPOCH_COUNT];
byte live_replicas = INITIAL_SET | PENDING_SET;

/* The placement. `fence_epochs` is indexed by placement version. */
byte previous_epoch;
byte current_epoch = 1;
byte pending_epoch = (PENDING_SET != 0) * 2;
byte named_replicas = INITIAL_SET | PENDING_SET;
byte latest_version;
byte fence_epochs[2 * MAX_FENCES + 2];
byte survivor_mask;
bit is_survivor_named;
/* A survivor was named, and no move from it has committed. */
bit is_recovering;
bit is_aborted;

/* The gateway. */
byte gateway_version;
byte accepted_view;
bit has_gateway_restarted;
bit is_link_replaced;
bit is_standby_removed;

/* History variables for the properties and the bounds. No protocol rule reads them. */
Log released;
byte started_terms[EPOCH_COUNT];
byte highest_started_view;
byte data_record_count;
byte election_count;
byte crash_count;
byte fence_count;

/* Temporary values within one step. */
hidden byte position, common_length, release_length, target_length, scan_index;
hidden byte is_found, lowest_view, next_view, term_bit;

/* The properties. */
hidden byte is_release_consistent, is_only_writer, is_abort_final;
hidden byte has_survivor_all_releases, can_continue, can_continue_without_controller;

#define get_fence(replica) fence_epochs[replicas[replica].placement_version]
#define get_own_epoch(replica) get_epoch(replicas[replica].view)
#define get_log_epoch(replica) get_epoch(replicas[replica].log_view)
#define get_length(replica) replicas[replica].log.length
#define is_member(replica, epoch) has_bit(sets[epoch].members, replica)
#define is_primary(replica) (replicas[replica].role == PRIMARY)
#define is_epoch_allowed(replica, epoch) \
  ((epoch) >= get_fence(replica) || FAULT_REPLICA_IGNORES_FENCE)
#define is_active(replica) \
  (replicas[replica].is_complete && is_epoch_allowed(replica, get_own_epoch(replica)))
#define ends_in_handoff(checked_log) \
  (checked_log.length > 0 && is_handoff(checked_log.records[checked_log.length - 1]))
#define has_undecided_handoff(replica) \
  (replicas[replica].log.commit_position < get_length(replica) && \
   ends_in_handoff(replicas[replica].log))
#define get_log_rank(replica) (32 * replicas[replica].log_view + get_length(replica))

inline append_record(extended_log, new_record) {
  assert(extended_log.length < LOG_CAPACITY);
  extended_log.records[extended_log.length] = new_record;
  extended_log.length++
}

inline truncate_log(truncated_log, new_length) {
  do
  :: truncated_log.length > new_length ->
    truncated_log.length--;
    truncated_log.records[truncated_log.length] = 0
  :: else -> break
  od;
  truncated_log.commit_position = get_minimum(truncated_log.commit_position, truncated_log.length)
}

/* Appends the records of `source_log` from the end of `target_log` up to `new_length`. */
inline extend_log(target_log, source_log, new_length) {
  do
  :: target_log.length < new_length ->
    target_log.records[target_log.length] = source_log.records[target_log.length];
    target_log.length++
  :: else -> break
  od;
  skip
}

/* Sets `common_length`. */
inline find_common_prefix(left_log, right_log) {
  common_length = 0;
  do
  :: common_length < left_log.length && common_length < right_log.length &&
     left_log.records[common_length] == right_log.records[common_length] -> common_length++
  :: else -> break
  od;
  skip
}

/* Sets `is_found`. */
inline find_record(searched_log, end_position, record) {
  is_found = false;
  for (position : 1 .. end_position) {
    is_found = is_found || searched_log.records[position - 1] == record
  }
  skip
}

inline drop_undecided_handoff(replica) {
  target_length = get_length(replica) - has_undecided_handoff(replica);
  truncate_log(replicas[replica].log, target_length)
}

inline update_log_view(replica) {
  replicas[replica].log_view = make_view(1, 1);
  for (position : 1 .. get_length(replica) - has_undecided_handoff(replica)) {
    raise_to(replicas[replica].log_view, replicas[replica].log.records[position - 1])
  }
  skip
}

/* Property: no released record is contradicted. Releases `release_length` records. */
inline release_records(releasing_log) {
  extend_log(released, releasing_log, release_length);
  find_common_prefix(released, releasing_log);
  check_property(is_release_consistent, common_length >= release_length)
}

/* Without fences every commit is final, so those searches release a record at its first commit. */
inline commit_records(replica, end_position) {
  raise_to(replicas[replica].log.commit_position, end_position);
#if MAX_FENCES == 0
  release_length = end_position;
  release_records(replicas[replica].log)
#endif
}

inline clear_stream(replica) {
  truncate_log(streams[replica].log, 0);
  streams[replica].view = 0;
  streams[replica].sync_position = 0;
  streams[replica].acknowledged_position = 0
}

/* Merges states that differ only in messages that every receiver would ignore. */
inline discard_obsolete_messages() {
  lowest_view = 255;
  for (scan_index : 0 .. REPLICA_COUNT - 1) {
    IF replicas[scan_index].is_complete THEN
      lowest_view = get_minimum(lowest_view, replicas[scan_index].view)
    END;
    IF replicas[scan_index].granted_view < replicas[scan_index].view THEN
      replicas[scan_index].granted_view = 0
    END
  }
  for (scan_index : 0 .. REPLICA_COUNT - 1) {
    IF !is_primary(scan_index) THEN
      streams[scan_index].acknowledged_position = 0;
      IF streams[scan_index].view < lowest_view &&
         (MAX_FENCES == 0 || streams[scan_index].log.commit_position == 0 ||
          get_epoch(streams[scan_index].view) < fence_epochs[gateway_version] && is_recovering) THEN
        clear_stream(scan_index)
      END
    END
  }
  skip
}

/* A crash, or the freeing of a replica that the placement no longer names. */
inline destroy_replica(replica) {
  truncate_log(replicas[replica].log, 0);
  replicas[replica].granted_view = 0;
  replicas[replica].early_vote_view = 0;
  replicas[replica].placement_version = 0;
  replicas[replica].role = FOLLOWER;
  replicas[replica].has_voted = false;
  replicas[replica].view = 0;
  replicas[replica].log_view = 0;
  replicas[replica].is_complete = false;
  for (scan_index : 1 .. EPOCH_COUNT - 1) {
    replicas[replica].authored_terms[scan_index] = 0;
    remove_bits(sets[scan_index].members, get_bit(replica))
  }
  remove_bits(live_replicas, get_bit(replica));
  remove_bits(named_replicas, get_bit(replica));
  remove_bits(survivor_mask, get_bit(replica))
}

inline crash_replica(replica) {
  printf("replica %d crashes\n", replica);
  crash_count++;
  if
  :: FAULT_RESTART_KEEPS_REPLICA_ID ->
    truncate_log(replicas[replica].log, 0);
    update_log_view(replica);
    replicas[replica].role = FOLLOWER
  :: else -> destroy_replica(replica)
  fi
}
