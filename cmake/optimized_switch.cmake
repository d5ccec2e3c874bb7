# The target `optimized_switch` replaces bin/zinnia-switch with a build whose packet path has
# profile-guided and link-time optimization. It compiles those libraries twice more, so only
# scripts/build requests it. After a change, an ordinary build links the ordinary switch again. See
# journal/optimized-switch.md.

# The functions are left out, because the training sends only UDP over IPv4.
set(profiled_libraries base runtime tunnel stream link state replication failover gateway node)
set(training_cases lone_primary thin_backup thin_chain thin_gateway thin_learner thin_loss
                   thin_steering bulk_primary busy_primary)

set(profile_directory ${PROJECT_BINARY_DIR}/optimized/profile)
set(profiled_sources)
foreach(library IN LISTS profiled_libraries)
  get_target_property(sources zinnia_${library} SOURCES)
  list(APPEND profiled_sources ${sources})
endforeach()

# The objects precede the archives on the link line, so they replace the archives' members.
foreach(phase IN ITEMS instrumented optimized)
  add_library(${phase}_objects OBJECT EXCLUDE_FROM_ALL ${profiled_sources})
  target_link_libraries(${phase}_objects PRIVATE zinnia_node)
  # A profile fits only if both phases have the same -dumpdir and source paths, which ccache
  # would rewrite.
  target_compile_options(${phase}_objects PRIVATE -dumpdir ${profile_directory}/)
  set_target_properties(${phase}_objects PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        CXX_COMPILER_LAUNCHER "")
endforeach()
target_compile_options(instrumented_objects PRIVATE -fprofile-generate)

find_package(benchmark REQUIRED)
add_executable(training_benchmark EXCLUDE_FROM_ALL tests/benchmark/node_benchmark.cc
               tests/node/wide_fabric.cc)
target_include_directories(training_benchmark PRIVATE tests)
target_link_options(training_benchmark PRIVATE -fprofile-generate)
target_link_libraries(training_benchmark PRIVATE instrumented_objects zinnia_node
                      benchmark::benchmark_main)

# Every optimized object includes this empty file, so that a new profile makes them all outdated.
set(profile_stamp ${PROJECT_BINARY_DIR}/optimized/profile_stamp.h)
add_custom_command(
  OUTPUT ${profile_stamp}
  # A run adds to the counts that it finds.
  COMMAND rm -rf ${profile_directory}
  COMMAND printf "%s\\n" ${training_cases} | xargs --max-procs 4 -I CASE
          $<TARGET_FILE:training_benchmark> --benchmark_filter=/CASE/ > optimized/training.log 2>&1
  COMMAND touch ${profile_stamp}
  DEPENDS training_benchmark
  VERBATIM)
target_sources(optimized_objects PRIVATE ${profile_stamp})
# Without partial training, the code of elections and handoffs would be optimized for size.
target_compile_options(optimized_objects PRIVATE -include ${profile_stamp} -flto -fprofile-use
                       -fprofile-partial-training -Wno-missing-profile)
# With a profile, GCC would copy packets with `rep movs`, which is slower than memcpy().
target_compile_options(optimized_objects PRIVATE -mstringop-strategy=libcall)

find_package(CLI11 REQUIRED)
add_executable(optimized_program EXCLUDE_FROM_ALL src/switch/main.cc)
zinnia_define_version(src/switch/main.cc)
target_link_options(optimized_program PRIVATE -flto=auto -fuse-ld=bfd)
target_link_libraries(optimized_program PRIVATE optimized_objects zinnia_switch CLI11::CLI11)
set_target_properties(training_benchmark optimized_program PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/optimized)

add_custom_target(
  optimized_switch
  COMMAND cp --remove-destination $<TARGET_FILE:optimized_program> $<TARGET_FILE:zinnia-switch>
  DEPENDS optimized_program zinnia-switch)
