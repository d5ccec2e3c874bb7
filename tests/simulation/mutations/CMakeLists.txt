# Each NAME.mutation gives a variant of the simulator with one deliberate fault. The mutated copy of
# the source file precedes the production archives on the link line, so it replaces the original.
# The test runs seeds until one fails with the expected violation. A fault can also cause others.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

file(GLOB mutations CONFIGURE_DEPENDS *.mutation)
add_custom_target(mutated_simulators)
foreach(mutation IN LISTS mutations)
  cmake_path(GET mutation STEM name)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${mutation})
  foreach(field file expected)
    file(STRINGS ${mutation} line REGEX "^${field}: ")
    string(REGEX REPLACE "^${field}: " "" ${field} "${line}")
  endforeach()

  set(script ${CMAKE_CURRENT_SOURCE_DIR}/apply_mutation.py)
  add_custom_command(
    OUTPUT ${name}.cc
    COMMAND Python3::Interpreter ${script} ${mutation} ${PROJECT_SOURCE_DIR}/${file} ${name}.cc
    DEPENDS ${script} ${mutation} ${PROJECT_SOURCE_DIR}/${file})
  add_executable(${name} ${name}.cc)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                        EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(${name} PRIVATE zinnia_simulation_main)
  add_dependencies(mutated_simulators ${name})

  add_test(NAME simulation.Mutation.${name}
           COMMAND bash -c [[grep -m 1 -E "$1" <("$0" --seeds 5000 --keep-going); kill $!]]
                   $<TARGET_FILE:${name}> "failed: ${expected}")
  set_tests_properties(simulation.Mutation.${name} PROPERTIES LABELS unit TIMEOUT 900
                       PASS_REGULAR_EXPRESSION "failed: ${expected}")
endforeach()
