find_package(benchmark REQUIRED)
add_executable(function_benchmark function_benchmark.cc)
set_target_properties(function_benchmark PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(function_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(function_benchmark PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(function_benchmark PRIVATE zinnia_function benchmark::benchmark_main)
