# Each target defines run_input and make_seeds.
file(GLOB targets CONFIGURE_DEPENDS *_target.cc)
set_source_files_properties(${targets} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
zinnia_add_test(fuzz unit zinnia_bpf_linker zinnia_switch)
target_sources(fuzz_test PRIVATE ../node/test_fabric.cc
               ../gateway/test_gateway.cc ../link/test_network.cc)

# scripts/fuzz configures a build with Clang and this option.
option(ZINNIA_LIBFUZZER "Build bin/zinnia-fuzzer" OFF)
if(ZINNIA_LIBFUZZER)
  get_target_property(sources fuzz_test SOURCES)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  add_executable(zinnia-fuzzer libfuzzer/entry_points.cc ${sources})
  target_include_directories(zinnia-fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(zinnia-fuzzer PRIVATE zinnia_bpf_linker zinnia_switch zinnia_test_paths)
  target_link_options(zinnia-fuzzer PRIVATE -fsanitize=fuzzer)
endif()
