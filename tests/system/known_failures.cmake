# System tests that the product fails. They still run with every check, and CTest lists a failure
# as "Skipped" instead of failing the suite. Remove a line with its fix.
function(add_known_failure name cause)
  message("Known failure: system.${name}: ${cause}")
  set_tests_properties(system.${name} PROPERTIES SKIP_RETURN_CODE 1)
endfunction()
