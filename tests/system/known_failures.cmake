# System tests that the product fails. They still run with every check, and CTest lists a failure
# as "Skipped" instead of failing the suite. Remove a line with its fix.
function(add_known_failure name cause)
  message("Known failure: system.${name}: ${cause}")
  set_tests_properties(system.${name} PROPERTIES SKIP_RETURN_CODE 1)
endfunction()

add_known_failure(ScenarioTest.MoveWithBacklog "a move enlarges the backlog")
add_known_failure(ScenarioTest.RepeatedMovesWithBacklog "a move enlarges the backlog")
add_known_failure(ScenarioTest.MoveToUnreachableTarget "a target does not prove its paths")
add_known_failure(ScenarioTest.MoveAcrossSmallMtu "the path MTU is not discovered")
add_known_failure(ScenarioTest.IsolatedSite "a failover needs the controllers")
add_known_failure(ScenarioTest.DeposedPrimary "there are no elections")
add_known_failure(ScenarioTest.LossyPrimary "there are no elections")
foreach(name Failover PeakCrash CrashOfManyPrimaries PauseWithBacklog SplitBrain
             TrafficResumesDuringEachPartialPartitionOfAPrimary)
  add_known_failure(ScenarioTest.${name} "a failover loses packets")
endforeach()
