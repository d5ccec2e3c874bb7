find_package(Boost 1.81 REQUIRED)
zinnia_add_test(system system zinnia_lab Boost::headers)
add_dependencies(system_test zinnia zinnia-controller zinnia-lab zinnia-switch)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
             ${CMAKE_CURRENT_SOURCE_DIR}/known_failures.cmake)
