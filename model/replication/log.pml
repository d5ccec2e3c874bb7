/* Appending, undo, commit and snapshots: rules L2 to L6, and H2, H4 and H5 for a handoff record. */

#define can_append(replica) \
  (is_primary(replica) && is_active(replica) && \
   (!has_undecided_handoff(replica) || FAULT_APPEND_AFTER_HANDOFF))

/* F4: a survivor takes no input. */
#define can_take_input(replica) (can_append(replica) && sets[get_own_epoch(replica)].size > 1)

inline send_record(replica, sent_record) {
  printf("replica %d appends record %d\n", replica, sent_record);
  append_record(replicas[replica].log, sent_record);
  append_record(streams[replica].log, sent_record);
  IF FAULT_RELEASE_BEFORE_COMMIT THEN
    release_length = get_length(replica);
    release_records(replicas[replica].log)
  END
}

inline append_once(replica, unique_record) {
  find_record(replicas[replica].log, get_length(replica), unique_record);
  IF !is_found THEN send_record(replica, unique_record) END
}

/* Marks the log as committed up to `applied_length`. H2 and H5 if it then ends in a handoff. */
inline apply_records(replica, applied_length) {
  commit_records(replica, applied_length);
  IF !is_primary(replica) || !has_undecided_handoff(replica) THEN update_log_view(replica) END;
  IF replicas[replica].log_view > replicas[replica].view THEN
    enter_view(replica, replicas[replica].log_view);
    restore_early_vote(replica);
    IF get_term(replicas[replica].view) == 0 && is_voter(replica) &&
       sets[get_own_epoch(replica)].planned_primary == replica THEN
      replicas[replica].view++;
      start_term(replica)
    END
  END
}

/* L4: truncates the log to `common_length`. A sender that contradicts a commit is ignored. */
inline undo_records(replica) {
  IF common_length >= replicas[replica].log.commit_position THEN
    printf("replica %d undoes its log to position %d\n", replica, common_length);
    truncate_log(replicas[replica].log, common_length);
    update_log_view(replica)
  END
}

#define needs_undo(replica) (common_length < get_length(replica) && !FAULT_NO_UNDO)
#define get_stream_epoch(peer) get_epoch(streams[peer].view)
#define is_stream_voter(replica, peer) is_member(replica, get_stream_epoch(peer))
#define can_receive(replica, epoch) \
  (replicas[replica].is_complete && is_epoch_allowed(replica, epoch))

/* L2. A primary sends its log to its set and to the pending set. */
#define can_follow(replica, peer) \
  (streams[peer].view != 0 && replica != peer && \
   (streams[peer].view >= replicas[replica].view || \
    FAULT_ACCEPT_LOWER_VIEW && replicas[replica].log_view <= streams[peer].view) && \
   can_receive(replica, get_stream_epoch(peer)) && \
   (is_handoff_epoch(get_stream_epoch(peer)) -> \
        is_stream_voter(replica, peer) && get_own_epoch(replica) == get_stream_epoch(peer) : \
        is_stream_voter(replica, peer) || is_member(replica, get_stream_epoch(peer) + 1)))

/* L5: sets `target_length` to the next length at which the follower can apply its whole log. */
inline find_applicable_length(replica, peer) {
  target_length = get_minimum(get_length(replica) + 1, streams[peer].log.length);
  /* A batch differs from single records only if a record follows a handoff. */
  IF FAULT_APPEND_AFTER_HANDOFF THEN target_length = streams[peer].log.length END;
  IF target_length > streams[peer].log.commit_position THEN
    if
    :: is_stream_voter(replica, peer) ->
      IF !FAULT_COMMIT_BELOW_SYNC_POSITION THEN
        raise_to(target_length, streams[peer].sync_position)
      END
    :: else -> IF !FAULT_LEARNER_APPLIES_UNCOMMITTED THEN target_length = 0 END
    fi
  END
}

/* L3 removed: the next record comes from the buffered bytes of a lower view. */
inline append_stale_record(replica, peer) {
  for (scan_index : 0 .. REPLICA_COUNT - 1) {
    find_common_prefix(replicas[replica].log, streams[scan_index].log);
    IF scan_index != replica && streams[scan_index].view < streams[peer].view &&
       common_length == get_length(replica) && common_length < target_length &&
       common_length + 1 < streams[scan_index].sync_position THEN
      append_record(replicas[replica].log, streams[scan_index].log.records[common_length])
    END
  }
  skip
}

