/* Views, votes and the start of a term: rules L1, L2, E1 to E5 and H3. */

inline enter_view(replica, new_view) {
  IF new_view > replicas[replica].view THEN
    IF FAULT_UNDO_AT_STEP_DOWN THEN
      truncate_log(replicas[replica].log, replicas[replica].log.commit_position);
      update_log_view(replica)
    END;
    replicas[replica].view = new_view;
    replicas[replica].role = FOLLOWER;
    replicas[replica].has_voted = false
  END
}

/* L1, H3. Property: one writer per view. */
inline start_term(replica) {
  printf("replica %d starts view (%d, %d)\n", replica, get_own_epoch(replica),
         get_term(replicas[replica].view));
  term_bit = get_bit(get_term(replicas[replica].view));
  check_property(is_only_writer, (started_terms[get_own_epoch(replica)] & term_bit) == 0);
  add_bits(started_terms[get_own_epoch(replica)], term_bit);
  add_bits(replicas[replica].authored_terms[get_own_epoch(replica)], (MAX_FENCES > 0) * term_bit);
  raise_to(highest_started_view, replicas[replica].view);
  replicas[replica].role = PRIMARY;
  replicas[replica].has_voted = true;
  replicas[replica].granted_view = 0;
  IF FAULT_REELECTION_DROPS_HANDOFF THEN drop_undecided_handoff(replica) END;
  IF !has_undecided_handoff(replica) THEN
    append_record(replicas[replica].log, replicas[replica].view)
  END;
  IF !FAULT_REELECTION_KEEPS_LOG_VIEW || !has_undecided_handoff(replica) THEN
    replicas[replica].log_view = replicas[replica].view
  END;
  clear_stream(replica);
  extend_log(streams[replica].log, replicas[replica].log, get_length(replica));
  streams[replica].log.commit_position = replicas[replica].log.commit_position;
  streams[replica].view = replicas[replica].view;
  streams[replica].sync_position = get_length(replica)
}

#define is_voter(replica) (is_active(replica) && is_member(replica, get_own_epoch(replica)))
#define share_epoch(replica, peer) (get_own_epoch(replica) == get_own_epoch(peer))

/* L2: an answer carries its sender's view. Only a handoff takes a replica into its epoch (H2). */
#define get_answer_view(replica, peer) \
  (get_epoch(replicas[peer].early_vote_view) == get_own_epoch(replica) -> \
   replicas[peer].early_vote_view : replicas[peer].view)
#define can_observe_view(replica, peer) \
  (get_answer_view(replica, peer) > replicas[replica].view && is_voter(replica) && \
   is_active(peer) && (!FAULT_PRIMARY_IGNORES_HIGHER_VIEW || !is_primary(replica)) && \
   (get_own_epoch(peer) <= get_own_epoch(replica) || FAULT_ENTER_EPOCH_WITHOUT_HANDOFF))

inline observe_view(replica, peer) {
  printf("replica %d observes the view of replica %d\n", replica, peer);
  next_view = get_answer_view(replica, peer);
  enter_view(replica, next_view)
}

/* E1. A campaign may start at any time, which covers every timeout and every pre-vote result. */
#define can_campaign(replica) (is_voter(replica) && !is_primary(replica))

inline start_campaign(replica) {
  printf("replica %d campaigns\n", replica);
  /* H5: term 1 belongs to the planned primary. */
  next_view = replicas[replica].view + 1 +
              (get_term(replicas[replica].view) == 0 && !FAULT_ELECT_IN_TERM_ONE);
  enter_view(replica, next_view);
  replicas[replica].role = CANDIDATE;
  replicas[replica].has_voted = true
}

#define get_vote_rank(replica) \
  (FAULT_VOTE_IGNORES_LOG_VIEW -> get_length(replica) : \
   (FAULT_VOTE_IGNORES_POSITION -> replicas[replica].log_view : get_log_rank(replica)))

/* E3 */
#define can_vote(replica, peer) \
  (replicas[peer].role == CANDIDATE && replica != peer && replicas[peer].granted_view == 0 && \
   share_epoch(replica, peer) && (is_voter(replica) || FAULT_LEARNER_VOTES) && \
   (replicas[peer].view > replicas[replica].view || \
    replicas[peer].view == replicas[replica].view && \
        (!replicas[replica].has_voted || FAULT_VOTE_TWICE)) && \
   get_vote_rank(peer) >= get_vote_rank(replica))

inline grant_vote(replica, peer, vote_view) {
  printf("replica %d votes for replica %d\n", replica, peer);
  next_view = vote_view;
  enter_view(replica, next_view);
  replicas[replica].has_voted = true;
  replicas[peer].granted_view = next_view
}

/* E3: a pending member votes in the new epoch while it still takes part in the old one. */
#define can_vote_early(replica, peer) \
  (replicas[peer].role == CANDIDATE && replicas[peer].granted_view == 0 && \
   get_own_epoch(peer) > get_own_epoch(replica) && is_member(replica, get_own_epoch(peer)) && \
   replicas[peer].view > replicas[replica].early_vote_view && is_active(replica))

inline grant_early_vote(replica, peer) {
  printf("replica %d votes for replica %d before the handoff\n", replica, peer);
  replicas[replica].early_vote_view = replicas[peer].view;
  replicas[peer].granted_view = replicas[peer].view
}

/* H2: a replica that enters an epoch keeps the vote that it has cast there. */
inline restore_early_vote(replica) {
  IF get_epoch(replicas[replica].early_vote_view) == get_own_epoch(replica) THEN
    IF !FAULT_HANDOFF_RESETS_VOTE THEN
      replicas[replica].view = replicas[replica].early_vote_view;
      replicas[replica].has_voted = true
    END;
    replicas[replica].early_vote_view = 0
  END
}

/* E4. The target may have left the primary's view since its acknowledgement. */
#define can_transfer(replica, peer) \
  (is_primary(replica) && replica != peer && is_active(replica) && \
   is_member(peer, get_own_epoch(replica)) && share_epoch(replica, peer) && \
   replicas[peer].granted_view == 0 && \
   (get_log_rank(peer) == get_log_rank(replica) || FAULT_TRANSFER_BEFORE_CATCH_UP))

/* The received vote and the replica's own are a majority. */
#define can_win(replica) \
  (replicas[replica].granted_view >= replicas[replica].view && is_active(replica) && \
   (replicas[replica].granted_view > replicas[replica].view || \
    replicas[replica].role == CANDIDATE || !replicas[replica].has_voted || \
    FAULT_TRANSFER_IGNORES_OWN_VOTE && !is_primary(replica)))

inline win_election(replica) {
  enter_view(replica, replicas[replica].granted_view);
  start_term(replica)
}
