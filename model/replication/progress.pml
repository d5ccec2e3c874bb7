/* Progress: from every reachable state, a schedule without further faults restores service. */

/* One in the old epoch, and one in the new. */
#define MAX_RECOVERY_ELECTIONS 2

hidden byte receiver, sender, recovery_election_count, has_service, has_campaigned;
hidden byte epochs_with_primary, is_recovery_promised;
hidden int progress_sum, former_progress_sum;

#define FOR_EACH_REPLICA(index) for (index : 0 .. REPLICA_COUNT - 1)

inline deliver_placement() {
  FOR_EACH_REPLICA(receiver) {
    IF can_free(receiver) THEN destroy_replica(receiver) END;
    IF has_bit(live_replicas, receiver) THEN
      replicas[receiver].placement_version = latest_version
    END
  }
  gateway_version = latest_version
}

/* Delivers the messages of live replicas until no view or log changes. */
inline deliver_messages() {
  progress_sum = 0;
  do
  :: former_progress_sum = progress_sum;
    progress_sum = 0;
    FOR_EACH_REPLICA(receiver) {
      FOR_EACH_REPLICA(sender) {
        IF can_catch_up(receiver, sender) THEN catch_up(receiver, sender) END;
        IF can_observe_view(receiver, sender) THEN observe_view(receiver, sender) END;
        IF is_primary(sender) && is_active(sender) && can_follow(receiver, sender) THEN
          follow_stream(receiver, sender)
        END
      }
      IF can_commit(receiver) THEN advance_commit(receiver) END;
      /* Each delivery raises the view or the commit position, or undoes records. */
      progress_sum = progress_sum + 1024 * replicas[receiver].view - get_length(receiver) +
                     32 * replicas[receiver].log.commit_position
    }
    IF progress_sum == former_progress_sum THEN break END
  od;
  skip
}

/* Sets `epochs_with_primary`, and `has_service` if a primary can commit a new record. */
inline evaluate_service() {
  has_service = false;
  epochs_with_primary = 0;
  FOR_EACH_REPLICA(sender) {
    IF is_primary(sender) THEN add_bits(epochs_with_primary, get_bit(get_own_epoch(sender))) END;
    IF can_take_input(sender) && has_committed_term(sender) THEN
      find_common_prefix(released, replicas[sender].log);
      FOR_EACH_REPLICA(receiver) {
        has_service = has_service ||
                      receiver != sender && is_voter(receiver) &&
                      common_length == released.length &&
                      replicas[receiver].view == replicas[sender].view
      }
      skip
    END
  }
  skip
}

/* E1, E2: a member without a primary campaigns if another grants its pre-vote. */
inline run_election() {
  has_campaigned = false;
  FOR_EACH_REPLICA(sender) {
    FOR_EACH_REPLICA(receiver) {
      IF !has_campaigned && receiver != sender && can_campaign(sender) && is_active(receiver) &&
         is_member(receiver, get_own_epoch(sender)) &&
         !has_bit(epochs_with_primary, get_own_epoch(sender)) &&
         get_log_rank(sender) >= get_log_rank(receiver) THEN
        has_campaigned = true;
        replicas[sender].granted_view = 0;
        start_campaign(sender);
        IF can_vote(receiver, sender) THEN grant_vote(receiver, sender, replicas[sender].view) END;
        IF can_vote_early(receiver, sender) THEN grant_early_vote(receiver, sender) END;
        IF can_win(sender) THEN win_election(sender) END
      END
    }
  }
  skip
}

inline recover_without_controller() {
  recovery_election_count = 0;
  do
  :: deliver_messages();
    evaluate_service();
    IF has_service || recovery_election_count == MAX_RECOVERY_ELECTIONS THEN break END;
    recovery_election_count++;
    run_election()
  od;
  skip
}

/* F4. The backup is a new replica. It takes the index of another, which is not needed. */
inline finish_recovery() {
  receiver = (survivor + 1) % REPLICA_COUNT;
  destroy_replica(receiver);
  start_alone(survivor);
  advance_commit(survivor);
  add_backup(survivor, receiver);
  IF can_copy_snapshot(receiver, survivor) THEN copy_snapshot(receiver, survivor) END;
  try_handoff(survivor);
  IF can_commit(survivor) THEN advance_commit(survivor) END;
  IF can_catch_up(receiver, survivor) THEN catch_up(receiver, survivor) END;
  has_service = can_take_input(survivor) && can_follow(receiver, survivor)
}

/*
 * Properties: after at most one crash, unfenced sets of three continue without the controller. Any
 * other continues through a fence after one crash, or any number that spare the latest primary.
 */
inline check_progress() {
  d_step {
    is_progress_checked;
    save_state();
    printf("progress check\n");
    is_recovery_promised = crash_count <= 1;
    FOR_EACH_REPLICA(sender) {
      IF is_primary(sender) && replicas[sender].view == highest_started_view &&
         has_bit(named_replicas, sender) && !has_gateway_restarted && !is_link_replaced &&
         !IS_ATTACHMENT_MOVABLE THEN
        is_recovery_promised = true
      END
    }
    deliver_placement();
    recover_without_controller()
  }
  /* Spin limits the length of a d_step. */
  d_step {
    IF !has_service THEN
      check_property(can_continue_without_controller,
                     crash_count > 1 || get_latest_fence() != 0 || sets[1].size == 2);
      /* A live survivor continues: the new fence selects it again as the log's author. */
      FOR_EACH_REPLICA(sender) { IF can_start_alone(sender) THEN start_alone(sender) END }
      start_fence();
      deliver_placement();
      try_name_survivor();
      IF is_survivor_named THEN finish_recovery() END;
      check_property(can_continue, has_service || !is_recovery_promised)
    END;
    restore_state()
  }
}
