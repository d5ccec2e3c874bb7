/* Recovery without a majority, and the gateway: rules F1 to F6. */

hidden byte fenced_replicas, survivor, is_handoff_possible, is_gateway_proof;

/* Stays 0 unless FAULT_REQUIRE_UNCOMMITTED_BASE is on. */
short required_log_rank;

#define get_latest_fence() fence_epochs[latest_version]
#define is_fence_open() (get_latest_fence() > current_epoch && !is_survivor_named)

inline publish_fence(epoch) {
  printf("the controller sets the fence to epoch %d\n", epoch);
  fence_epochs[latest_version + 1] = epoch;
  latest_version++
}

/* F1. A fence may start at any time, which covers every trigger. */
inline start_fence() {
  fence_count++;
  publish_fence(1 + 2 * fence_count);
  is_survivor_named = false;
  survivor_mask = 0
}

/* F5 */
#define can_withdraw_fence() \
  (get_latest_fence() > current_epoch && \
   (!is_recovering || FAULT_WITHDRAW_AFTER_SURVIVOR))

/* F2. A survivor releases nothing (F4). */
#define has_outputs(replica) \
  (MAX_FENCES > 0 && streams[replica].view != 0 && streams[replica].log.commit_position > 0 && \
   (sets[get_stream_epoch(replica)].size > 1 || FAULT_SURVIVOR_RELEASES) && \
   streams[replica].log.commit_position >= streams[replica].sync_position)
#define can_release(replica) \
  (has_outputs(replica) && \
   (get_stream_epoch(replica) >= fence_epochs[gateway_version] || \
    FAULT_NEIGHBOR_IGNORES_FENCE))

inline deliver_outputs(replica) {
  release_length = streams[replica].log.commit_position;
  /* A handoff has no outputs. */
  release_length = release_length - is_handoff(streams[replica].log.records[release_length - 1]);
  printf("a gateway accepts position %d from replica %d\n", release_length, replica);
  release_records(streams[replica].log)
}

inline accept_outputs(replica) {
  raise_to(accepted_view, streams[replica].view);
  deliver_outputs(replica)
}

/* No fence reaches the standby. CONFIG_RECORD stands for the logged version without it. */
inline deliver_to_standby(replica) {
  find_record(streams[replica].log, streams[replica].log.commit_position, CONFIG_RECORD);
  IF !is_found || FAULT_TAKEOVER_BY_REMOVED_STANDBY THEN deliver_outputs(replica) END
}

#define is_updated (is_link_replaced || is_standby_removed)

inline replace_link() {
  printf("an update replaces the gateway's link\n");
  is_link_replaced = true;
  accepted_view = 0
}

inline restart_gateway() {
  printf("the gateway restarts\n");
  has_gateway_restarted = true;
  gateway_version = latest_version;
  accepted_view = 0
}

#define is_log_term_primary(replica) \
  (get_term(replicas[replica].log_view) == 0 || \
   has_bit(replicas[replica].authored_terms[get_log_epoch(replica)], \
           get_term(replicas[replica].log_view)))
#define get_survivor_rank(replica) (2 * get_log_rank(replica) + is_log_term_primary(replica))
#define reports_fence(replica) \
  (get_fence(replica) == get_latest_fence() || \
   FAULT_COUNT_WITHDRAWN_FENCE && get_fence(replica) > get_own_epoch(replica))

/*
 * Sets `fenced_replicas`, `survivor` and `is_handoff_possible`. A fenced log is final, so a lost
 * report equals a late fence, and a report from a crashed replica equals a crash after this step.
 */
inline read_fence_reports() {
  fenced_replicas = 0;
  survivor = REPLICA_COUNT;
  is_handoff_possible = false;
  for (scan_index : 0 .. REPLICA_COUNT - 1) {
    IF reports_fence(scan_index) THEN
      add_bits(fenced_replicas, get_bit(scan_index));
      IF proves_handoff(scan_index) THEN record_commit() END;
      IF has_undecided_handoff(scan_index) && !FAULT_IGNORE_PENDING_SET &&
         get_epoch(replicas[scan_index].log.records[get_length(scan_index) - 1]) ==
             pending_epoch THEN
        is_handoff_possible = true
      END;
      IF replicas[scan_index].is_complete && has_bit(named_replicas, scan_index) &&
         (survivor == REPLICA_COUNT || !FAULT_SURVIVOR_IGNORES_LOG_RANK &&
              get_survivor_rank(scan_index) > get_survivor_rank(survivor)) THEN
        survivor = scan_index
      END
    END
  }
  skip
}

