# Searches one scenario of model/<model>.pml exhaustively. Each further argument is FAULT=PROPERTY:
# with that rule removed, the search must find a violation of that property.
function(zinnia_add_model_test model scenario)
  add_test(NAME model.${model}.${scenario}
           COMMAND ${PROJECT_SOURCE_DIR}/model/check.sh ${model} ${scenario} ${ARGN} NO_FAULT)
  # The tests start processes, and a sanitizer build would only repeat them.
  set_tests_properties(model.${model}.${scenario} PROPERTIES LABELS system TIMEOUT 900)
endfunction()

zinnia_add_model_test(replication ELECTION
  RELEASE_BEFORE_COMMIT=is_release_consistent
  ACCEPT_LOWER_VIEW=is_release_consistent
  PRIMARY_IGNORES_HIGHER_VIEW=can_continue_without_controller
  KEEP_UNAPPLIED_BYTES=is_release_consistent
  NO_UNDO=is_release_consistent
  UNDO_AT_STEP_DOWN=is_release_consistent
  COMMIT_BELOW_SYNC_POSITION=is_release_consistent
  VOTE_TWICE=is_only_writer
  VOTE_IGNORES_LOG_VIEW=is_release_consistent
  VOTE_IGNORES_POSITION=is_release_consistent
  TRANSFER_BEFORE_CATCH_UP=is_release_consistent
  TRANSFER_IGNORES_OWN_VOTE=is_only_writer
  RESTART_KEEPS_REPLICA_ID=is_release_consistent)
zinnia_add_model_test(replication REPLACE_BACKUP
  HANDOFF_TO_INCOMPLETE_LEARNER=can_continue_without_controller
  LEARNER_VOTES=is_release_consistent
  LEARNER_APPLIES_UNCOMMITTED=is_release_consistent
  SNAPSHOT_BEFORE_COMMIT=is_release_consistent
  APPLY_UNCOMMITTED_HANDOFF=is_release_consistent
  INFER_HANDOFF_FROM_EPOCH=is_release_consistent)
zinnia_add_model_test(replication REPLACE_PRIMARY
  ENTER_EPOCH_WITHOUT_HANDOFF=can_continue_without_controller
  ONLY_PRIMARY_SHIPS_HANDOFF=can_continue_without_controller
  HANDOFF_RESETS_VOTE=is_release_consistent
  ELECT_IN_TERM_ONE=is_only_writer)
zinnia_add_model_test(replication REELECTION
  REELECTION_DROPS_HANDOFF=is_release_consistent
  REELECTION_KEEPS_LOG_VIEW=is_release_consistent)
zinnia_add_model_test(replication DISJOINT_MOVE
  APPEND_AFTER_HANDOFF=is_release_consistent
  FREE_BEFORE_NEW_SET_COMMITS=can_continue_without_controller
  STOP_SHIPPING_AT_NEW_PRIMARY=can_continue_without_controller)
zinnia_add_model_test(replication ABORT
  ABORT_ON_UNCOMMITTED_REFUSAL=is_abort_final
  HANDOFF_IGNORES_REFUSAL=is_abort_final)
zinnia_add_model_test(replication FENCE
  REPLICA_IGNORES_FENCE=is_release_consistent
  NEIGHBOR_IGNORES_FENCE=is_release_consistent
  FENCE_ONE_OF_THREE=has_survivor_all_releases
  SURVIVOR_IGNORES_LOG_RANK=has_survivor_all_releases
  SURVIVOR_IS_NOT_AUTHOR=has_survivor_all_releases
  SKIP_NEIGHBOR_FENCE=is_release_consistent
  IGNORE_ACCEPTED_VIEW=has_survivor_all_releases)
zinnia_add_model_test(replication GATEWAY_RESTART
  IGNORE_GATEWAY_GENERATION=has_survivor_all_releases
  REPORT_UNCOMMITTED_GENERATION=has_survivor_all_releases)
zinnia_add_model_test(replication LINK_UPDATE
  REPORT_UNCOMMITTED_CONFIG=has_survivor_all_releases)
