zinnia_add_mutant(switch_crashing_meter ${CMAKE_CURRENT_SOURCE_DIR}/crashing_meter.mutation
                  $<TARGET_OBJECTS:zinnia-switch> zinnia_switch)
add_dependencies(switch_crashing_meter zinnia-switch)
zinnia_add_pytests(function_faults)
