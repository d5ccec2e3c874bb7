# Compiles several files of a directory as one translation unit, because parsing headers takes most
# of the compiler's time. Names in anonymous namespaces must therefore be unique in a directory.
# CMake's UNITY_BUILD includes absolute paths, which keeps clones from sharing the compiler cache.

set(ZINNIA_BATCH_SIZE 8 CACHE STRING "Source files per translation unit")

# A mutant replaces the object of one source file, so those files are compiled alone.
file(GLOB_RECURSE mutations CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/*.mutation)
foreach(mutation IN LISTS mutations)
  file(STRINGS ${mutation} line REGEX "^file: ")
  string(REPLACE "file: " "${PROJECT_SOURCE_DIR}/" mutated_source "${line}")
  list(APPEND ZINNIA_MUTATED_SOURCES ${mutated_source})
endforeach()

# Replaces the files in the list named `variable` with generated files that include them. A file
# that is mutated, or already has options of its own or SKIP_UNITY_BUILD_INCLUSION, stays as it is.
function(zinnia_batch_sources variable)
  list(LENGTH ${variable} source_count)
  if(ZINNIA_BATCH_SIZE EQUAL 1 OR source_count EQUAL 1)
    return()
  endif()
  set(units)
  set(batch_names)
  foreach(source IN LISTS ${variable})
    set(properties)
    foreach(property COMPILE_DEFINITIONS COMPILE_OPTIONS HEADER_FILE_ONLY SKIP_UNITY_BUILD_INCLUSION)
      get_property(value SOURCE ${source} PROPERTY ${property})
      list(APPEND properties ${value})
    endforeach()
    if(properties OR source IN_LIST ZINNIA_MUTATED_SOURCES)
      list(APPEND units ${source})
      continue()
    endif()
    # Both src/ and tests/ are on the include path.
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${source})
    string(REGEX MATCH "^[a-z]+/((.*)/[^/]*)$" path ${path})
    set(include_path ${CMAKE_MATCH_1})
    string(MAKE_C_IDENTIFIER ${CMAKE_MATCH_2} group)
    list(LENGTH sources_of_${group} source_index)
    list(APPEND sources_of_${group} ${source})
    math(EXPR batch_index "${source_index} / ${ZINNIA_BATCH_SIZE}")
    list(APPEND batch_names ${group}_${batch_index})
    string(APPEND text_of_${group}_${batch_index} "#include \"${include_path}\"\n")
  endforeach()
  list(REMOVE_DUPLICATES batch_names)
  foreach(name IN LISTS batch_names)
    file(CONFIGURE OUTPUT ${name}.batch.cc CONTENT "${text_of_${name}}")
    list(APPEND units ${CMAKE_CURRENT_BINARY_DIR}/${name}.batch.cc)
  endforeach()
  set(${variable} ${units} PARENT_SCOPE)
endfunction()
