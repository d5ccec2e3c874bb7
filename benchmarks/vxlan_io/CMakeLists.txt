add_executable(vxlan_io main.cc)
target_compile_options(vxlan_io PRIVATE ${ZINNIA_WARNINGS})
target_link_libraries(vxlan_io PRIVATE zinnia_switch)
set_target_properties(vxlan_io PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
