# Target helpers. Each builds the .cc files of the calling directory.

include(${CMAKE_CURRENT_LIST_DIR}/source_batches.cmake)

set(ZINNIA_WARNINGS -Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC takes a source file that a batch includes for a header.
  list(APPEND ZINNIA_WARNINGS -Wno-subobject-linkage)
endif()
if(ZINNIA_SANITIZERS AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # Instrumentation makes GCC 12 report false positives in Boost.Beast's parser.
  list(APPEND ZINNIA_WARNINGS -Wno-maybe-uninitialized)
endif()

# Adds every directory directly under `parent` that has a CMakeLists.txt.
function(zinnia_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS lists)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# zinnia_add_library(NAME dependency...): every source except main.cc, subdirectories included, as
# target zinnia_NAME.
function(zinnia_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  zinnia_batch_sources(sources)
  add_library(zinnia_${name} STATIC ${sources})
  target_include_directories(zinnia_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(zinnia_${name} PRIVATE ${ZINNIA_WARNINGS})
  target_link_libraries(zinnia_${name} PUBLIC ${ARGN})
endfunction()

# Like zinnia_add_library, for a protocol core. The test `cores_do_no_io` fails if the archive of a
# core refers to a socket, file, thread or clock function.
function(zinnia_add_core name)
  zinnia_add_library(${name} ${ARGN})
  set_property(GLOBAL APPEND PROPERTY ZINNIA_CORES zinnia_${name})
endfunction()

# Defines the macro ZINNIA_VERSION in one source file. Call it before the file joins a target.
function(zinnia_define_version source)
  set_property(SOURCE ${source} APPEND PROPERTY COMPILE_DEFINITIONS
               ZINNIA_VERSION="${PROJECT_VERSION}")
endfunction()

# Every program, without the tests.
add_custom_target(programs)

# zinnia_add_program(NAME dependency...): main.cc, as bin/NAME.
function(zinnia_add_program name)
  add_executable(${name} main.cc)
  add_dependencies(programs ${name})
  target_compile_options(${name} PRIVATE ${ZINNIA_WARNINGS})
  zinnia_define_version(main.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

# zinnia_add_test(NAME LABEL dependency...): one GoogleTest program, tests/NAME_test. LABEL is `unit`
# for tests that start no process and `system` for the others.
function(zinnia_add_test name label)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  zinnia_batch_sources(sources)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_test PRIVATE ${ZINNIA_WARNINGS})
  target_link_libraries(${name}_test PRIVATE zinnia_test_paths GTest::gmock GTest::gtest_main
                        ${ARGN})
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${label} TIMEOUT 900)
endfunction()

# Sets the variable `field` to the value of that field in the file `mutation`.
function(zinnia_read_mutation_field mutation field)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${mutation})
  file(STRINGS ${mutation} line REGEX "^${field}: ")
  string(REGEX REPLACE "^${field}: " "" value "${line}")
  set(${field} "${value}" PARENT_SCOPE)
endfunction()

# zinnia_add_mutant(NAME MUTATION_FILE dependency...): a program with one deliberate fault. The
# mutated copy of the source file precedes the production archives on the link line, so it replaces
# the original.
function(zinnia_add_mutant name mutation)
  find_package(Python3 REQUIRED COMPONENTS Interpreter)
  zinnia_read_mutation_field(${mutation} file)
  set(script ${PROJECT_SOURCE_DIR}/tests/simulation/mutations/apply_mutation.py)
  add_custom_command(
    OUTPUT ${name}.cc
    COMMAND Python3::Interpreter ${script} ${mutation} ${PROJECT_SOURCE_DIR}/${file} ${name}.cc
    DEPENDS ${script} ${mutation} ${PROJECT_SOURCE_DIR}/${file})
  add_executable(${name} ${name}.cc)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                        EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

# zinnia_add_pytest(TEST_NAME FILE): a system test that can import the harness in tests/packets.
# Debian's interpreter is the one that has the packaged modules.
function(zinnia_add_pytest test_name test_file)
  add_test(NAME ${test_name}
           COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                   --confcutdir ${PROJECT_SOURCE_DIR}/tests ${test_file})
  set_tests_properties(
    ${test_name} PROPERTIES LABELS system TIMEOUT 900 ENVIRONMENT
    "ZINNIA_BINARY_DIRECTORY=${PROJECT_BINARY_DIR}/bin;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/packets")
endfunction()

# zinnia_add_pytests(NAME): one such test for each test_*.py.
function(zinnia_add_pytests name)
  file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
  foreach(test_file IN LISTS test_files)
    cmake_path(GET test_file STEM stem)
    zinnia_add_pytest(${name}.${stem} ${test_file})
  endforeach()
endfunction()
