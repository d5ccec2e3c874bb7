file(GLOB sources CONFIGURE_DEPENDS *.cc checkers/*.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
zinnia_batch_sources(sources)
add_library(zinnia_simulation STATIC ${sources})
target_compile_options(zinnia_simulation PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(zinnia_simulation PUBLIC zinnia_bpf_linker zinnia_node zinnia_reconciler
                      zinnia_test_paths)
target_include_directories(zinnia_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

# An object library, so that the mutated variants do not compile it again.
add_library(zinnia_simulation_main OBJECT main.cc)
target_compile_options(zinnia_simulation_main PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(zinnia_simulation_main PUBLIC zinnia_simulation)

add_executable(zinnia-simulator)
set_target_properties(zinnia-simulator PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(zinnia-simulator PRIVATE zinnia_simulation_main)

cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR job_count "2 + ${core_count} / 4")
add_test(NAME simulation.SeededSample
         COMMAND zinnia-simulator --seeds 40 --jobs ${job_count} --keep-going)
add_test(NAME simulation.MovesAddNoLoss
         COMMAND zinnia-simulator --compare-moves --seeds 20 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithStandbys
         COMMAND zinnia-simulator --standbys --seeds 30 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithManagedQueues
         COMMAND zinnia-simulator --managed-queues --seeds 12 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithRouters
         COMMAND zinnia-simulator --routers --seeds 30 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithSiteDiversity
         COMMAND zinnia-simulator --routers --site-diversity --seeds 30 --jobs ${job_count}
                 --keep-going)
add_test(NAME simulation.SeededSampleWithShards
         COMMAND zinnia-simulator --shards --seeds 16 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithShardedRouters
         COMMAND zinnia-simulator --shards --routers --seeds 8 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithLanes
         COMMAND zinnia-simulator --lanes --seeds 30 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithVxlanLanes
         COMMAND zinnia-simulator --vxlan-lanes --moves 20 --seeds 30 --jobs ${job_count}
                 --keep-going)
add_test(NAME simulation.SeededSampleWithTransfers
         COMMAND zinnia-simulator --transfers --seeds 12 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithTransfersAndRouters
         COMMAND zinnia-simulator --transfers --routers --seeds 8 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithTransfersAndLanes
         COMMAND zinnia-simulator --transfers --lanes --seeds 20 --jobs ${job_count} --keep-going)
add_test(NAME simulation.SeededSampleWithPrograms
         COMMAND zinnia-simulator --programs --seeds 8 --jobs ${job_count} --keep-going)
set_tests_properties(simulation.SeededSampleWithTransfers simulation.SeededSampleWithPrograms
                     simulation.SeededSampleWithTransfersAndRouters
                     simulation.SeededSampleWithTransfersAndLanes
                     simulation.SeededSampleWithLanes simulation.SeededSampleWithVxlanLanes
                     simulation.SeededSample simulation.SeededSampleWithStandbys
                     simulation.SeededSampleWithManagedQueues
                     simulation.SeededSampleWithRouters simulation.MovesAddNoLoss
                     simulation.SeededSampleWithSiteDiversity
                     simulation.SeededSampleWithShards simulation.SeededSampleWithShardedRouters
                     PROPERTIES LABELS unit TIMEOUT 900 PROCESSORS 2)

# Two processes have different addresses and hash seeds, and only one of them writes a trace.
add_test(NAME simulation.SameSeedGivesTheSameRun
         COMMAND bash -ec [[
           first=$("$0" --seeds 8 --keep-going | grep '^digest')
           traced=$("$0" --seeds 8 --keep-going --trace | grep '^digest')
           other=$("$0" --seeds 8 --keep-going --seed 2 | grep '^digest')
           [ "$first" = "$traced" ]
           [ "$first" != "$other" ]
           # These seeds restart gateways in place.
           run_lanes() { "$0" --vxlan-lanes --moves 20 --seeds 30 --jobs 4 | grep '^digest'; }
           first=$(run_lanes)
           [ "$first" = "$(run_lanes)" ]
         ]] $<TARGET_FILE:zinnia-simulator>)
set_tests_properties(simulation.SameSeedGivesTheSameRun PROPERTIES LABELS unit TIMEOUT 900)

add_subdirectory(scenarios)

# Sanitizers would make the search for a failing seed slow and add nothing to it.
if(NOT ZINNIA_SANITIZERS)
  add_subdirectory(mutations)
endif()
