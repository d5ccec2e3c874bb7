set(checker ${PROJECT_SOURCE_DIR}/model/check.sh)
add_test(NAME model.HasNoViolation COMMAND ${checker})
set(tests model.HasNoViolation)
foreach(fault RELEASE_BEFORE_COMMIT ONE_BACKUP_OF_TWO IGNORE_PENDING_SET IGNORE_BASE_POSITION
              ABORT_WITHOUT_SOURCE KEEP_UNSEALED_BACKUPS FALLBACK_WITH_ONE_VOTE VOTE_TWICE
              FALLBACK_IGNORES_HANDOFF IGNORE_PROPOSED_SET)
  add_test(NAME model.Finds.${fault} COMMAND ${checker} FAULT_${fault})
  list(APPEND tests model.Finds.${fault})
endforeach()
# They start processes, and a sanitizer build would only repeat them.
set_tests_properties(${tests} PROPERTIES LABELS system TIMEOUT 900)
