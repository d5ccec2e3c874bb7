# Each NAME.mutation gives a program with one deliberate fault. With a `scenario`, it is a variant of
# the scripted tests, or of those in the directory `suite`, and that test must fail. Otherwise it is a
# variant of the simulator, which runs seeds, with `options` if there are any, until one fails with
# the `expected` violation. A `scenario` with `expected` must abort in that ZINNIA_CHECK.
file(GLOB mutations CONFIGURE_DEPENDS *.mutation)
add_custom_target(mutated_simulators)
foreach(mutation IN LISTS mutations)
  cmake_path(GET mutation STEM name)
  zinnia_read_mutation_field(${mutation} scenario)
  zinnia_read_mutation_field(${mutation} expected)
  zinnia_read_mutation_field(${mutation} options)
  zinnia_read_mutation_field(${mutation} suite)
  if(NOT suite)
    set(suite simulation)
  endif()
  if(scenario)
    zinnia_add_mutant(${name} ${mutation} $<TARGET_PROPERTY:${suite}_test,LINK_LIBRARIES>)
    target_sources(${name} PRIVATE $<TARGET_OBJECTS:${suite}_test>)
    # The shell keeps CTest from counting an abort as the failure of this test.
    add_test(NAME simulation.Mutation.${name}
             COMMAND sh -c [["$0" "$1" || true]] $<TARGET_FILE:${name}> --gtest_filter=${scenario})
    set(failure "FAILED +. ${scenario}")
    if(expected)
      set(failure "Assertion .*${expected}")
    endif()
  else()
    zinnia_add_mutant(${name} ${mutation} zinnia_simulation_main)
    set(failure "failed: ${expected}")
    add_test(NAME simulation.Mutation.${name}
             COMMAND bash -c [[grep -m 1 -E "$1" <("$0" --seeds 5000 --keep-going "${@:2}"); kill $!]]
                     $<TARGET_FILE:${name}> "${failure}" ${options})
  endif()
  add_dependencies(mutated_simulators ${name})
  set_tests_properties(simulation.Mutation.${name} PROPERTIES LABELS unit TIMEOUT 900
                       PASS_REGULAR_EXPRESSION "${failure}")
endforeach()
