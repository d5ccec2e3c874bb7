# Each NAME.mutation gives a variant of the simulator with one deliberate fault. The test runs seeds
# until one fails with the expected violation. A fault can also cause others.
file(GLOB mutations CONFIGURE_DEPENDS *.mutation)
add_custom_target(mutated_simulators)
foreach(mutation IN LISTS mutations)
  cmake_path(GET mutation STEM name)
  zinnia_add_mutant(${name} ${mutation} zinnia_simulation_main)
  zinnia_read_mutation_field(${mutation} expected)
  add_dependencies(mutated_simulators ${name})

  add_test(NAME simulation.Mutation.${name}
           COMMAND bash -c [[grep -m 1 -E "$1" <("$0" --seeds 5000 --keep-going); kill $!]]
                   $<TARGET_FILE:${name}> "failed: ${expected}")
  set_tests_properties(simulation.Mutation.${name} PROPERTIES LABELS unit TIMEOUT 900
                       PASS_REGULAR_EXPRESSION "failed: ${expected}")
endforeach()
