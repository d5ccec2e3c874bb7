/* Elections, moves and recoveries of one vswitch. README.md lists the rules and the properties. */

#include "common.pml"
#include "replication/scenarios.pml"
#include "replication/state.pml"
#include "replication/election.pml"
#include "replication/log.pml"
#include "replication/move.pml"
#include "replication/fence.pml"
#include "replication/progress.pml"

hidden byte peer_index;

/* Property: no replica applies the handoff of an aborted move. */
inline finish_step() {
  FOR_EACH_REPLICA(scan_index) {
    check_property(is_abort_final, !is_aborted || get_log_epoch(scan_index) != 2)
  }
  discard_obsolete_messages()
}

#define PEER_STEP(predicate, action) INDEXED_STEP(predicate, peer_index, REPLICA_COUNT, action)
#define can_start_transfer(replica, peer) \
  (election_count < MAX_ELECTIONS && can_transfer(replica, peer))

/* The steps of one replica, and of the controller and the gateway on a message from it. */
proctype run_replica(byte self) {
  do
  :: STEP(data_record_count < MAX_DATA_RECORDS && can_take_input(self),
          data_record_count++; send_record(self, DATA_RECORD))
  :: STEP(has_gateway_restarted && can_take_input(self), append_once(self, GENERATION_RECORD))
  :: STEP(is_updated && can_take_input(self), append_once(self, CONFIG_RECORD))
  :: PEER_STEP(can_follow, follow_stream(self, peer_index))
  :: STEP(can_commit(self), advance_commit(self))
  :: STEP(can_release(self), accept_outputs(self))
  :: STEP(IS_ATTACHMENT_MOVABLE && has_outputs(self), deliver_to_standby(self))

  :: STEP(election_count < MAX_ELECTIONS && can_campaign(self),
          election_count++; start_campaign(self))
  :: PEER_STEP(can_observe_view, observe_view(self, peer_index))
  :: PEER_STEP(can_vote, grant_vote(self, peer_index, replicas[peer_index].view))
  :: PEER_STEP(can_vote_early, grant_early_vote(self, peer_index))
  :: PEER_STEP(can_start_transfer,
               election_count++; grant_vote(self, peer_index, replicas[self].view + 1))
  :: STEP(can_win(self), win_election(self))

  :: PEER_STEP(can_copy_snapshot, copy_snapshot(self, peer_index))
  :: STEP(is_armed(self), try_handoff(self))
  :: PEER_STEP(can_catch_up, catch_up(self, peer_index))
  :: STEP(MAY_ABORT && is_armed(self), append_once(self, REFUSAL_RECORD))
  :: STEP(MAY_ABORT && pending_epoch == 2, try_abort(self))
  :: STEP(proves_handoff(self), record_commit())
  :: STEP(can_drop_retiring(self), drop_retiring())
  :: STEP(can_free(self), printf("replica %d is freed\n", self); destroy_replica(self))

  :: STEP(has_bit(live_replicas, self) && replicas[self].placement_version < latest_version,
          printf("replica %d receives a placement\n", self); replicas[self].placement_version++)
  :: STEP(can_start_alone(self), start_alone(self))
  :: PEER_STEP(can_add_backup, add_backup(self, peer_index))
#ifdef TENTATIVE_LEARNER
  :: STEP(can_copy_tentatively(self), copy_tentatively(self))
#endif

  :: STEP(crash_count < MAX_CRASHES && has_bit(live_replicas, self), crash_replica(self))
  od
}

inline create_sets() {
  sets[1].members = INITIAL_SET;
  sets[1].size = count_bits(INITIAL_SET);
  sets[2].members = PENDING_SET;
  sets[2].size = count_bits(PENDING_SET);
  sets[2].planned_primary = PLANNED_PRIMARY;
  FOR_EACH_REPLICA(scan_index) {
    IF is_member(scan_index, 1) THEN
      replicas[scan_index].is_complete = true;
      replicas[scan_index].view = make_view(1, 1);
      replicas[scan_index].log_view = make_view(1, 1)
    END
  }
  replicas[0].role = PRIMARY;
  streams[0].view = make_view(1, 1);
  replicas[0].authored_terms[1] = get_bit(1);
  highest_started_view = make_view(1, 1)
}

init {
  atomic {
    d_step { read_search_options(); create_sets() }
    FOR_EACH_REPLICA(scan_index) { run run_replica(scan_index) }
  }
  do
  :: atomic { check_progress() }
  :: STEP(fence_count < MAX_FENCES && !is_fence_open(), start_fence())
  :: STEP(can_withdraw_fence(), publish_fence(fence_epochs[latest_version - 1]))
  :: STEP(is_fence_open(), try_name_survivor())
  :: STEP(gateway_version < latest_version,
          printf("the gateway receives a forwarding entry\n"); gateway_version++)
  :: STEP(MAY_RESTART_GATEWAY && !has_gateway_restarted, restart_gateway())
  :: STEP(MAY_REPLACE_LINK && !is_link_replaced, replace_link())
  :: STEP(IS_ATTACHMENT_MOVABLE && !is_standby_removed,
          printf("an update removes the standby\n"); is_standby_removed = true)
  od
}
