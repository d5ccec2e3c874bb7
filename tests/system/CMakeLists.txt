find_package(Boost 1.81 REQUIRED)
zinnia_add_test(system system zinnia_lab zinnia_store Boost::headers)
add_dependencies(system_test zinnia zinnia-controller zinnia-lab zinnia-switch)

foreach(mutation ${CMAKE_CURRENT_SOURCE_DIR}/skip_snapshot_entry.mutation
                 ${PROJECT_SOURCE_DIR}/tests/simulation/mutations/omit_transfer_changes.mutation
                 ${PROJECT_SOURCE_DIR}/tests/simulation/mutations/release_before_commit.mutation)
  cmake_path(GET mutation STEM name)
  zinnia_add_mutant(switch_${name} ${mutation} $<TARGET_OBJECTS:zinnia-switch> zinnia_switch)
  add_dependencies(switch_${name} zinnia-switch)
  add_dependencies(system_test switch_${name})
endforeach()