zinnia_add_model_test(replication STANDBY_REMOVAL
  ASK_ONLY_PRESENT_STANDBYS=has_survivor_all_releases)
zinnia_add_model_test(replication FENCE_TWICE
  FREE_FORMER_PRIMARY=can_continue
  REQUIRE_UNCOMMITTED_BASE=can_continue
  SURVIVOR_RELEASES=has_survivor_all_releases
  COUNT_WITHDRAWN_FENCE=is_release_consistent
  WITHDRAW_AFTER_SURVIVOR=is_only_writer)
zinnia_add_model_test(replication TENTATIVE_COPY
  TENTATIVE_COPY_COMMITS=has_survivor_all_releases)
zinnia_add_model_test(replication FENCE_MOVE)
zinnia_add_model_test(replication FENCE_PAIR_MOVE
  IGNORE_PENDING_SET=has_survivor_all_releases
  IGNORE_PREVIOUS_SET=has_survivor_all_releases
  SURVIVOR_KEEPS_HANDOFF=can_continue)

zinnia_add_model_test(retention SHARED_MACHINES
  FREE_INPUT_ONE_HOP_ON=can_continue_delivery)
zinnia_add_model_test(retention SEPARATE_PRIMARIES
  FREE_INPUT_AT_COMMIT=is_never_skipped
  FREE_INPUT_AT_LITERAL_APPEND=can_continue_delivery
  NO_REBUILD=can_continue_settling
  SETTLED_AFTER_NEW_TERM=is_never_skipped
  SETTLED_AFTER_NEW_LEARNER=can_continue_delivery
  HANDOFF_WHILE_UNSETTLED=is_never_skipped
  SKIP_WITHOUT_ASKING_UPSTREAM=is_never_skipped
  DENY_BEFORE_OWN_SEARCH=is_never_skipped)

zinnia_add_model_test(neighbors ADJACENT_VSWITCHES
  FENCE_WITHOUT_VERSION=is_no_release_discarded
  ACCEPTED_VIEW_IS_NOT_LOGGED=is_no_release_discarded
  COUNT_DISCARDED_PRIMARY=is_no_release_discarded
  SURVIVOR_HAS_DISCARDED_INPUT=is_no_release_discarded
  REPORT_UNCOMMITTED_FENCE=is_no_release_discarded
  GROUP_IGNORES_ACCEPTED_VIEW=is_no_release_discarded
  SURVIVOR_HAS_STALE_ENTRY=is_no_release_discarded
  GROUP_IN_SEPARATE_TRANSACTIONS=is_no_release_discarded)

zinnia_add_model_test(gateways MOVE_AND_TAKEOVERS
  START_VIEW_TWICE=is_delivered_once
  IGNORE_TOKEN=is_delivered_once
  RESUME_AFTER_HANDOFF=is_delivered_once
  FETCH_ONLY_UNCOMMITTED=is_move_lossless
  COMMIT_BEFORE_FETCH=is_move_lossless
  TAKEOVER_KEEPS_LINK=is_delivered_once
  OFFER_BEFORE_COMMIT=is_delivered_once
  SUCCESSOR_REPEATS_OFFER=is_delivered_once)
zinnia_add_model_test(gateways STREAM_CLIENT
  SERVE_UNCONFIRMED_CLIENT=is_delivered_in_order
  CONFIRM_WITHOUT_COMMIT=is_delivered_in_order
  FOLLOW_LOWER_START_RECORD=is_delivered_in_order)

zinnia_add_model_test(attachment_move WITHOUT_TAKEOVER
  ATTRACTION_TIMEOUT=is_lost_only_with_gateway
  HOLD_TIMEOUT=is_lost_only_with_gateway
  HANDOFF_TIMEOUT=is_lost_only_with_gateway
  FETCH_TIMEOUT=is_lost_only_with_gateway)
zinnia_add_model_test(attachment_move WITH_TAKEOVERS
  ATTRACT_WITHOUT_LEASE=is_route_live
  RESET_BEFORE_SOURCE_DRAINS=is_lost_only_with_gateway)