/* Receives one log message, which changes the view, causes an undo, or extends the log. */
inline follow_stream(replica, peer) {
  find_common_prefix(replicas[replica].log, streams[peer].log);
  if
  :: streams[peer].view > replicas[replica].view ->
    printf("replica %d follows replica %d\n", replica, peer);
    enter_view(replica, streams[peer].view)
  :: streams[peer].view <= replicas[replica].view && needs_undo(replica) -> undo_records(replica)
  :: else ->
    find_applicable_length(replica, peer);
    IF target_length > replicas[replica].log.commit_position THEN
      printf("replica %d applies the log of replica %d to position %d\n", replica, peer,
             target_length);
      IF FAULT_KEEP_UNAPPLIED_BYTES THEN append_stale_record(replica, peer) END;
      extend_log(replicas[replica].log, streams[peer].log, target_length);
      IF is_stream_voter(replica, peer) && target_length >= streams[peer].sync_position THEN
        raise_to(streams[peer].acknowledged_position, target_length)
      END;
      apply_records(replica, target_length)
    END
  fi
}

/* L5. A survivor decides its records alone (F4). */
#define get_decided_position(replica) \
  (sets[get_own_epoch(replica)].size == 1 || \
   FAULT_APPLY_UNCOMMITTED_HANDOFF && has_undecided_handoff(replica) && \
       replicas[replica].log.commit_position + 1 == get_length(replica) -> \
       get_length(replica) : streams[replica].acknowledged_position)
#define can_commit(replica) \
  (is_primary(replica) && is_active(replica) && \
   get_decided_position(replica) > replicas[replica].log.commit_position)

inline advance_commit(replica) {
  target_length = get_decided_position(replica);
  printf("replica %d commits position %d\n", replica, target_length);
  streams[replica].log.commit_position = target_length;
  apply_records(replica, target_length)
}

/* H4: an old member that has applied the handoff ships the log through it to both sets. */
#define ships_as_old_member(replica, peer) \
  (is_member(peer, get_log_epoch(peer) - 1) && \
   (is_member(replica, get_log_epoch(peer)) || is_member(replica, get_log_epoch(peer) - 1)) && \
   (!FAULT_ONLY_PRIMARY_SHIPS_HANDOFF || streams[peer].view != 0) && \
   (!FAULT_STOP_SHIPPING_AT_NEW_PRIMARY || get_epoch(highest_started_view) < get_log_epoch(peer)))
#define ships_as_new_primary(replica, peer) \
  (is_primary(peer) && is_member(replica, get_log_epoch(peer)) && \
   replicas[peer].view >= replicas[replica].early_vote_view)
#define can_catch_up(replica, peer) \
  (get_log_epoch(peer) > get_log_epoch(replica) && is_handoff_epoch(get_log_epoch(peer)) && \
   get_log_epoch(peer) >= get_own_epoch(replica) && is_active(peer) && \
   can_receive(replica, get_log_epoch(peer)) && \
   (ships_as_old_member(replica, peer) || ships_as_new_primary(replica, peer)))

inline catch_up(replica, peer) {
  printf("replica %d catches up from replica %d\n", replica, peer);
  replicas[replica].role = FOLLOWER;
  find_common_prefix(replicas[replica].log, replicas[peer].log);
  IF FAULT_INFER_HANDOFF_FROM_EPOCH && has_undecided_handoff(replica) THEN
    common_length = get_length(replica)
  END;
  if
  :: needs_undo(replica) -> undo_records(replica)
  :: else ->
    target_length = get_length(replica) + !has_undecided_handoff(replica);
    extend_log(replicas[replica].log, replicas[peer].log, target_length);
    apply_records(replica, target_length)
  fi
}

#define can_copy_snapshot(replica, peer) \
  (!replicas[replica].is_complete && pending_epoch != 0 && is_member(replica, pending_epoch) && \
   is_epoch_allowed(replica, pending_epoch - 1) && is_active(peer) && \
   get_log_epoch(peer) == pending_epoch - 1)

/* L6. A snapshot cannot be undone. */
inline copy_snapshot(replica, peer) {
  printf("replica %d copies a snapshot from replica %d\n", replica, peer);
  target_length = (FAULT_SNAPSHOT_BEFORE_COMMIT ->
                   get_length(peer) - has_undecided_handoff(peer) :
                   replicas[peer].log.commit_position);
  extend_log(replicas[replica].log, replicas[peer].log, target_length);
  replicas[replica].is_complete = true;
  apply_records(replica, target_length)
}