/* F3 (b): sets `is_gateway_proof`. */
inline evaluate_gateway_report() {
  target_length = (FAULT_REPORT_UNCOMMITTED_GENERATION ->
                   get_length(survivor) : replicas[survivor].log.commit_position);
  find_record(replicas[survivor].log, target_length, GENERATION_RECORD);
  is_gateway_proof =
      (is_log_term_primary(survivor) || FAULT_SURVIVOR_IS_NOT_AUTHOR) &&
      (gateway_version == latest_version || FAULT_SKIP_NEIGHBOR_FENCE) &&
      (accepted_view <= replicas[survivor].log_view || FAULT_IGNORE_ACCEPTED_VIEW) &&
      (is_found == has_gateway_restarted || FAULT_IGNORE_GATEWAY_GENERATION) &&
      (!IS_ATTACHMENT_MOVABLE || is_standby_removed);
  target_length = (FAULT_REPORT_UNCOMMITTED_CONFIG ->
                   get_length(survivor) : replicas[survivor].log.commit_position);
  find_record(replicas[survivor].log, target_length, CONFIG_RECORD);
  is_gateway_proof = is_gateway_proof && (is_found == is_updated || FAULT_ASK_ONLY_PRESENT_STANDBYS)
}

/* F3 (a). True for epoch 0, which has no members. */
#define is_set_fenced(epoch) \
  (sets[epoch].size == 0 || count_bits(sets[epoch].members & fenced_replicas) >= \
       (sets[epoch].size == 3 && !FAULT_FENCE_ONE_OF_THREE -> 2 : 1))
#define are_all_sets_fenced() \
  (is_set_fenced(current_epoch) && \
   (is_set_fenced(previous_epoch) || get_log_epoch(survivor) >= current_epoch || \
    FAULT_IGNORE_PREVIOUS_SET) && \
   (is_set_fenced(pending_epoch) || is_set_fenced(pending_epoch - 1) && !is_handoff_possible))

/* F3. Property: the survivor holds every released record. */
inline try_name_survivor() {
  read_fence_reports();
  IF FAULT_REQUIRE_UNCOMMITTED_BASE THEN
    IF survivor < REPLICA_COUNT THEN
      raise_to(required_log_rank, get_log_rank(survivor));
      IF get_log_rank(survivor) < required_log_rank THEN survivor = REPLICA_COUNT END
    END
  END;
  IF survivor < REPLICA_COUNT THEN
    evaluate_gateway_report();
    IF is_gateway_proof || are_all_sets_fenced() THEN
      printf("the controller names survivor %d of fenced set %d\n", survivor, fenced_replicas);
      find_common_prefix(released, replicas[survivor].log);
      check_property(has_survivor_all_releases, common_length == released.length);
      survivor_mask = get_bit(survivor);
      is_survivor_named = true;
      is_recovering = true;
      pending_epoch = 0;
      IF FAULT_FREE_FORMER_PRIMARY && survivor != 0 THEN
        remove_bits(named_replicas, get_bit(0))
      END
    END
  END
}

#define can_start_alone(replica) \
  (has_bit(survivor_mask, replica) && get_own_epoch(replica) < get_latest_fence())

/* F4 */
inline start_alone(replica) {
  sets[get_latest_fence()].members = get_bit(replica);
  sets[get_latest_fence()].size = 1;
  IF !FAULT_SURVIVOR_KEEPS_HANDOFF THEN drop_undecided_handoff(replica) END;
  enter_view(replica, make_view(get_latest_fence(), 1));
  start_term(replica)
}

/* F4. The backup is a replica that the placement names, or a new one on a restarted switch. */
#define can_add_backup(replica, peer) \
  (has_bit(survivor_mask, replica) && get_own_epoch(replica) == get_latest_fence() && \
   pending_epoch == 0 && replica != peer && !can_free(peer))

inline add_backup(replica, peer) {
  printf("the controller moves survivor %d to a set with replica %d\n", replica, peer);
  pending_epoch = get_latest_fence() + 1;
  sets[pending_epoch].members = get_bit(replica) | get_bit(peer);
  sets[pending_epoch].size = 2;
  sets[pending_epoch].planned_primary = replica;
  IF !has_bit(live_replicas, peer) THEN replicas[peer].placement_version = latest_version END;
  add_bits(live_replicas, get_bit(peer));
  add_bits(named_replicas, get_bit(peer))
}

#ifdef TENTATIVE_LEARNER
/* F6. The learner is in no set, and can never undo the records that it copies. */
#define can_copy_tentatively(replica) \
  (fence_count == 0 && is_primary(replica) && !has_bit(live_replicas, TENTATIVE_LEARNER))

inline copy_tentatively(replica) {
  printf("replica %d copies the whole log of replica %d\n", TENTATIVE_LEARNER, replica);
  target_length = get_length(replica);
  extend_log(replicas[TENTATIVE_LEARNER].log, replicas[replica].log, target_length);
  replicas[TENTATIVE_LEARNER].log.commit_position = target_length;
  replicas[TENTATIVE_LEARNER].log_view = replicas[replica].log_view;
  replicas[TENTATIVE_LEARNER].view = replicas[replica].view;
  replicas[TENTATIVE_LEARNER].is_complete = true;
  add_bits(live_replicas, get_bit(TENTATIVE_LEARNER));
  add_bits(named_replicas, get_bit(TENTATIVE_LEARNER));
  IF FAULT_TENTATIVE_COPY_COMMITS THEN streams[replica].acknowledged_position = target_length END
}
#endif
