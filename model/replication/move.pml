/* The decision of a move, and the freeing of replicas: rules H1, H6 and H7. */

hidden byte is_ready;

/* A primary may act on an armed placement at any later time, even after an abort or a fence. */
#define is_armed(replica) \
  (can_append(replica) && !has_undecided_handoff(replica) && \
   !is_handoff_epoch(get_own_epoch(replica)) && sets[get_own_epoch(replica) + 1].size > 0)

/* A learner may be behind its primary, but must hold the whole log of a survivor. */
#define is_caught_up(learner, replica) \
  ((replicas[learner].is_complete || FAULT_HANDOFF_TO_INCOMPLETE_LEARNER) && \
   (sets[get_own_epoch(replica)].size > 1 || replicas[learner].log_view == replicas[replica].view))

/* H1. The primary may not know that a pending member has crashed. */
inline try_handoff(replica) {
  find_record(replicas[replica].log, get_length(replica), REFUSAL_RECORD);
  is_ready = !is_found || get_own_epoch(replica) > 1 || FAULT_HANDOFF_IGNORES_REFUSAL;
  for (scan_index : 0 .. REPLICA_COUNT - 1) {
    is_ready = is_ready && (!is_member(scan_index, get_own_epoch(replica) + 1) ||
                            is_caught_up(scan_index, replica))
  }
  IF is_ready THEN send_record(replica, make_view(get_own_epoch(replica) + 1, 0)) END
}

/* H6 */
inline try_abort(replica) {
  target_length = (FAULT_ABORT_ON_UNCOMMITTED_REFUSAL ->
                   get_length(replica) : replicas[replica].log.commit_position);
  find_record(replicas[replica].log, target_length, REFUSAL_RECORD);
  IF is_found THEN
    printf("the controller aborts the move\n");
    is_aborted = true;
    pending_epoch = 0;
    named_replicas = sets[current_epoch].members
  END
}

/* H6 */
#define proves_handoff(replica) (pending_epoch != 0 && get_log_epoch(replica) == pending_epoch)

inline record_commit() {
  printf("the controller records epoch %d\n", pending_epoch);
  previous_epoch = current_epoch;
  current_epoch = pending_epoch;
  pending_epoch = 0;
  is_recovering = false;
  survivor_mask = 0
}

#define has_committed_term(replica) \
  (is_primary(replica) && replicas[replica].log.commit_position >= streams[replica].sync_position)

/* H7 */
#define can_drop_retiring(replica) \
  (previous_epoch != 0 && fence_epochs[latest_version] < current_epoch && \
   get_own_epoch(replica) == current_epoch && \
   (has_committed_term(replica) || FAULT_FREE_BEFORE_NEW_SET_COMMITS && is_primary(replica)))

inline drop_retiring() {
  printf("the controller drops the retiring members\n");
  previous_epoch = 0;
  named_replicas = sets[current_epoch].members
}

#define can_free(replica) has_bit(live_replicas & ~named_replicas, replica)
