set(checker ${CMAKE_CURRENT_SOURCE_DIR}/check_no_io.sh)

get_property(archives GLOBAL PROPERTY ZINNIA_CORES)
list(TRANSFORM archives REPLACE ".+" "$<TARGET_FILE:\\0>")
add_test(NAME cores_do_no_io COMMAND ${checker} ${archives})

zinnia_add_library(impure_core)
add_test(NAME impure_core_fails COMMAND ${checker} $<TARGET_FILE:zinnia_impure_core>)
set_tests_properties(impure_core_fails PROPERTIES WILL_FAIL ON)
add_test(NAME impure_core_symbols_are_named COMMAND ${checker} $<TARGET_FILE:zinnia_impure_core>)
set_tests_properties(impure_core_symbols_are_named PROPERTIES
                     PASS_REGULAR_EXPRESSION "U socket.*steady_clock::now|steady_clock::now.*U socket")
set_tests_properties(cores_do_no_io impure_core_fails impure_core_symbols_are_named
                     PROPERTIES LABELS unit)

set(layer_checker ${CMAKE_CURRENT_SOURCE_DIR}/check_layers.sh ${PROJECT_SOURCE_DIR}/src/reconciler)
set(layers state fleet contracts claims replicas moves attachments slices restore health sharding switches
           operations membership updates requests)
add_test(NAME reconciler_is_layered COMMAND ${layer_checker} ${layers})
list(REVERSE layers)
add_test(NAME reversed_layers_fail COMMAND ${layer_checker} ${layers})
set_tests_properties(reversed_layers_fail PROPERTIES
                     PASS_REGULAR_EXPRESSION "layer requests includes a later one")
set_tests_properties(reconciler_is_layered reversed_layers_fail PROPERTIES LABELS unit)
