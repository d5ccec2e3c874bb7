# No benchmark runs under a sanitizer.
if(ZINNIA_SANITIZERS)
  return()
endif()

find_package(benchmark REQUIRED)
foreach(name IN ITEMS function planner node)
  add_executable(${name}_benchmark ${name}_benchmark.cc)
  set_target_properties(${name}_benchmark PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_benchmark PRIVATE ${ZINNIA_WARNINGS})
  target_link_libraries(${name}_benchmark PRIVATE zinnia_${name} benchmark::benchmark_main)
endforeach()
target_sources(function_benchmark PRIVATE routing_benchmark.cc)
target_sources(node_benchmark PRIVATE ../node/wide_fabric.cc)

add_executable(move_cost_benchmark move_cost_benchmark.cc ../reconciler/fake_cluster.cc
               ../reconciler/fake_replication.cc ../reconciler/fake_switch.cc)
set_target_properties(move_cost_benchmark PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(move_cost_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(move_cost_benchmark PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(move_cost_benchmark PRIVATE zinnia_reconciler GTest::gmock GTest::gtest_main)

add_executable(program_benchmark program_benchmark.cc)
set_target_properties(program_benchmark PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_compile_options(program_benchmark PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(program_benchmark PRIVATE zinnia_bpf_linker zinnia_function zinnia_jit
                      zinnia_test_paths benchmark::benchmark_main)

add_executable(path_benchmark path_benchmark.cc ../link/path_experiment.cc ../link/test_network.cc)
set_target_properties(path_benchmark PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(path_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(path_benchmark PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(path_benchmark PRIVATE zinnia_link benchmark::benchmark)

# The tests of the Python programs in benchmarks/.
zinnia_add_pytests(benchmark)

# The budgets are those of scripts/build's compiler and options.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_BUILD_TYPE STREQUAL "Release")
  add_test(NAME benchmark.InstructionBudgets
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/count_instructions.py --check --program
                   $<TARGET_FILE:node_benchmark>)
  set_tests_properties(benchmark.InstructionBudgets PROPERTIES LABELS unit PROCESSORS 6 TIMEOUT 1800)
endif()
